package control

import (
	"context"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// Only an operator founds a cluster, a region or a group. A setting or a stored map would
// say the same after a wipe or a restore, when what it founded lives on elsewhere. So the
// permission is kept in memory alone. It comes with a command, passes between the running
// nodes of a region, and ends once every group there serves.

// charterVersion is the Version of a region's first State.
const charterVersion = 1

const errInitSetting = RefusedError(`the "init" setting no longer founds anything: remove it, start the node again, ` +
	`and run "waypoint init" once for a new cluster, or "waypoint region add" for a new region`)

// initialize lets this node found its region. For a region that exists, it renews the permission
// of a founding that has not finished, which the nodes lose if they all restart.
func (a *Agent) initialize(ctx context.Context, s *State) {
	if s == nil {
		a.permit(charterVersion)
	} else if s.Founding {
		a.survey(ctx, s, callTimeout, message{Command: &Command{Do: DoInit}})
	}
}

// permit lets this node found what its region's State asks for, from that Version on.
func (a *Agent) permit(from uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if from > a.permitFrom {
		a.permitFrom, a.notice = from, ""
		a.announceChange()
	}
}

// permitted reports whether an operator lets this process found. The caller holds mu.
func (a *Agent) permitted() bool {
	home := a.states.named(a.cfg.Region)
	return a.permitFrom != 0 && (home == nil || home.Founding)
}

// hearPermit takes on the permission of a neighbour that has the same State. The caller holds mu.
func (a *Agent) hearPermit(s *State, from *Report) {
	if from.Permitted && s.Name == a.cfg.Region && from.Versions[s.Index] == s.Version && !a.permitted() {
		a.permitFrom = s.Version
		a.announceChange()
	}
}

// expirePermit ends a permission whose founding is over. The caller holds mu.
func (a *Agent) expirePermit() {
	if home := a.states.named(a.cfg.Region); home != nil && !home.Founding && home.Version >= a.permitFrom {
		a.permitFrom = 0
	}
}

// hostMap returns the map for the data path, which is told to found only with permission.
func (a *Agent) hostMap(all states) *topology.Map {
	a.mu.Lock()
	defer a.mu.Unlock()
	m := all.toMap()
	if home := all.named(a.cfg.Region); home.Founding && !a.permitted() {
		region := home.Region
		region.Founding, m.Regions[home.Index] = false, &region
	}
	return m
}
