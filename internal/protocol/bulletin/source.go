package bulletin

import (
	"sort"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// Source is one node, as a door sees it.
type Source struct {
	ID topology.NodeID
	// Stores has a reader for each of its arenas.
	Stores []*mvcc.Reader

	// bulletin and lore are nil until Take.
	bulletin *Bulletin
	lore     *Lore
	view     nodeview.View
	reading  readrule.Reading
}

// Take goes by a Bulletin and the Lore of its edition, which must not change until the next call.
func (s *Source) Take(b *Bulletin, lore *Lore) {
	s.bulletin, s.lore = b, lore
	s.view.Self, s.view.Map, s.view.Scopes = s.ID, lore.Map, lore.Scopes
	s.view.Follow(&b.View, b.At)
}

// Evicts reports whether the node wants to know which keys are read.
func (s *Source) Evicts() bool { return s.bulletin != nil && s.bulletin.Evicts }

func (s *Source) recent(mono stamp.Time) bool {
	return s.bulletin != nil && mono >= s.bulletin.At-stamp.Millisecond && mono-s.bulletin.At < GoodFor
}

func (s *Source) now(mono stamp.Time) stamp.Time { return s.bulletin.View.Now + mono - s.bulletin.At }

// Look answers a request from the node's store, or returns nil if only the node can. The reply is
// good until the next call. Its packed values all have dictionaries that packer knows.
func (s *Source) Look(mono stamp.Time, shard keyspace.Shard, req *wire.Request, packer *pack.Packer) *wire.Reply {
	if !s.recent(mono) {
		return nil
	}
	seats := s.bulletin.Seats[:s.bulletin.Seated]
	i := sort.Search(len(seats), func(i int) bool { return seats[i].Shard >= shard })
	if i == len(seats) || seats[i].Shard != shard || seats[i].Arena >= len(s.Stores) {
		return nil
	}
	s.view.Now = s.now(mono)
	reply := readrule.ReadShared(&s.view, &seats[i].Standing, s.Stores[seats[i].Arena], shard, req, &s.reading)
	if reply == nil {
		return nil
	}
	for i := range reply.Values {
		if v := &reply.Values[i]; v.Packed && !knows(packer, v.Bytes) {
			return nil
		}
	}
	if len(reply.Marks) > 0 { // the replica helps to finish such writes
		return nil
	}
	reply.Restart = s.view.Restart
	return reply
}

func knows(packer *pack.Packer, packed []byte) bool {
	id := pack.DictionaryOf(packed)
	return id == 0 || packer.Dictionary(id) != nil
}

// MayLook reports whether Look is worth trying, for a request from the node's own region.
func MayLook(req *wire.Request) bool {
	read := &req.Read
	return (req.Verb == wire.Read || req.Verb == wire.Snapshot) && read.Load == nil && !read.Versions && !read.Outlines &&
		!read.Lasting && len(read.Wanted) == 0 && len(req.Dropped) == 0
}
