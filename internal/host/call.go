package host

import (
	"slices"
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/internal/node"
)

// Call is an Op on its way through a Host. The Host owns the Op's Done.
type Call struct {
	node.Op
	Caller Caller

	host  *Host
	ready atomic.Bool
}

// Caller is told, without the Host's lock, when some of its Calls have become
// Ready. It must not block.
type Caller interface{ Deliver() }

// Ready reports whether the outcome may be shown to a client.
func (c *Call) Ready() bool { return c.ready.Load() }

// Reset clears the Call for reuse.
func (c *Call) Reset() {
	c.Op.Reset()
	c.Caller = nil
	c.ready.Store(false)
}

func (c *Call) finish(*node.Op) {
	c.host.finished = append(c.host.finished, c)
	c.host.inFlight--
}

// Submit starts calls, in order and under one lock. It waits while the node
// has too many in hand, which pushes back on the clients that send them.
//
// The calls must have one Caller, which is not told of those that are Ready on
// return. If more is set it must call again soon, and nothing is sent till then.
func (h *Host) Submit(calls []*Call, more bool) {
	h.mu.Lock()
	for h.inFlight >= maxInFlight && !h.stopped {
		h.unlock()
		if h.mu.Lock(); h.inFlight >= maxInFlight && !h.stopped {
			h.room.Wait()
		}
	}
	h.advance()
	if !h.stopped {
		h.start(calls)
	}
	if more {
		h.mu.Unlock()
	} else {
		h.unlock()
	}
}

func (h *Host) start(calls []*Call) {
	h.inFlight += len(calls)
	for _, c := range calls {
		h.node.Foresee(&c.Op)
	}
	earlier := len(h.finished)
	for _, c := range calls {
		if c.host = h; c.Done == nil {
			c.Done = c.finish
		}
		h.node.Submit(&c.Op)
	}
	if len(h.finished) == earlier || h.cfg.SyncAlways {
		return
	}
	if h.node.JournalDue() {
		h.writeJournal()
	}
	if caller := calls[0].Caller; !h.stopped {
		left := slices.DeleteFunc(h.finished[earlier:], func(c *Call) bool {
			mine := c.Caller == caller
			c.ready.Store(mine)
			return mine
		})
		h.finished = h.finished[:earlier+len(left)]
	}
}
