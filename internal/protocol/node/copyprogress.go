package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// CopyCap is an operator's limit on the copies that a node takes for replicas that do not serve
// yet, in bytes a second. Zero is none.
type CopyCap int64

const (
	// CopiesPaused lets no such copy go on.
	CopiesPaused CopyCap = -1
	// MinCopyCap is enough that no source takes its copier for dead.
	MinCopyCap CopyCap = 1 << 20
)

// Copies describes the copies of shards that a node is taking.
type Copies struct {
	// Shards counts those that are left, and Done is the share of the work that is behind it.
	Shards int     `json:"shards"`
	Done   float64 `json:"done"`
	// Left is how long the rest would take at the recent pace, or zero if there is none.
	Left stamp.Time `json:"left_microseconds,omitempty"`
	Cap  CopyCap    `json:"cap_bytes_per_second,omitempty"`
}

// copyProgress counts in billionths of a shard.
type copyProgress struct {
	shards     int
	left, done int64
	pace       meter
	began      stamp.Time
}

const paceSpan = 4 * stamp.Second

func (n *Node) followCopies(elapsed stamp.Time) {
	p, shards, left := &n.pacing.progress, 0, int64(0)
	for _, s := range n.replicas {
		if part := s.LeftToCopy(); part > 0 {
			shards, left = shards+1, left+int64(part*1e9)
		}
	}
	if p.shards == 0 {
		*p = copyProgress{began: n.env.Mono}
	}
	// A copy that begins again takes back what it had done.
	if shards <= p.shards {
		p.done = max(p.done+p.left-left, 0)
	}
	p.pace.note(p.pace.count+uint64(max(p.left-left, 0)), elapsed, min(max(n.env.Mono-p.began, stamp.Second), paceSpan))
	p.shards, p.left = shards, left
}

// CapCopies replaces the node's CopyCap.
func (n *Node) CapCopies(limit CopyCap) {
	n.env.Repair.Intake.Rate, n.env.Repair.Paused = int64(max(limit, 0)), limit == CopiesPaused
}

// Copies is as of the last Tick.
func (n *Node) Copies() Copies {
	const stalledBelow = 10_000 // a shard a day
	p := &n.pacing.progress
	c := Copies{Shards: p.shards, Cap: CopyCap(n.env.Repair.Intake.Rate)}
	if p.shards > 0 {
		c.Done = float64(p.done) / float64(max(p.done+p.left, 1))
	}
	if n.env.Repair.Paused {
		c.Cap = CopiesPaused
	} else if p.pace.rate >= stalledBelow {
		c.Left = stamp.Time(float64(p.left) / float64(p.pace.rate) * float64(stamp.Second))
	}
	return c
}

// Sources returns the node that each copy under way comes from.
func (n *Node) Sources() (nodes []topology.NodeID) {
	for _, s := range n.replicas {
		if s.Source() != 0 {
			nodes = append(nodes, s.Source())
		}
	}
	return nodes
}
