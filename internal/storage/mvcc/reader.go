package mvcc

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/seqlock"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// Reader looks keys up in the shared stores of one arena, from any process, and never waits.
// It copies what matters of a key, proves the copy whole, and then judges it by the Store's own code.
//
// Call Begin, then Find for each key, and last Sure. The other methods are the Store's, but only for the
// key, the view and the record of the last Find. A Reader is for one goroutine.
type Reader struct {
	mapping    *slab.Mapping
	root       *root
	generation uint64
	sure       bool
	// copies has all that was copied since Begin.
	copies []byte

	// The rest is of the last Find.
	horizon, unlisted stamp.Vector
	settled           Record
	ring              ringMemory
	watch             seqlock.Watch
	entries           []Entry
	positions         []uint64
	chain             *chain
	room              struct {
		chain
		lists shortLists
	}
}

// NewReader returns a Reader of an arena.
func NewReader(m *slab.Mapping) *Reader { return &Reader{mapping: m} }

// Reader returns one of the store's arena, for this process.
func (s *Store) Reader() *Reader { return NewReader(s.settled.Arena().Mapping()) }

// Begin starts a read of a shard, for a generation that its store's Publish has returned.
// It ends the life of the records that were found before.
func (rd *Reader) Begin(shard keyspace.Shard, generation uint64) {
	if cap(rd.copies) > maxListedValueBytes {
		rd.copies = nil
	}
	rd.root, rd.generation, rd.copies = (*root)(rd.mapping.Root(uint16(shard))), generation, rd.copies[:0]
	rd.sure = seqlock.Load(&rd.root.layout) == layout
}

// Sure reports whether every answer since Begin reflects all that the store had at that Publish,
// and nothing that its view hides. If not, drop them, and ask a replica.
func (rd *Reader) Sure() bool { return rd.sure && seqlock.Load(&rd.root.generation) == rd.generation }

// Find is the Store's. The entry is good until the next Find.
func (rd *Reader) Find(hash uint64, key []byte, view *View) (Record, *Entry) {
	for try, kept := 0, len(rd.copies); try < readTries && rd.sure; try++ {
		rd.copies = rd.copies[:kept]
		if record, e, ok := rd.try(hash, key, view); ok {
			return record, e
		}
	}
	rd.sure, rd.settled, rd.chain = false, Record{Flags: Dead}, nil
	return rd.settled, nil
}

// try reads the ring before the table, which is the way that entries travel, so it misses none.
func (rd *Reader) try(hash uint64, key []byte, view *View) (_ Record, _ *Entry, ok bool) {
	if !rd.copyKey(hash, key, view, false) {
		return Record{}, nil, false
	}
	record, e := rd.chain.find(key, &rd.settled, view)
	if record.Flags&Filled != 0 && rd.chain != nil { // a fill is judged by the losers too
		if !rd.copyKey(hash, key, view, true) {
			return Record{}, nil, false
		}
		record, e = rd.chain.find(key, &rd.settled, view)
	}
	if e != nil && record.Flags&Dead == 0 {
		if !rd.copyValue(e) {
			return Record{}, nil, false
		}
		record.Value = e.Value
	}
	loadTimes(&rd.horizon, &rd.root.horizon)
	loadTimes(&rd.unlisted, &rd.root.unlisted)
	if !view.At.Covers(&rd.horizon) || view.reaches(rd.unlisted) {
		rd.sure = false
	}
	return record, e, rd.stillListed()
}

func loadTimes(times, shared *stamp.Vector) {
	for r := range times {
		times[r] = seqlock.Load(&shared[r])
	}
}

func (rd *Reader) copyKey(hash uint64, key []byte, view *View, losers bool) (ok bool) {
	if !rd.copyEntries(hash, key, view, losers) {
		return false
	}
	start := len(rd.copies)
	if rd.copies, ok = rd.root.table.Read(rd.mapping, rd.copies, hash, key); !ok {
		return false
	}
	rd.settled, rd.chain = Record{Flags: Dead}, nil
	if len(rd.copies) > start {
		_, rd.settled = table.First(rd.copies[start:])
	}
	for i := len(rd.entries) - 1; i >= 0; i-- {
		if rd.chain == nil {
			rd.room.chain, rd.chain = chain{hash: hash, top: &rd.entries[i]}, &rd.room.chain
			continue
		}
		if rd.chain.many == nil {
			rd.chain.spread(&rd.room.lists)
		}
		rd.chain.add(&rd.entries[i])
	}
	return true
}

// copyEntries copies a key's entries, newest first and without their values. Unless it is asked
// for the losers, it stops where all the rest lose to one that the view shows.
func (rd *Reader) copyEntries(hash uint64, key []byte, view *View, losers bool) bool {
	rd.entries, rd.positions, rd.watch = rd.entries[:0], rd.positions[:0], rd.root.ring.changes.Watch()
	block, size := splitPlace(seqlock.Load(&rd.root.ring.place))
	if !rd.watch.Holds() || block == 0 {
		return rd.watch.Holds()
	}
	rd.ring = ringIn(rd.mapping.Block(block), size)
	var shown stamp.Version
	for at, steps := seqlock.Load(rd.ring.bucket(hash)), 0; rd.inRing(at); steps++ {
		it := *rd.ring.item(at)
		if !rd.inRing(at) || it.peak.Less(shown) {
			break
		}
		if steps == maxRingSteps {
			rd.sure = false
			return false
		}
		if it.hash == hash && it.gone == 0 {
			data := rd.copy(rd.ring.from(at)[itemHeaderBytes:][:int(it.keyBytes)+int(it.historyBytes)])
			if !rd.inRing(at) {
				break
			}
			rd.entries, rd.positions = append(rd.entries, it.entry(data)), append(rd.positions, at)
			if e := &rd.entries[len(rd.entries)-1]; !losers && shown.Less(e.Version) && view.admits(e) && bytes.Equal(e.Key, key) {
				shown = e.Version
			}
		}
		at = it.older
	}
	return rd.watch.Holds()
}

// inRing reports whether a position still has its item, and so had it for all that was read until now.
func (rd *Reader) inRing(at uint64) bool {
	return at >= seqlock.Load(&rd.root.ring.tail) && rd.watch.Holds()
}

func (rd *Reader) copy(data []byte) []byte {
	rd.copies = append(rd.copies, data...)
	return slices.Clip(rd.copies[len(rd.copies)-len(data):])
}

// copyValue gives one of the entries its value, which stillListed must then prove.
func (rd *Reader) copyValue(e *Entry) bool {
	i := 0
	for &rd.entries[i] != e {
		i++
	}
	at := rd.positions[i]
	size := rd.ring.item(at).valueBytes
	if !rd.inRing(at) {
		return false
	}
	if size > maxListedValueBytes {
		rd.sure = false
		return false
	}
	e.Value = rd.copy(rd.ring.from(at)[itemHeaderBytes+len(e.Key)+len(e.History):][:size])
	return true
}

// stillListed reports whether the entries outlasted the read of the table. Once one
// has left, so may the tombstone that beat it.
func (rd *Reader) stillListed() bool {
	for _, at := range rd.positions {
		if seqlock.Load(&rd.ring.item(at).gone) != 0 {
			return false
		}
	}
	if n := len(rd.positions); n > 0 {
		return rd.inRing(rd.positions[n-1])
	}
	return rd.watch.Holds()
}

// Settled returns the horizon, as it was after the last Find.
func (rd *Reader) Settled() *stamp.Vector { return &rd.horizon }

// SettledPast is the Store's.
func (rd *Reader) SettledPast(hash uint64, r *Record) stamp.Vector {
	if rd.chain != nil {
		return rd.horizon
	}
	return settledPast(rd.horizon, max(seqlock.Load(&rd.root.allChanged), seqlock.Load(&rd.root.changed[hash%changeBuckets])), r)
}

// ArchivedUpTo is the Store's.
func (rd *Reader) ArchivedUpTo() stamp.Time { return seqlock.Load(&rd.root.archivedUpTo) }

// Rival is the Store's.
func (rd *Reader) Rival(_ uint64, key []byte, fill *Record, view *View) *Entry {
	return rd.chain.rivalOf(key, fill, view)
}

// Changer is the Store's.
func (rd *Reader) Changer(_ uint64, key []byte, value *Record, view *View) *Entry {
	return rd.chain.changer(key, value, view)
}

// KeepHidden is the Store's.
func (rd *Reader) KeepHidden(_ uint64, key []byte, record *Record, view *View, until *stamp.Vector) {
	view.stopBefore(rd.unlisted, until)
	rd.chain.keepHidden(key, record, view, until)
}

// Marks is the Store's.
func (rd *Reader) Marks(_ uint64, key []byte, view *View, above stamp.Version) []Mark {
	var held marks
	visit := func(m heldMark) { held = append(held, m) }
	visitMarks(&rd.settled, &above, visit)
	rd.chain.visitMarks(key, view, &above, visit)
	return held.distinct()
}

// MarkingOf is the Store's.
func (rd *Reader) MarkingOf(_ uint64, key []byte, version stamp.Version) Marking {
	return rd.chain.datedMarks(key, &rd.settled).first(version)
}

// OutlineOf is the Store's.
func (rd *Reader) OutlineOf(_ uint64, key []byte, shown Record, e *Entry, view *View) *Record {
	return rd.chain.outline(key, &rd.settled, shown, e, view)
}
