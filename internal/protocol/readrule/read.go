package readrule

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Read answers a plain Read or Snapshot with no help from the replica, or returns nil if the
// request must go there. The reply is good until rd is used again.
//
// The standing may be of any age, if it was taken before the call and the store has not been
// cleared since. The store has every write under its watermark, so an old one only covers fewer
// tokens. It is of no more use once the horizon has passed its floor.
func Read(view *nodeview.View, st *Standing, store *mvcc.Store, req *wire.Request, rd *Reading) *wire.Reply {
	keys := &rd.store
	keys.Store = store

	plain := (req.Verb == wire.Read || req.Verb == wire.Snapshot) && (req.Read.Load == nil || req.Read.Load.TakesAnyValue()) && !req.Read.Versions
	if !plain || !st.Serving || !st.Clearance.Passes(view, req) || !st.holdsKeys(view.Scopes, req) {
		return nil
	}
	if rd.Open(st, keys, (*onlooker)(rd), req) != Open {
		return nil
	}
	if req.Verb == wire.Read {
		rd.Now = max(rd.Now, view.Now)
	}
	for _, key := range req.Keys {
		if keyspace.Reserved(key) {
			return nil
		}
		if k := rd.Show(Hash(req, key), key); !k.Value.Found && req.Read.Load != nil || !rd.Add(key) { // only the replica gives tickets
			return nil
		}
	}
	if !rd.Close() || !st.Secure.Covers(rd.Shown) || !rd.View.At.Covers(keys.Settled()) {
		return nil
	}
	return &rd.Reply
}

// holdsKeys reports whether the reader has the replica's table of scopes, and that gives it the keys.
func (st *Standing) holdsKeys(table *topology.Scopes, req *wire.Request) bool {
	if table == nil {
		return st.Table == topology.ScopesVersion{}
	}
	return st.Table == table.Version && !Misplaced(table, st.Regions, req)
}

// Misplaced reports whether a request has a key that is fenced, or that is another
// shard's. Its entry server has yet to hear of that. An atomic write that has committed
// may always finish, since its marks keep the prefix from being found vacant.
func Misplaced(table *topology.Scopes, regions topology.RegionSet, req *wire.Request) bool {
	if table == nil || req.Verb == wire.Write && req.Write.Step == wire.ApplyStep {
		return false
	}
	return slices.ContainsFunc(req.Keys, func(key []byte) bool {
		return !keyspace.Reserved(key) && (table.Of(key) != regions || table.Fences(key))
	})
}

// lendingStore is the Versions of a read that keeps no entry, and so needs none made for it.
type lendingStore struct {
	*mvcc.Store
	room mvcc.Entry
}

func (s *lendingStore) Find(hash uint64, key []byte, view *mvcc.View) (mvcc.Record, *mvcc.Entry) {
	if s.SpillMayShow(view) {
		return s.Store.Find(hash, key, view)
	}
	return s.FindIn(hash, key, view, &s.room)
}

// onlooker is the Owner of a read that has none. It gives up where the replica would know better.
type onlooker Reading

func (*onlooker) StandIn(*mvcc.Entry) *mvcc.Entry { return nil }

// CameByCopy cannot tell such an entry from one that was logged after the standing was taken.
func (*onlooker) CameByCopy(*mvcc.Entry) bool { return false }

func (*onlooker) MayGive(stamp.Time) bool { return false }

func (o *onlooker) MayBeRefused(t stamp.Time) bool {
	o.early = o.early || t <= o.st.Undoubted.From || t > o.st.Undoubted.To
	return false
}
