package readrule

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Nine reads in ten find a settled string, of a key that has no later entry. Every view shows that,
// so they need no view, and few of a Standing's facts. Glance is what the rule comes to for them.
// The simulator holds each of its answers to that of Read.

// Brief is as much of a Standing as a Glance needs. It is good until the replica changes.
type Brief struct {
	// Calm says that the replica serves, that it has no gap and nothing unvetted, and that Store has all its entries.
	Calm       bool
	Home       stamp.Region
	Regions    topology.RegionSet
	Store      *mvcc.Store
	Watermark  *stamp.Vector
	HidesBelow stamp.Time
	Clearance  recovery.Clearance
}

// Glimpse is the room for a Glance's reply.
type Glimpse struct {
	record mvcc.Record
	value  [1]wire.Value
	reply  wire.Reply
}

// Glance is Read for a request with one key and its Hash, which asks for no versions. It returns nil unless it finds such a value.
func Glance(view *nodeview.View, b *Brief, req *wire.Request, g *Glimpse) *wire.Reply {
	key, store, now, load := req.Keys[0], b.Store, req.Now, req.Read.Load
	switch {
	case !b.Calm || !b.Watermark.Covers(&req.Cut) || req.Era > b.Watermark[b.Home] || load != nil && !load.TakesAnyValue():
		return nil
	case req.Verb == wire.Read:
		now = max(now, view.Now)
	case req.Verb != wire.Snapshot || !req.Cut.Covers(&store.Horizon) || view.Exceeded(&req.Cut):
		return nil
	}
	record, value, reply := &g.record, &g.value[0], &g.reply
	if !b.Clearance.Passes(view, req) || keyspace.Reserved(key) || Misplaced(view.Scopes, b.Regions, req) || !store.ShowLone(req.Hash, key, record, &reply.Past) {
		return nil
	}
	if ended := (Sight{now, b.HidesBelow, &req.Read}).Show(value, key, record); ended || !value.Found || req.Read.MaxValue != 0 && value.Size() > req.Read.MaxValue {
		return nil
	}
	if mayLoseToItsPast(record) && !b.Watermark.Covers(&store.Horizon) {
		return nil
	}
	if load != nil || !recovery.TokenCut(req).Covers(&reply.Past) {
		reply.Past = store.Horizon
	}
	if reply.ID, reply.Now, reply.Values = req.ID, mvcc.Reached(record), g.value[:]; req.Verb == wire.Snapshot {
		reply.Until = *b.Watermark
	}
	return reply
}
