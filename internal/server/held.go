package server

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// held is a run of pipelined plain reads, writes or decisions that has not started yet.
// All of it has arrived, so one round between replicas tells each command what
// was acknowledged before it began.
type held struct {
	keys [][]byte
	// commands has what each is counted as, and ends where its keys end.
	commands []*command
	ends     []int
	// One of these has an element for each command, and the others are empty.
	reads     []heldRead
	writes    []queued
	decisions heldDecisions
	// said has the replies that need no node, such as QUEUED, and that follow the last read or decision.
	said []byte
	// bytes is the size of the writes' keys and values, or of the decisions.
	bytes int
	// homes are those of the writes' keys.
	homes topology.RegionSet
}

// heldRead says how a read is answered. The zero heldRead is a GET.
type heldRead struct {
	array bool
	// command, if set, is run on the one value.
	command []byte
	// describe, if set, answers from all that the keys hold but their values.
	describe func([]gateway.Result)
	// transaction, if set, has the commands of an EXEC.
	transaction []queued
	// after has the replies that come just before its own.
	after []byte
}

func (r heldRead) isGet() bool {
	return !r.array && r.command == nil && r.describe == nil && r.transaction == nil && r.after == nil
}

func (r heldRead) needsValues() bool { return r.describe == nil }

// hold adds the command that is being dispatched to the run.
func (c *plainSession) hold(keys [][]byte) {
	h := &c.held
	h.keys, h.commands = append(h.keys, keys...), append(h.commands, c.outlast())
	h.ends = append(h.ends, len(h.keys))
}

// span returns the bounds, among the run's keys, of its ith command's.
func (h *held) span(i int) (first, end int) {
	if i > 0 {
		first = h.ends[i-1]
	}
	return first, h.ends[i]
}

func (c *plainSession) holdRead(keys [][]byte, read heldRead) error {
	if err := checkKeys(keys); err != nil {
		return err
	}
	h := &c.held
	if len(h.writes)+len(h.decisions.list) > 0 || len(h.keys)+len(keys) > maxHeldKeys {
		c.runHeld()
	}
	c.hold(keys)
	read.after, h.said = h.said, nil
	h.reads = append(h.reads, read)
	// The window bounds the memory of replies.
	if len(h.reads) >= min(maxHeld, c.room) {
		c.runHeld()
	}
	return nil
}

// say gives a reply that needs no node, behind those of any reads or decisions that are held.
func (c *plainSession) say(reply string) {
	if h := &c.held; len(h.reads)+len(h.decisions.list) > 0 {
		h.said = append(h.said, reply...)
	} else {
		c.runHeld()
		c.out = append(c.out, reply...)
	}
}

func (c *plainSession) runHeld() {
	h := &c.held
	switch {
	case len(h.keys) == 0:
		return
	case len(h.writes) > 0:
		c.runWrites()
	case len(h.decisions.list) > 0:
		c.runDecisions()
		c.countRun()
	case slices.ContainsFunc(h.reads, func(r heldRead) bool { return !r.isGet() }):
		c.runMixedReads()
		c.countRun()
	default:
		c.runReads(h.keys)
		c.countRun()
	}
	c.out = append(c.out, h.said...)
	*h = held{keys: emptied(h.keys), commands: h.commands[:0], ends: h.ends[:0], reads: emptied(h.reads), writes: emptied(h.writes)}
}

// countRun counts a run that has ended. Like commands in a row share an entry in the slow log.
func (c *plainSession) countRun() {
	h, took := &c.held, c.lap()
	for i, next := 0, 0; i < len(h.commands); i = next {
		for next < len(h.commands) && h.commands[next] == h.commands[i] {
			next++
		}
		first, _ := h.span(i)
		c.ended(h.commands[i], next-i, h.keys[first:h.ends[next-1]], took)
	}
}

// runReads answers a run of GETs from one snapshot if it can, which is among the
// outcomes that reading in turn could have had.
func (c *plainSession) runReads(keys [][]byte) {
	distinct, places := withoutRepeats(keys)
	r, err := c.read(distinct, 0)
	if err == nil && places != nil {
		r.Keys, r.Results = append(r.Keys[:0], keys...), spread(r.Results, places)
	}
	switch {
	case err != nil && len(keys) > 1 && errors.Is(err, gateway.ErrTryAgain):
		c.runReadsAround(keys, spread(r.Unanswered(), places), err)
		return
	case err != nil && len(keys) > 1 && strings.HasPrefix(err.Error(), "ERR "): // one key may be to blame
		for key := range slices.Chunk(keys, 1) {
			c.runReads(key)
		}
		return
	case err != nil:
	case len(keys) > 1 && totalSize(r.Results) > stretchBytes:
		c.runStretches(keys, r.Results)
		return
	default:
		r.form.style = asGet
		err = c.replyWithValues(r, func(dst []byte, _ []gateway.Result) []byte { return dst })
	}
	for i := 0; err != nil && i < len(keys); i++ {
		c.fail(err.Error())
	}
}

// withoutRepeats returns the distinct keys of a long run, and each key's place among them. So a hot key costs
// its replica once. The places are nil if nothing is left out, as in a short run, whose keys share asks anyway.
func withoutRepeats(keys [][]byte) (distinct [][]byte, places []int) {
	if len(keys) <= usual.MaxKeys {
		return keys, nil
	}
	distinct, places = make([][]byte, 0, len(keys)), make([]int, len(keys))
	var met [256]uint16 // one more than the place of the last key with some bits of hash
	for i, key := range keys {
		last := &met[keyspace.Hash(key)%uint64(len(met))]
		if *last == 0 || !bytes.Equal(distinct[*last-1], key) {
			distinct = append(distinct, key)
			*last = uint16(len(distinct))
		}
		places[i] = int(*last - 1)
	}
	if len(distinct) > len(keys)*3/4 { // too little to repay a copy of the results
		return keys, nil
	}
	return distinct, places
}

// spread undoes that.
func spread[T any](distinct []T, places []int) []T {
	if places == nil {
		return distinct
	}
	all := make([]T, len(places))
	for i, place := range places {
		all[i] = distinct[place]
	}
	return all
}

// runReadsAround refuses the GETs whose shards gave no answer, and runs the others.
func (c *plainSession) runReadsAround(keys [][]byte, unanswered []bool, refusal error) {
	if !slices.Contains(unanswered, true) { // no one shard was to blame
		for range keys {
			c.fail(refusal.Error())
		}
		return
	}
	for len(keys) > 0 {
		healthy := slices.Index(unanswered, true)
		switch {
		case healthy == 0:
			c.fail(refusal.Error())
			healthy = 1
		case healthy < 0:
			healthy = len(keys)
			fallthrough
		default:
			c.runReads(keys[:healthy])
		}
		keys, unanswered = keys[healthy:], unanswered[healthy:]
	}
}

// runStretches runs GETs of large values a few at a time, going by earlier results,
// so that the client reads some replies before the next are built.
func (c *plainSession) runStretches(keys [][]byte, sizes []gateway.Result) {
	for first := 0; first < len(keys); {
		end, bytes := first+1, size(&sizes[first])
		for ; end < len(keys) && bytes+size(&sizes[end]) <= stretchBytes; end++ {
			bytes += size(&sizes[end])
		}
		c.runReads(keys[first:end])
		first = end
	}
}
