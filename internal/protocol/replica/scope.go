package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// What differs in a shard that only some regions hold; see topology.RegionSet.
//
// No write to it begins in any other region, so its watermark for those is Never. Its
// writes may still depend on them, and the floor and the horizon follow the regional cut
// as in any shard. It streams to, repairs from and waits for its own regions alone.

// Regions returns those that hold the shard.
func (s *Replica) Regions() topology.RegionSet { return s.regions }

// emptyWatermark is that of a replica which holds nothing.
func (s *Replica) emptyWatermark() (watermark stamp.Vector) {
	for r := range stamp.Region(stamp.MaxRegions) {
		if !s.regions.Has(r) {
			watermark[r] = stamp.Never
		}
	}
	return watermark
}

// latest returns the highest time of a watermark for the regions that hold the shard.
func (s *Replica) latest(watermark *stamp.Vector) (t stamp.Time) {
	for r, at := range watermark {
		if s.regions.Has(stamp.Region(r)) {
			t = max(t, at)
		}
	}
	return t
}

// founding reports whether a group whose three replicas are all empty may start afresh.
func (s *Replica) founding() bool {
	return s.env.Map.Regions[s.home].Founding || s.env.Scopes.Founds(s.regions)
}

// keyless reports whether the shard has yet to be given a key, and so has nothing to lose.
func (s *Replica) keyless() bool { return s.env.Scopes.Founds(s.regions) && s.storesNothing() }

// lacksOnlySilence reports whether the shard has all the writes of retired region r, though
// its watermark is short of the final time. Regions outside the scope may have listened to
// r for longer, but one that was wound down had stopped writing well before.
func (s *Replica) lacksOnlySilence(r stamp.Region) bool {
	region := s.env.Map.Regions[r]
	return s.regions != topology.Everywhere && !s.endsInGap(r) && (region.Retired && region.WoundDown || s.keyless())
}

// horizonStep returns how often the horizon moves.
func (s *Replica) horizonStep() stamp.Time {
	if s.regions == topology.Everywhere && s.env.Mono >= s.lastingUntil {
		return step
	}
	return farSteps * step
}

// HearScopes takes on a table if it is newer, and reports whether it was.
func (e *Env) HearScopes(table *topology.Scopes) bool {
	if !table.Newer(e.Scopes) {
		return false
	}
	e.Scopes = table
	e.Promise(&wire.Scopes{Table: table})
	e.SyncScopes()
	return true
}

// SyncScopes asks for the sync that puts the table on the disk.
func (e *Env) SyncScopes() {
	e.scopesSync = e.Syncs.Ask()
}

// ScopesDurable reports whether a loss of power would leave the node its table.
func (e *Env) ScopesDurable() bool { return e.Syncs.Done(e.scopesSync) }
