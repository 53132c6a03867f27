package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// What a replica gives the read rule.

// Reading is one goroutine's room for reads.
type Reading struct {
	readrule.Reading
	standing readrule.Standing
}

// LocalRead returns the reply to a Read or a Snapshot, if it needs no wait and no change
// to the replica. Calls may overlap, each with its own Reading. The reply is good until
// that is used again, and its values until a store changes.
func (s *Replica) LocalRead(req *wire.Request, rd *Reading) *wire.Reply {
	if !s.Serving() || s.gate.Check(req) != recovery.Serve || s.misplaced(req) || s.leavesToPeer(&req.Cut) {
		return nil
	}
	s.standingFor(req, &rd.standing)
	// Looking at what has spilled fills buffers, and may bring it back.
	if rd.Open(&rd.standing, &s.held, onlooker{(*owner)(s)}, req) != readrule.Open || s.spilled.MayShow(&rd.View.At) {
		return nil
	}
	s.gate.LimitSnapshot(&req.Cut, &rd.Reply.Until)
	for _, key := range req.Keys {
		if rd.Show(readrule.Hash(req, key), key); !rd.Add(key) {
			break
		}
	}
	if !rd.Close() || !s.secure(rd.Shown) {
		return nil
	}
	return &rd.Reply
}

// standingFor sets as much of st as a request needs.
func (s *Replica) standingFor(req *wire.Request, st *readrule.Standing) {
	st.Home, st.Now, st.Watermark, st.Horizon = s.home, s.env.Now, s.watermark, s.store.Horizon
	st.Floor, st.Floors, st.Gap, st.Seals = s.floor(), s.floors, s.gap, s.env.Seals
	st.HidesBelow, st.Unvetted, st.SyncsAlways = s.gate.LastLoss(), s.exposure.unvetted, s.env.Syncs.Always
	if st.Scoped = s.regions != topology.Everywhere; st.Scoped {
		st.NodeHorizon, st.NodeFloor = s.env.horizon, s.env.Floor()
	}
	if j := req.Own.Log - 1; j < topology.Replicas {
		st.Stamped[j] = s.local().logs[j].lastStamp()
	}
}

// owner is the replica as a readrule.Owner.
type owner Replica

func (o *owner) StandIn(e *mvcc.Entry) *mvcc.Entry {
	s := (*Replica)(o)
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

// onlooker is an owner that may change nothing.
type onlooker struct{ *owner }

func (onlooker) StandIn(*mvcc.Entry) *mvcc.Entry { return nil }
