package recovery

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A session of a loss's era, or a later one, is taken to have seen nothing that the loss drops.
// But an era begins with any shard's loss, and may reach a replica before its own shard's does.
// So a replica that expects a loss shows such sessions nothing until it has heard.

// readsBeforeLoss reports whether a read could show a value that its session would later miss.
func (g *Gate) readsBeforeLoss(req *wire.Request) bool {
	return req.Era != 0 && req.Verb != wire.Write && len(req.Keys) > 0 && req.Era >= g.expectedLoss()
}

// expectedLoss returns the earliest At of a loss that the replica may yet hear of, or Never.
func (g *Gate) expectedLoss() stamp.Time {
	at := stamp.Never
	for r := range topology.RegionsIn(g.view.Sealed) {
		if final := g.view.Final[r]; g.regions.Has(r) && g.watermark[r] < final && !g.beganEmptyAfter(r, final) {
			at = min(at, final+nodeview.MaxLead)
		}
	}
	if g.Bar != 0 && g.awaitsFounder() {
		at = min(at, g.Bar)
	}
	return at
}

// beganEmptyAfter reports whether the group has lost all of a region's writes since that ended, and so has none to drop.
func (g *Gate) beganEmptyAfter(r stamp.Region, final stamp.Time) bool {
	return g.watermark[r] == 0 && g.latest[g.home].At > final
}

// awaitsFounder reports whether the group that asked for the bar has yet to be heard again.
// A region that has sent nothing at all is a new one.
func (g *Gate) awaitsFounder() bool {
	for r := range g.liveRemotes {
		if t := g.watermark[r]; t != 0 && t < g.Bar {
			return !slices.ContainsFunc(g.latest[:], func(loss wire.Loss) bool { return loss.At >= g.Bar })
		}
	}
	return false
}
