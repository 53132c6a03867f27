package door

import (
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/runtime/doorway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/transport/relay"
)

// face is what connections may ask without the lock. It keeps its last state while there is no follower.
type face struct {
	cluster atomic.Pointer[topology.Map]
	sponsor atomic.Uint32
	// held says which shards the guests have replicas of.
	held    atomic.Pointer[[]bool]
	pauses  atomic.Uint32
	resumed chan struct{}
}

// showFace needs the lock and a follower.
func (d *Door) showFace() {
	f := d.follower
	if id := uint32(f.Sponsor()); id != 0 && id != d.sponsor.Load() {
		d.sponsor.Store(id)
	}
	if f.View.Map != d.cluster.Load() {
		d.cluster.Store(f.View.Map)
		d.placeGuests()
		d.openRegion()
	}
	if pauses := f.Pauses(); pauses != d.pauses.Load() {
		d.pauses.Store(pauses)
		signal(d.resumed)
	}
}

// ID returns that of the node which the Door goes by.
func (d *Door) ID() topology.NodeID { return topology.NodeID(d.sponsor.Load()) }

// Map returns the latest map.
func (d *Door) Map() *topology.Map { return d.cluster.Load() }

// Pauses returns a number, never zero, that changes whenever the Door has stood still.
func (d *Door) Pauses() uint32 { return d.pauses.Load() }

// Resumed tells one receiver that Pauses has changed.
func (d *Door) Resumed() <-chan struct{} { return d.resumed }

// Stalls reports none.
func (*Door) Stalls() <-chan time.Duration { return nil }

// MonoAgo returns what the Door's monotonic clock read so long ago.
func (*Door) MonoAgo(ago time.Duration) stamp.Time {
	return doorway.Mono(time.Now().Add(-ago)) - gateway.MonoOrigin
}

// Now returns cluster time.
func (d *Door) Now() stamp.Time { return d.Status().Now }

// CutOff reports whether no call can be served here for now.
func (d *Door) CutOff() bool {
	d.lock()
	defer d.mu.Unlock()
	return !d.serves() || d.follower.CutOff()
}

// Absent returns the nodes of the region that the Door has no way to. It calls them.
func (d *Door) Absent() map[topology.NodeID]bool {
	d.lock()
	defer d.unlock()
	if d.follower == nil {
		return nil
	}
	return d.openRegion()
}

// Status describes the Door as a node with no replica.
func (d *Door) Status() (s node.Status) {
	d.lock()
	defer d.mu.Unlock()
	if f := d.follower; f != nil {
		s.Now, s.Ready, s.Cut, s.Closed = f.View.Now, f.Sponsor() != 0, f.View.Cut, f.Closed()
		s.Round, s.Stalled, s.Counters.Counts = stamp.Span(d.relay.Round()), f.Stalled(), f.Counts()
	}
	return s
}

// MemoryLimit returns that of the Config.
func (d *Door) MemoryLimit() int64 { return d.cfg.MemoryLimit }

// RelayUse tells how many reads the Door has answered for its nodes, and how many it has had to pass on.
func (d *Door) RelayUse() relay.Use {
	d.mu.Lock()
	defer d.mu.Unlock()
	return relay.Use{Attached: true, Door: relay.DoorUse{Nodes: len(d.sources), Answered: d.answered, Passed: d.passed}}
}
