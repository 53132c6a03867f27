package server

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/resp"
)

// maxHeld is the longest run.
const maxHeld = 128

// held is a run of pipelined plain GETs, or of SETs, that has not started yet.
// All of it has arrived, so one round between replicas tells each command what
// was acknowledged before it began.
type held struct {
	keys [][]byte
	// writes has a request for each key, or none in a run of GETs.
	writes []*request
}

// hold adds a write, or if that is nil a GET, to the run.
func (c *conn) hold(key []byte, write *request) {
	h := &c.held
	if (write != nil) != (len(h.writes) > 0) {
		c.runHeld()
	}
	if h.keys = append(h.keys, key); write != nil {
		h.writes = append(h.writes, write)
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
		// One snapshot is among the outcomes that reading in turn could have had.
		left, err := c.readEach(h.keys, c.appendValues)
		for range left {
			c.fail(err.Error())
		}
	}
	clear(h.keys)
	clear(h.writes)
	h.keys, h.writes = h.keys[:0], h.writes[:0]
}

// runWrites cannot overlap the writes themselves: each depends on the one
// before, whose stamp is known only once that is acknowledged.
func (c *conn) runWrites(h *held) {
	// If one shard does not answer, the writes to the others ask for themselves.
	outbid := len(h.keys) > 1 && c.run(func(*request) {}, plain(node.Outbid, h.keys...)) == nil
	for _, r := range h.writes {
		r.Plain = !outbid
		if err := c.run(func(*request) { c.out = resp.AppendOK(c.out) }, r); err != nil {
			c.fail(err.Error())
		}
	}
}
