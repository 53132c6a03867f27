package host

import (
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// inVain lets connections refuse calls without the node's lock.
type inVain struct {
	known atomic.Pointer[gateway.InVain]
	// These count what they have refused since the last tick.
	calls, writes, keysRead atomic.Uint64
}

func (v *inVain) noteTick(n *node.Node) {
	if v.calls.Load() > 0 {
		n.CountRefusals(v.calls.Swap(0), v.writes.Swap(0), v.keysRead.Swap(0))
	}
	if known := n.InVain(); known != v.known.Load() {
		v.known.Store(known)
	}
}

// A Screen refuses the calls that the node knew to be in vain when it was made. It is for one
// piece of input. The zero Screen refuses none.
type Screen struct {
	known  *gateway.InVain
	counts *inVain
}

// Screen takes no lock.
func (h *Host) Screen() Screen {
	if known := h.inVain.known.Load(); known != nil && h.MonoAgo(0)+gateway.MonoOrigin < known.Until {
		return Screen{known, &h.inVain}
	}
	return Screen{}
}

// Refusal returns the answer to a call, or nil if that should be submitted.
func (s Screen) Refusal(op *gateway.Op) error {
	if s.known == nil {
		return nil
	}
	err := s.known.Refusal(op)
	if err == nil {
		return nil
	}
	if op.Kind == gateway.Get || op.Kind == gateway.View {
		s.counts.keysRead.Add(uint64(len(op.Keys)))
	} else {
		s.counts.writes.Add(1)
	}
	s.counts.calls.Add(1)
	return err
}
