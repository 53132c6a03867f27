package mvcc

import (
	"cmp"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A Tap is told of whatever may change what a read of some keys finds, just before the store changes.
// It must not call the store. The routes that only a replay or an inactive replica takes tell it nothing.
type Tap interface {
	// Wants reports whether it is to be told of a key.
	Wants(key []byte) bool
	// Entry tells of an entry. Marks says that it has nothing else.
	Entry(key []byte, due Due, marks bool)
	// Settled tells of a change that every view shows at once.
	Settled(key []byte)
	// Expired tells of one that frees a value which is past its deadline.
	Expired(key []byte)
}

// Due says when an entry can be read: here at any view that covers View, and at every replica
// once that has also reached Safe for Origin.
type Due struct {
	View   stamp.Vector
	Origin stamp.Region
	Safe   stamp.Time
	// Lasts, unless zero, says that the entry is a value, with no deadline before then.
	Lasts stamp.Time
}

func (s *Store) tapRaw(r Raw) {
	if key := r.Key(); r.Plain() && s.Tap.Wants(key) { // any other passes through Add
		due := Due{Origin: r.Origin(), Safe: r.Safe()}
		r.Deps(&due.View)
		due.View.Raise(r.Origin(), r.From())
		if r.Flags()&Dead == 0 {
			due.Lasts = cmp.Or(r.Expires(), stamp.Never)
		}
		s.Tap.Entry(key, due, false)
	}
}

func tapEntry(tap Tap, e *Entry) {
	if tap.Wants(e.Key) {
		due := Due{View: e.Deps, Origin: e.Origin, Safe: e.Safe}
		due.View.Raise(e.Origin, e.From)
		tap.Entry(e.Key, due, Blank(e.Version) && e.hasMarks())
	}
}

// tapRecord leaves out the records of a copy that add nothing, as most do.
func (s *Store) tapRecord(hash uint64, key []byte, r *Record) {
	if !s.Tap.Wants(key) {
		return
	}
	old, _ := s.settled.Get(hash, key)
	if r.Flags&^old.Flags == Dead && r.Version == old.Version && r.Expires == old.Expires && r.Expires != 0 && r.Expires < s.Limits.Expired {
		s.Tap.Expired(key)
	} else if s.Lacks(key, r) {
		s.Tap.Settled(key)
	}
}

func (s *Store) tapKey(key []byte) {
	if s.Tap != nil && s.Tap.Wants(key) {
		s.Tap.Settled(key)
	}
}

// Recount tells a tap of the entries that have not settled, and of the marks that have.
func (s *Store) Recount(tap Tap) {
	for e := range s.Unsettled() {
		tapEntry(tap, e)
	}
	for _, marked := range s.open.marked.queue {
		if key := []byte(marked.name); tap.Wants(key) {
			tap.Entry(key, Due{}, true)
		}
	}
}

// SweptThrough returns a time by which no settled value has a deadline.
func (s *Store) SweptThrough() stamp.Time {
	if s.expiries.anyBefore(s.Limits.Expired) {
		return max(s.expiries.sweptTo-1, 0)
	}
	return max(s.Limits.Expired-1, 0)
}

// Glance returns the record that a view shows of a key, without its bytes, and whether a mark may hide it.
func (s *Store) Glance(key []byte, view *View) (shown Record, marked bool) {
	hash := keyspace.Hash(key)
	shown, _ = s.FindInMemory(hash, key, view)
	shown.Value, shown.History = nil, nil
	return shown, len(s.Marks(hash, key, view, shown.Version)) > 0
}
