package main

import (
	"errors"
	"os"
	"time"
)

type checkCommand struct {
	Records  []string       `arg:"" help:"The record of every recorder."`
	Faults   []byte         `type:"filecontent" placeholder:"FILE" help:"A line of 'FROM TO kill|wipe|restore|restart|power|pause|cut VICTIM...' for each fault: when it began and when it was undone, in Unix seconds by the clock of recorder 0's host. A victim is a node, a host, a region or REGION/ZONE."`
	Skew     *time.Duration `placeholder:"DURATION" help:"The most by which the hosts' clocks differ, if that is known better than pings can tell. It only narrows what they show, and is refused if they contradict it."`
	Slack    time.Duration  `default:"0s" help:"What a read may take beyond 100 ms, for the way to its node and back."`
	Recovery time.Duration  `default:"3s" help:"How long a victim may still refuse after its fault is undone."`
}

func (c *checkCommand) Run() error {
	r, err := c.judge()
	if err != nil {
		return err
	}
	r.printClocks(os.Stdout)
	if !r.print(os.Stdout) {
		return errors.New("not every promise was seen to hold")
	}
	return nil
}

func (c *checkCommand) judge() (*run, error) {
	var records []*record
	for _, path := range c.Records {
		rec, err := readRecord(path)
		if err != nil {
			return nil, err
		}
		records = append(records, rec)
	}
	skew := unbounded
	if c.Skew != nil {
		skew = inMicros(*c.Skew)
	}
	r, err := newRun(records, skew)
	if err != nil {
		return nil, err
	}
	f, err := r.parseFaults(string(c.Faults), inMicros(c.Recovery))
	if err != nil {
		return nil, err
	}
	r.checkAnswers()
	r.checkWatches()
	r.checkListeners()
	r.noteCopies()
	r.checkDecisions()
	r.checkCalls(f, inMicros(c.Slack))
	r.checkRounds(f, r.checkReadBack())
	return r, nil
}
