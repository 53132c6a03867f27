package replica

import (
	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A replica's part in filling a miss. The rule itself is in package mvcc.

// show is showKeys, and for a Load also describes a miss. That waits for all that
// its tombstone depends on, or a fill would take the values that the tombstone
// replaced for rivals.
func (s *Replica) show(req *wire.Request, view *mvcc.View, now stamp.Time, reply *wire.Reply) (ready bool) {
	ready = s.showKeys(req, view, now, reply)
	if !ready || !req.Load || len(reply.Values) != 1 || reply.Values[0].Found {
		return ready
	}
	if !s.covers(s.needs(&reply.Past)) {
		return false
	}
	miss := s.store.Missed(keyspace.Hash(req.Keys[0]), req.Keys[0], view)
	if miss.Version == (stamp.Version{}) {
		miss.Version.Time = s.purgeLine()
	}
	miss.Version = s.aboveLosses(miss.Version)
	miss.Through = min(view.At[s.home], s.watermark[s.home])
	for r := range s.remotes {
		if s.env.Sealed&(1<<r) == 0 {
			miss.Through = min(miss.Through, view.At[r], s.watermark[r])
		}
	}
	reply.Miss = &miss
	return true
}

// fillHasLost reports whether a fill need not be logged. Either a write beats it, or
// its miss had seen so little that some replica may have purged a rival's tombstone.
func (s *Replica) fillHasLost(key []byte, fill *mvcc.Record) bool {
	top, _ := s.store.Find(keyspace.Hash(key), key, &mvcc.Everything)
	beaten := fill.Version.Less(top.Version) && top.Flags&mvcc.Filled == 0
	return beaten || mvcc.MissOf(fill).Floor < s.stable-s.env.Tuning.Grace
}
