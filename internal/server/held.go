package server

import (
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// held is a run of pipelined plain GETs, of MGETs or of SETs, that has not started yet.
// All of it has arrived, so one round between replicas tells each command what
// was acknowledged before it began.
type held struct {
	kind heldKind
	keys [][]byte
	// writes has a request for each key of a run of SETs, and ends says where the
	// keys of each MGET end.
	writes []*request
	ends   []int
	// read is the command of a run of GETs or MGETs.
	read *command
}

type heldKind uint8

const (
	heldGets heldKind = iota
	heldSnapshots
	heldWrites
)

// continueRun returns the run that a command of some kind joins.
func (c *conn) continueRun(kind heldKind) *held {
	if c.held.kind != kind {
		c.runHeld()
		c.held.kind = kind
	}
	return &c.held
}

func (c *conn) holdGet(key []byte) {
	h := c.continueRun(heldGets)
	h.keys, h.read = append(h.keys, key), c.outlast()
	c.runIfLong(len(h.keys))
}

func (c *conn) holdSnapshot(keys [][]byte) {
	if len(c.held.keys)+len(keys) > maxHeldKeys {
		c.runHeld()
	}
	h := c.continueRun(heldSnapshots)
	h.keys, h.read = append(h.keys, keys...), c.outlast()
	h.ends = append(h.ends, len(h.keys))
	c.runIfLong(len(h.ends))
}

func (c *conn) holdWrite(write *request) {
	h := c.continueRun(heldWrites)
	write.command = c.outlast()
	h.keys, h.writes = append(h.keys, write.Keys[0]), append(h.writes, write)
	if len(h.keys) >= maxHeldKeys {
		c.runHeld()
	}
}

// runIfLong keeps a run of reads within the window, which bounds the memory of replies.
func (c *conn) runIfLong(commands int) {
	if commands >= min(maxHeld, c.room) {
		c.runHeld()
	}
}

func (c *conn) runHeld() {
	h := &c.held
	if len(h.keys) == 0 {
		return
	}
	switch h.kind {
	case heldGets:
		c.runReads(h.keys)
		c.ended(h.read, len(h.keys), h.keys, c.lap())
	case heldSnapshots:
		c.runSnapshots(h.keys, h.ends)
		c.ended(h.read, len(h.ends), h.keys, c.lap())
	case heldWrites:
		c.runWrites(h.keys, h.writes)
	}
	clear(h.keys)
	clear(h.writes)
	h.keys, h.writes, h.ends = h.keys[:0], h.writes[:0], h.ends[:0]
}

// runReads answers a run of GETs from one snapshot if it can, which is among the
// outcomes that reading in turn could have had.
func (c *conn) runReads(keys [][]byte) {
	r, err := c.read(keys, 0)
	switch {
	case err != nil && len(keys) > 1 && errors.Is(err, node.ErrTryAgain):
		c.runReadsAround(keys, r.Unanswered(), err)
		return
	case err != nil:
	case len(keys) > 1 && totalSize(r.Results) > stretchBytes:
		c.runStretches(keys, r.Results)
		return
	default:
		err = c.replyWithValues(r, func(dst []byte, _ []node.Result) []byte { return dst })
	}
	for i := 0; err != nil && i < len(keys); i++ {
		c.fail(err.Error())
	}
}

// runReadsAround refuses the GETs whose shards gave no answer, and runs the others.
func (c *conn) runReadsAround(keys [][]byte, unanswered []bool, refusal error) {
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
func (c *conn) runStretches(keys [][]byte, sizes []node.Result) {
	for first := 0; first < len(keys); {
		end, bytes := first+1, size(&sizes[first])
		for ; end < len(keys) && bytes+size(&sizes[end]) <= stretchBytes; end++ {
			bytes += size(&sizes[end])
		}
		c.runReads(keys[first:end])
		first = end
	}
}
