package survey

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// awaitedWitnesses names those whom a region's groups wait for before they trust their disks.
func (d *diagnosis) awaitedWitnesses(region *topology.Region) {
	var awaited, kept replica.Witnesses
	firstRelease := false
	for _, report := range d.reports(region) {
		for i := range report.Replicas {
			held := &report.Replicas[i]
			if held.State == replica.Active {
				kept.Add(held.Awaits)
			} else {
				awaited.Add(held.Awaits)
			}
			firstRelease = firstRelease || held.FirstRelease
		}
	}
	if absent := slices.DeleteFunc(kept.Nodes, func(id topology.NodeID) bool { return d.Reports[id] != nil }); len(absent) > 0 {
		d.add(false, `%s serves from disks that may be old, and does not rebuild the replicas of %s, which may have later writes; start each, or give it up with "waypoint drain NAME"`,
			Printable(region.Name), some(d.names(absent)))
	}
	if firstRelease {
		d.add(true, "%s has journals that release 4eca8de did not close; if no machine lost power, restart its nodes with --only-killed to keep all values", Printable(region.Name))
	}
	var names []string
	for r, other := range d.regions() {
		if awaited.Regions&(1<<r) != 0 {
			names = append(names, "region "+Printable(other.Name))
		}
	}
	if names = append(names, d.names(awaited.Nodes)...); len(names) > 0 {
		d.add(true, `%s cannot prove that its disks are current, and waits to hear from %s; to serve from those disks as they are, run "waypoint recover %[1]s --accept-loss"`,
			Printable(region.Name), some(names))
	}
}
