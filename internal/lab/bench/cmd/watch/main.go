// Command watch times events on a running cluster.
//
//	watch delay   from a change being visible at a node, and from its acknowledgement, to its event there
//	watch fanout  counts the events that many listeners get, while keys are written at a rate
//	watch local   counts the reads that a Go client answers from its copies, while keys are written at a rate
//	watch listen  only listens to a prefix, as beside another benchmark
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

var (
	writer    = flag.String("writer", "", "the node that takes the writes")
	nodes     = flag.String("nodes", "", "those that are listened to, with commas between")
	listeners = flag.Int("listeners", 1, "how many there are at each")
	prefix    = flag.String("prefix", "bench:watch:", "what they watch")
	rate      = flag.Int("rate", 200, "writes a second, for fanout and local")
	span      = flag.Duration("for", 10*time.Second, "how long to run")
	channel   = flag.Bool("channel", false, "publish to a channel of that name, and listen there")

	pool rawresp.Pool
)

const patience = 10 * time.Second

func main() {
	flag.Parse()
	run := map[string]func(context.Context) error{"delay": delay, "fanout": fanout, "listen": count, "local": local}[flag.Arg(0)]
	if run == nil || *nodes == "" {
		log.Fatal("give -nodes and other flags, and then delay, fanout, local or listen")
	}
	var err error
	if pool.TLS, pool.Password, err = secure.Credentials(os.Getenv("WAYPOINT_KEYS"), secure.ClientPasswordFile); err == nil {
		ctx, cancel := context.WithTimeout(context.Background(), *span)
		err = run(ctx)
		cancel()
	}
	if err != nil {
		log.Fatal(err)
	}
}

func do(c *rawresp.Conn, words ...string) (resp.Value, error) {
	v, err := c.Do(patience, words...)
	return v, errors.Join(err, v.Err())
}

// listen returns once it has begun. It then calls heard for each change or message, and ends the program if that fails.
func listen(addr string, heard func(name []byte)) error {
	c, err := pool.Dial(addr, patience)
	if err != nil {
		return err
	}
	words, named := []string{"WP.WATCH", "new", "PREFIX", *prefix}, 1
	if *channel {
		words, named = []string{"SUBSCRIBE", *prefix}, 2
	}
	if _, err = do(c, words...); err != nil {
		return err
	}
	go func() {
		for {
			v, err := c.Replies.Read()
			if err = errors.Join(err, v.Err()); err != nil {
				log.Fatalf("a listener at %s: %v", addr, err)
			} else if len(v.Elems) > 2 {
				heard(v.Elems[named].Text)
			}
		}
	}()
	return c.SetDeadline(time.Time{})
}

func listenEverywhere() (events *atomic.Int64, err error) {
	events = new(atomic.Int64)
	var began []chan error
	for addr := range strings.SplitSeq(*nodes, ",") {
		for range *listeners {
			done := make(chan error, 1)
			began = append(began, done)
			go func() { done <- listen(addr, func([]byte) { events.Add(1) }) }()
		}
	}
	for _, done := range began {
		err = errors.Join(err, <-done)
	}
	return events, err
}

func count(ctx context.Context) error {
	events, err := listenEverywhere()
	if err != nil {
		return err
	}
	<-ctx.Done()
	fmt.Println(events.Load(), "events")
	return nil
}

func fanout(ctx context.Context) error {
	events, err := listenEverywhere()
	if err != nil {
		return err
	}
	c, err := pool.Dial(*writer, patience)
	began, written := time.Now(), 0
	for ; err == nil && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		var due [][]string
		for ; written < int(time.Since(began).Seconds()*float64(*rate)) && len(due) < 1000; written++ {
			if *channel {
				due = append(due, []string{"PUBLISH", *prefix, strings.Repeat("m", 64)})
			} else {
				due = append(due, []string{"WP.SET", fmt.Sprint(*prefix, written), "v", "new", "EX", "600", "ID", "*"})
			}
		}
		for err = c.Send(patience, due...); err == nil && len(due) > 0; due = due[1:] {
			var v resp.Value
			v, err = c.Replies.Read()
			err = errors.Join(err, v.Err())
		}
	}
	took := time.Since(began)
	owed := int64(written * *listeners * (strings.Count(*nodes, ",") + 1))
	for events.Load() < owed && time.Since(began) < took+patience {
		time.Sleep(10 * time.Millisecond)
	}
	fmt.Printf("%d writes in %v, and %d of %d events in %v\n", written, took.Round(time.Millisecond), events.Load(), owed, time.Since(began).Round(time.Millisecond))
	return err
}

func delay(ctx context.Context) error {
	type event struct {
		key string
		at  time.Time
	}
	heard := make(chan event, 16)
	w, writerErr := pool.Dial(*writer, patience)
	r, readerErr := pool.Dial(*nodes, patience)
	if err := errors.Join(writerErr, readerErr, listen(*nodes, func(key []byte) { heard <- event{string(key), time.Now()} })); err != nil {
		return err
	}
	var fromVisible, fromAck []time.Duration
	for ; ctx.Err() == nil; time.Sleep(rand.N(20 * time.Millisecond)) {
		key := fmt.Sprint(*prefix, rand.Uint64())
		_, err := do(w, "WP.SET", key, "v", "new", "EX", "600", "ID", "*")
		if *channel && err == nil {
			_, err = do(w, "PUBLISH", *prefix, key)
		}
		acked, visible := time.Now(), time.Now()
		// It became visible after the last read that missed it was sent.
		for ; err == nil; time.Sleep(200 * time.Microsecond) {
			var v resp.Value
			sent := time.Now()
			if v, err = do(r, "WP.GET", key, "new"); err != nil || v.Elems[1].Kind != resp.Null {
				break
			}
			visible = sent
		}
		if err != nil {
			return err
		}
		e := <-heard
		for e.key != key {
			e = <-heard
		}
		fromVisible, fromAck = append(fromVisible, e.at.Sub(visible)), append(fromAck, e.at.Sub(acked))
	}
	for i, times := range [][]time.Duration{fromVisible, fromAck} {
		slices.Sort(times)
		n := len(times)
		fmt.Printf("%-18s p50 %v, p99 %v, most %v, of %d\n", []string{"from visible:", "from acknowledged:"}[i], times[n/2], times[n*99/100], times[n-1], n)
	}
	return nil
}
