package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// What a replica gives the read rule.

// Reading is the room for the replicas' own reads.
type Reading struct {
	readrule.Reading
	standing readrule.Standing
}

func (s *reads) ReadBy(st *readrule.Standing, req *wire.Request, rd *readrule.Reading) *wire.Reply {
	if !s.spilled.Empty() { // looking at what has spilled fills buffers, and may bring it back
		view := s.needs(&req.Cut)
		if view.Merge(&st.Floor); s.store.SpillMayShow(&mvcc.View{At: view}) {
			return nil
		}
	}
	s.addStamped(st, req)
	return readrule.Read(&s.env.View, st, s.store, req, rd)
}

// Brief is Standing for a readrule.Glance.
func (s *Replica) Brief(b *readrule.Brief) {
	r := s.reads
	b.Calm = r.neighbours.Serving() && !r.crossings.Any() && r.spilled.Empty() && !r.gap.Open() && r.exposure.unvetted == wire.Positions{}
	b.Home, b.Regions, b.Store, b.Watermark, b.HidesBelow = r.home, r.regions, r.store, &r.watermark, r.gate.LastLoss()
	r.gate.Brief(&b.Clearance)
}

// Standing also sets the parts of st that the replica's own reads know better.
func (s *reads) Standing(st *readrule.Standing) {
	s.setStanding(st)
	st.Serving, st.Undoubted, st.Table = s.neighbours.Serving(), s.gate.Undoubted(), topology.ScopesVersion{}
	st.Serving = st.Serving && !s.crossings.Any() // the store does not have those
	if s.env.Scopes != nil {
		st.Table = s.env.Scopes.Version
	}
	s.gate.Brief(&st.Clearance)
	for j := range st.Secure {
		st.Secure[j] = s.exposure.secureThrough(j)
	}
}

// setStanding sets as much of st as the replica's own reads need.
func (s *reads) setStanding(st *readrule.Standing) {
	st.Home, st.Now, st.Watermark, st.Horizon = s.home, s.env.Now, s.watermark, s.store.Horizon
	st.Floor, st.Floors, st.Seals = s.floor(), s.floors, s.env.Seals
	if s.gap.Open() || st.Gap.Open() { // it is large, and nearly always empty
		st.Gap = s.gap
	}
	st.HidesBelow, st.Unvetted, st.SyncsAlways = s.gate.LastLoss(), s.exposure.unvetted, s.env.Syncs.Always
	if st.Regions = s.regions; s.regions != topology.Everywhere {
		st.NodeHorizon, st.NodeFloor = s.env.horizon, s.env.Floor()
	}
}

// addStamped sets the one of st.Stamped that a request needs, if any. The logs' ends are seldom in the cache.
func (s *reads) addStamped(st *readrule.Standing, req *wire.Request) {
	if j := req.Read.Own.Log - 1; j < topology.Replicas {
		st.Stamped[j] = s.local().logs[j].lastStamp()
	}
}

// owner is the replica as a readrule.Owner.
type owner reads

func (o *owner) StandIn(e *mvcc.Entry) *mvcc.Entry {
	s := (*reads)(o)
	if again := s.standInFor(e); again != nil {
		return again
	}
	s.env.Counters.Recommits++
	return s.standIn(e)
}

func (o *owner) CameByCopy(e *mvcc.Entry) bool {
	return e.Seq > o.origins[o.home].logs[e.Coordinator-1].last
}

func (o *owner) MayBeRefused(t stamp.Time) bool { return o.gate.MayBeRefused(t) }
