package server

import (
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/resp"
)

const (
	// maxHeld is the longest run.
	maxHeld = 128
	// stretchBytes is the most that several GETs are answered with at once.
	stretchBytes = 2 << 20
)

// held is a run of pipelined plain GETs, or of SETs, that has not started yet.
// All of it has arrived, so one round between replicas tells each command what
// was acknowledged before it began.
type held struct {
	keys [][]byte
	// writes has a request for each key, or none in a run of GETs.
	writes []*request
	// get is the command of a run of GETs.
	get *command
}

// hold adds a write, or if that is nil a GET, to the run.
func (c *conn) hold(key []byte, write *request) {
	h := &c.held
	if (write != nil) != (len(h.writes) > 0) {
		c.runHeld()
	}
	if h.keys = append(h.keys, key); write != nil {
		write.command, h.writes = c.outlast(), append(h.writes, write)
	} else {
		h.get = c.outlast()
	}
	if len(h.keys) >= min(maxHeld, c.room) {
		c.runHeld()
	}
}

func (c *conn) runHeld() {
	h := &c.held
	switch {
	case len(h.keys) == 0:
		return
	case len(h.writes) > 0:
		c.runWrites(h)
	default:
		c.runReads(h.keys)
		c.ended(h.get, len(h.keys), h.keys, c.lap())
	}
	clear(h.keys)
	clear(h.writes)
	h.keys, h.writes = h.keys[:0], h.writes[:0]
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

// runWrites cannot overlap the writes themselves: each depends on the one
// before, whose stamp is known only once that is acknowledged.
func (c *conn) runWrites(h *held) {
	var err error
	unanswered := make([]bool, len(h.keys))
	if len(h.keys) > 1 {
		outbid := plain(node.Outbid, h.keys...)
		if err = c.run(func(*request) {}, outbid); errors.Is(err, node.ErrTryAgain) {
			unanswered = outbid.Unanswered()
		}
	}
	for i, r := range h.writes {
		cmd, failure := r.command, err
		// If one shard does not answer, the writes to the others ask for themselves.
		if !unanswered[i] {
			r.Plain = len(h.keys) == 1 || err != nil
			failure = c.run(func(*request) { c.out = resp.AppendOK(c.out) }, r)
		}
		if failure != nil {
			c.fail(failure.Error())
		}
		c.ended(cmd, 1, h.keys[i:i+1], c.lap())
	}
}
