package host

import (
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// standing copies what connections need to know of the node without its lock.
type standing struct {
	pauses            atomic.Uint32
	resumed, canServe chan struct{}
	stalls            chan time.Duration
	// The Host's lock guards the rest. Served says that canServe is closed, and stalled is
	// the node's Stalled as last seen.
	served  bool
	stalled stamp.Time
}

func (s *standing) init() {
	s.pauses.Store(1)
	s.stalls = make(chan time.Duration, 16)
	s.resumed, s.canServe = make(chan struct{}, 1), make(chan struct{})
}

func (s *standing) notePauses(n *node.Node) {
	if stall := n.Stalled() - s.stalled; stall > 0 {
		s.stalled += stall
		select {
		case s.stalls <- stall.Duration():
		default:
		}
	}
	if pauses := n.Pauses(); pauses != s.pauses.Load() {
		s.pauses.Store(pauses)
		signal(s.resumed)
	}
}

func (s *standing) noteTick(n *node.Node) {
	if !s.served && n.CanServe() {
		s.served = true
		close(s.canServe)
	}
}

// Pauses returns the node's Pauses, as of when it last ran.
func (h *Host) Pauses() uint32 { return h.standing.pauses.Load() }

// Resumed tells one receiver that Pauses has risen.
func (h *Host) Resumed() <-chan struct{} { return h.standing.resumed }

// Stalls gives one receiver the length of each time that the node stood still, if it keeps up.
func (h *Host) Stalls() <-chan time.Duration { return h.standing.stalls }

// CanServe is closed once the node can take clients.
func (h *Host) CanServe() <-chan struct{} { return h.standing.canServe }

// CutOff reports whether the node is cut off from the other zones of its region.
func (h *Host) CutOff() (cutOff bool) {
	h.with(func() { cutOff = h.node.CutOff() })
	return cutOff
}
