package readrule

import (
	"cmp"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Reading is one read in progress: Open, then Show and Add for each key, then Close.
// It is used again for the next, so that a read allocates nothing.
type Reading struct {
	Reply wire.Reply
	// View and Now are what the keys are read at, once the watermark covers Need.
	View mvcc.View
	Now  stamp.Time
	Need stamp.Vector
	// Shown is how far into the group's logs the reply reaches. It may not leave until that is secure.
	Shown wire.Positions

	st    *Standing
	keys  Versions
	owner Owner
	req   *wire.Request
	key   Key
	// entry is room for the key's.
	entry mvcc.Entry
	bytes int
	// early says that the reply shows an entry which it may not show yet.
	early bool
	// raise, unless zero, is the local time that a snapshot's view must reach; see expiry.go.
	raise stamp.Time
	store lendingStore
	// These are for pages.go.
	odd       []oddHead
	pageKey   [32]byte
	page      mvcc.Record
	pageEntry mvcc.Entry
}

// Key is what a read has found of one key.
type Key struct {
	Record mvcc.Record
	// Entry is nil if the record has settled.
	Entry *mvcc.Entry
	Value wire.Value
}

// Opening says how a read goes on.
type Opening uint8

// The Openings.
const (
	// Open means that the view may be read.
	Open Opening = iota
	// Wait means that the replica must first come as far as Need.
	Wait
	// Raise means that a snapshot must take a later view, which the reply has.
	Raise
)

// Begin starts a reply with no values.
func (rd *Reading) Begin(id uint64, outcome wire.Outcome) *wire.Reply {
	rd.Reply = wire.Reply{ID: id, Outcome: outcome, Values: rd.Reply.Values[:0]}
	return &rd.Reply
}

// Open picks the view for a token that recovery has let pass.
func (rd *Reading) Open(st *Standing, keys Versions, owner Owner, req *wire.Request) Opening {
	rd.st, rd.keys, rd.owner, rd.req, rd.bytes, rd.early, rd.raise = st, keys, owner, req, 0, false, 0
	rd.Shown, rd.Need, rd.odd = st.Unvetted, Needs(&st.Gap, &req.Cut), rd.odd[:0]
	if st.liftsPastCut(&req.Cut) {
		return Wait
	}
	if req.Verb == wire.Snapshot || req.Exact {
		rd.View, rd.Now = mvcc.View{At: req.Cut, Guessed: req.Read.Guessed}, req.Now
		if !req.Cut.Covers(&rd.Need) || !req.Cut.Covers(&st.Horizon) || st.Seals.Exceeded(&req.Cut) {
			rd.Begin(req.ID, wire.Raise).Past = st.Floor
			rd.Reply.Past.Merge(&rd.Need)
			return Raise
		}
	} else {
		rd.View, rd.Now = mvcc.View{At: rd.Need}, max(req.Now, st.Now)
		rd.View.At.Merge(&st.Floor)
	}
	if req.Verb == wire.Read && st.holdsOwn(req) {
		rd.Need[st.Home] = req.Read.Own.Before
	}
	if req.Era > st.Watermark[st.Home] {
		rd.Need.Raise(st.Home, st.toHearOf(req.Era))
	}
	if !st.Watermark.Covers(&rd.Need) {
		return Wait
	}
	reply := rd.Begin(req.ID, wire.OK)
	if req.Verb >= wire.Fresh && !req.Exact {
		rd.View.At[st.Home] = stamp.Never
		rd.View.Fresh, rd.View.Region = true, st.Home
	}
	if req.Verb == wire.Fresh && !st.Gap.Open() {
		reply.Until = st.Watermark
		reply.Until.Limit(&rd.View.At)
	}
	if req.Verb == wire.Snapshot {
		reply.Until = st.Watermark
		if st.Gap.Open() {
			reply.Until = req.Cut
		}
	}
	return Open
}

// Show finds a key, and adds to the reply all that follows from showing it but its value.
// The result is good until the next call.
func (rd *Reading) Show(hash uint64, key []byte) *Key {
	k, reply := &rd.key, &rd.Reply
	k.Entry = rd.keys.Show(hash, key, &rd.View, &k.Record, &rd.entry)
	found := !mvcc.Decided(&k.Record) || rd.showTogether(hash, key)
	rd.dependOnKey(hash, key)
	if rd.req.Verb == wire.Snapshot && found {
		rd.keys.KeepHidden(hash, key, &k.Record, &rd.View, &reply.Until)
	}
	if (Sight{rd.Now, rd.st.HidesBelow, &rd.req.Read}).Show(&k.Value, key, &k.Record) {
		rd.showEnd(hash, key)
	}
	marked := !rd.req.Read.Blind && rd.showMarks(hash, key)
	// A fresh read may show a write before the view has its past from other regions. So only
	// a write of this region is sure to hide one that yields to it.
	mayHide := k.Entry != nil && k.Entry.Origin == rd.st.Home
	if marked || rd.req.Read.Outlines && (mayHide || !rd.req.Read.Blind) {
		k.Value.Outline = rd.keys.OutlineOf(hash, key, k.Record, k.Entry, &rd.View)
	}
	return k
}

// showMarks adds the marks of atomic writes that beat the version shown, and reports whether there are any.
func (rd *Reading) showMarks(hash uint64, key []byte) (marked bool) {
	reply := &rd.Reply
	for _, mark := range rd.keys.Marks(hash, key, &rd.View, rd.key.Record.Version) {
		if mvcc.Predates(&mvcc.Record{Version: mark.Version}, rd.st.HidesBelow) {
			continue
		}
		found := wire.KeyMark{Key: len(reply.Values), Mark: mark}
		if mvcc.Outdates(&rd.key.Record, mark.Version) {
			found.First = rd.keys.MarkingOf(hash, key, mark.Version)
		}
		reply.Marks, marked = append(reply.Marks, found), true
	}
	if marked && rd.req.Verb == wire.Snapshot {
		reply.Until.Limit(&rd.View.At)
	}
	return marked
}

// Add puts the value of the key that was last shown in the reply. It reports false if that has grown too large.
func (rd *Reading) Add(key []byte) bool {
	value, reply := &rd.key.Value, &rd.Reply
	bytes := value.Size()
	if most := rd.req.Read.MaxValue; most != 0 && bytes > most {
		if _, commit := mvcc.MarkOfCommit(key); !commit {
			value.Bytes, value.Packed, value.Withheld, bytes = nil, false, bytes, 0
			value.Version = cmp.Or(value.Version, rd.key.Record.Version)
		}
	}
	if rd.bytes += bytes; rd.bytes > keyspace.MaxReadBytes {
		reply.Outcome, reply.Values = wire.TooLarge, reply.Values[:0]
		return false
	}
	reply.Values = append(reply.Values, *value)
	return true
}

// Close reports whether the reply is ready. If not, the read must be made again later.
func (rd *Reading) Close() bool {
	reply := &rd.Reply
	if reply.Outcome == wire.TooLarge {
		return true
	}
	if rd.raise != 0 {
		reply.Outcome, reply.Past, reply.Values = wire.Raise, stamp.Vector{}, reply.Values[:0]
		reply.Past[rd.st.Home] = rd.raise
	}
	return !rd.early
}

// Hash returns that of one of a request's keys.
func Hash(req *wire.Request, key []byte) uint64 {
	if req.Hash != 0 {
		return req.Hash
	}
	return keyspace.Hash(key)
}
