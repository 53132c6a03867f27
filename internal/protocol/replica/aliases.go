package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The names by which other packages know those of nodeview and recovery.
type (
	// Tuning holds the protocol's intervals and caps.
	Tuning = nodeview.Tuning
	// Hold keeps the floor behind the regional cut.
	Hold = nodeview.Hold
	// Hearing is how a region's writes are coming in.
	Hearing = nodeview.Hearing
	// Restarts is what a node knows of the times that groups started from their disks.
	Restarts = recovery.Restarts
	// Loss tells people what a group has lost.
	Loss = recovery.Loss
)

// These are described in nodeview.
const (
	Heard       = nodeview.Heard
	Late        = nodeview.Late
	Unheard     = nodeview.Unheard
	CeilingLead = nodeview.CeilingLead
	MaxLead     = nodeview.MaxLead
	ReadWait    = nodeview.ReadWait
	MaxHold     = nodeview.MaxHold
	IdleBeat    = nodeview.IdleBeat
)

// These are described in recovery.
var (
	LossIn = recovery.LossIn
	Date   = recovery.Date
)

// WhyLost is that of the replica's Gate.
func (s *Replica) WhyLost(req *wire.Request) (recovery.Loss, bool) { return s.gate.WhyLost(req) }

// LeftLoss is that of the replica's Gate.
func (s *Replica) LeftLoss() *topology.LeftLoss { return s.gate.LeftLoss() }

// NoteCopied is that of the replica's Gate.
func (s *Replica) NoteCopied() { s.gate.NoteCopied() }

// AddRefusedBeyondCut is that of the replica's Gate.
func (s *Replica) AddRefusedBeyondCut(all *[stamp.MaxRegions]stamp.Intervals) {
	s.gate.AddRefusedBeyondCut(all)
}
