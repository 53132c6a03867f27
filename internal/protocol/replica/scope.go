package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// What differs in a shard that only some regions hold; see topology.RegionSet.
//
// No write to it begins in any other region, so its watermark for those is Never. Its
// writes may still depend on them, and the floor and the horizon follow the regional cut
// as in any shard. It streams to, repairs from and waits for its own regions alone.

// HearScopes takes on a table if it is newer, and reports whether it was.
func (e *Env) HearScopes(table *topology.Scopes) bool {
	if !table.Newer(e.Scopes) {
		return false
	}
	e.Scopes = table.In(e.Self.Region())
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
