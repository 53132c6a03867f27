package host

import (
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// standing copies what connections need to know of the node without its lock.
type standing struct {
	pauses            atomic.Uint32
	resumed, canServe chan struct{}
	// served says that canServe is closed. The Host's lock guards it.
	served bool
}

func (s *standing) init() {
	s.pauses.Store(1)
	s.resumed, s.canServe = make(chan struct{}, 1), make(chan struct{})
}

func (s *standing) notePauses(n *node.Node) {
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

// CanServe is closed once the node can take clients.
func (h *Host) CanServe() <-chan struct{} { return h.standing.canServe }

// CutOff reports whether the node is cut off from the other zones of its region.
func (h *Host) CutOff() (cutOff bool) {
	h.with(func() { cutOff = h.node.CutOff() })
	return cutOff
}
