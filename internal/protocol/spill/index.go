package spill

import (
	"encoding/binary"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/archive"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// index gives, for a hash, the offset of its newest entry in a queue. A long cut can
// leave more keys than memory has room for, if they are short-lived. So the offsets of
// the oldest entries can be shed to disk.
type index struct {
	recent map[uint64]int64
	// shed has the offsets from before shedTo. It keeps those of entries that have been
	// taken out, until the queue's head has passed a whole run.
	shed   *archive.Archive
	shedTo int64
	// sieve has every hash of shed. It is the Store's.
	sieve *sieve
}

// place is a hash with its offset.
type place struct {
	hash uint64
	at   int64
}

const (
	// indexBytes is what a Go map takes for a hash and an offset, on average over its growth.
	indexBytes = 32
	// mergeFactor is about the most times that a shed offset is written again.
	mergeFactor = 8
)

// placeRules stores a place as a record, whose key is the hash and whose time is the offset.
type placeRules struct{}

func (placeRules) Hash(key []byte) uint64           { return binary.BigEndian.Uint64(key) }
func (placeRules) Lapse(r *table.Record) stamp.Time { return r.Version.Time }

func (placeRules) Join(a, b table.Record) table.Record {
	if a.Version.Less(b.Version) {
		return b
	}
	return a
}

func keyOf(hash uint64) []byte { return binary.BigEndian.AppendUint64(nil, hash) }

func newIndex(sieve *sieve) index {
	return index{recent: map[uint64]int64{}, shed: archive.New(placeRules{}), sieve: sieve}
}

// newest returns the offset for a hash, or noEntry.
func (x *index) newest(hash uint64) int64 {
	at, ok := x.recent[hash]
	if ok {
		return at
	}
	at = noEntry
	if x.sieve.mayHave(hash) && !x.shed.Empty() {
		x.shed.Find(hash, keyOf(hash), func(*archive.Bounds) bool { return true }, func(r table.Record) {
			at = max(at, int64(r.Version.Time))
		})
	}
	return at
}

// hashes visits those from first to last that have an offset, some of them twice.
func (x *index) hashes(first, last uint64, visit func(hash uint64)) {
	within := func(hash uint64) {
		if first <= hash && hash <= last {
			visit(hash)
		}
	}
	for hash := range x.recent {
		within(hash)
	}
	for cursor := archive.CursorOf(first); cursor <= archive.CursorOf(last); {
		var items []archive.Item
		items, cursor = x.shed.Scan(cursor)
		for _, item := range items {
			within(placeRules{}.Hash(item.Key))
		}
	}
}

// moveToDisk sheds places, which are all that are left before offset end. They stay in
// memory if the disk takes no more.
func (x *index) moveToDisk(space *scratch.Space, places []place, end int64) {
	items := make([]archive.Item, len(places))
	for i, p := range places {
		items[i] = archive.Item{Key: keyOf(p.hash), Record: table.Record{Version: stamp.Version{Time: stamp.Time(p.at)}}}
	}
	if len(items) > 0 {
		err := x.shed.Add(space, items, archive.Bounds{})
		if err != nil {
			return
		}
	}
	for _, p := range places {
		delete(x.recent, p.hash)
		x.sieve.add(p.hash)
	}
	x.shedTo = end
	_, _ = x.shed.Merge(mergeFactor * len(places)) // unmerged runs are only slower to search
}

// trim gives back the disk of the offsets before head.
func (x *index) trim(head int64) { x.shed.Purge(stamp.Time(head)) }
