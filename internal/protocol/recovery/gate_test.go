package recovery

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/disk"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func newGate(view *nodeview.View) *Gate {
	ledger := NewLedger(view, new(disk.Output), nil)
	return NewGate(&ledger, topology.Everywhere, new(stamp.Vector), new(stamp.Vector))
}
