package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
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
