package spill

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
)

// queue holds one origin's entries, in the order in which they came. Those whose
// keys share a hash are linked, newest first.
type queue struct {
	origin  stamp.Region
	tape    tape
	buffers *Buffers
	// head is the offset of the oldest entry.
	head int64
	// entries counts those that have not been taken out.
	entries int
	// index gives the offset at which each hash's list begins.
	index index
	// recalled gives, for a hash, the offset up to which its entries have been
	// taken out of turn.
	recalled map[uint64]int64
	// picked has the offsets of those that were taken out of turn while others of their hash stayed.
	picked map[int64]bool
	// lows rise in both fields, and the first applies at head.
	lows []low
	// headDue is what the horizon must cover for the oldest entry, once that has been read.
	headDue stamp.Vector
	// records are the stretches, from head on, of entries that were made from settled
	// records, which any region may have written.
	records []stretch
}

// low says that no entry from offset on shows before a time of the queue's origin.
type low struct {
	offset int64
	shows  stamp.Time
}

// lowSpacing is how many bytes of entries share a low while their times rise.
const lowSpacing = 64 << 10

// header comes before each entry, so that a search need decode few of them.
type header struct {
	// size is that of the encoded entry.
	size int64
	// older is the offset of the next entry in the list, or noEntry.
	older int64
	// shows is the least time of its origin that a view needs to show the entry.
	shows stamp.Time
	// peak is at least the rank of this entry, and of all the older in its list.
	peak stamp.Version
}

const (
	headerBytes = 40
	noEntry     = -1
	// A lookup reads ahead for a small entry, and a pass in order for those that follow.
	lookupAhead, passAhead = 512, scratch.PageBytes
)

func (h *header) put(buf []byte) {
	for i, word := range [...]uint64{uint64(h.size), uint64(h.older), uint64(h.shows), uint64(h.peak.Time), h.peak.Rand} {
		binary.LittleEndian.PutUint64(buf[8*i:], word)
	}
}

func (q *queue) header(at int64, ahead int) header {
	buf := q.tape.read(&q.buffers.read, at, headerBytes, ahead)
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(buf[8*i:]) }
	return header{
		size: int64(word(0)), older: int64(word(1)), shows: stamp.Time(word(2)),
		peak: stamp.Version{Time: stamp.Time(word(3)), Rand: word(4)},
	}
}

// entry decodes the entry whose header is h, at offset at.
func (q *queue) entry(at int64, h *header) *mvcc.Entry {
	e, err := wire.ReadEntry(q.tape.read(&q.buffers.read, at+headerBytes, int(h.size), 0))
	if err != nil {
		panic(fmt.Errorf("the scratch file is damaged; mend the disk and start the node again: %w", err))
	}
	return e
}

func (q *queue) empty() bool { return q.head == q.tape.end() }

func (q *queue) push(e *mvcc.Entry) {
	h := header{older: noEntry, shows: max(e.From, e.Deps[e.Origin]), peak: e.Rank()}
	for at, older := range q.list(e.Hash) {
		h.older = at
		if h.peak.Less(older.peak) {
			h.peak = older.peak
		}
		break
	}
	buf := mvcc.AppendRaw(append(q.buffers.write[:0], make([]byte, headerBytes)...), e)
	h.size = int64(len(buf) - headerBytes)
	h.put(buf)
	q.buffers.write = buf
	at := q.tape.end()
	q.index.recent[e.Hash] = at
	q.entries++
	q.noteLow(low{at, h.shows})
	q.tape.append(buf)
	if e.Coordinator == 0 {
		q.noteRecord(at)
	}
}

// shedStep is how many entries shed looks at: a few milliseconds of work.
const shedStep = 512

// shed moves the oldest offsets that are in memory to disk.
func (q *queue) shed() {
	var places []place
	at := max(q.index.shedTo, q.head)
	for i := 0; i < shedStep && at < q.tape.end(); i++ {
		h := q.header(at, passAhead)
		hash := q.entry(at, &h).Hash
		if newest, ok := q.index.recent[hash]; ok && newest == at {
			places = append(places, place{hash, at})
		}
		at += headerBytes + h.size
	}
	q.index.moveToDisk(q.tape.space, places, at)
}

// trim gives back the disk before head.
func (q *queue) trim() {
	q.tape.trim(q.head)
	q.index.trim(q.head)
}

// noteRecord adds the last entry, at offset at, to records.
func (q *queue) noteRecord(at int64) {
	if n := len(q.records); n > 0 && q.records[n-1].to == at {
		q.records[n-1].to = q.tape.end()
	} else {
		q.records = append(q.records, stretch{q, at, q.tape.end()})
	}
}

func (q *queue) noteLow(l low) {
	n := len(q.lows)
	if n > 0 && q.lows[n-1].shows <= l.shows && l.offset-q.lows[n-1].offset < lowSpacing {
		return
	}
	for ; n > 0 && q.lows[n-1].shows > l.shows; n-- {
		l.offset = q.lows[n-1].offset
	}
	q.lows = append(q.lows[:n], l)
}

// low returns a time of the origin before which no entry shows.
func (q *queue) low() stamp.Time {
	if q == nil || q.empty() {
		return stamp.Never + 1
	}
	return q.lows[0].shows
}

// list yields the offsets and headers of a hash's entries, newest first.
func (q *queue) list(hash uint64) func(yield func(int64, *header) bool) {
	return func(yield func(int64, *header) bool) {
		if q == nil {
			return
		}
		from := q.head
		if through, ok := q.recalled[hash]; ok {
			from = through + 1
		}
		for at := q.index.newest(hash); at >= from; {
			h := q.header(at, lookupAhead)
			if !q.picked[at] && !yield(at, &h) {
				return
			}
			at = h.older
		}
	}
}

// has reports whether a hash has any entry.
func (q *queue) has(hash uint64) bool {
	for range q.list(hash) {
		return true
	}
	return false
}

// recall takes out the entries of a hash that view admits and whose ranks are from a
// version on. It appends them to entries, oldest first.
func (q *queue) recall(entries []*mvcc.Entry, hash uint64, view *stamp.Vector, from stamp.Version) []*mvcc.Entry {
	var offsets []int64
	all := true
	for at, h := range q.list(hash) {
		if h.peak.Less(from) {
			all = false
			break
		}
		if h.shows > view[q.origin] {
			all = false
		} else if e := q.entry(at, h); view.Covers(&e.Deps) && !e.Rank().Less(from) {
			entries, offsets = append(entries, e), append(offsets, at)
		} else {
			all = false
		}
	}
	if len(offsets) == 0 {
		return entries
	}
	slices.Reverse(entries[len(entries)-len(offsets):])
	q.entries, q.headDue = q.entries-len(offsets), stamp.Vector{}
	if all {
		q.recalled[hash] = offsets[0]
		delete(q.index.recent, hash)
		return entries
	}
	for _, at := range offsets {
		q.picked[at] = true
	}
	return entries
}

// appendKeys appends the keys of a hash's entries, leaving out most repeats.
func (q *queue) appendKeys(keys [][]byte, hash uint64) [][]byte {
	for at, h := range q.list(hash) {
		key := q.entry(at, h).Key
		if len(keys) == 0 || !bytes.Equal(key, keys[len(keys)-1]) {
			keys = append(keys, bytes.Clone(key))
		}
	}
	return keys
}

// pop takes the oldest entry, if horizon covers it.
func (q *queue) pop(horizon *stamp.Vector) *mvcc.Entry {
	for q != nil && !q.empty() && horizon.Covers(&q.headDue) {
		at := q.head
		h := q.header(at, passAhead)
		e := q.entry(at, &h)
		through, recalled := q.recalled[e.Hash]
		taken := q.picked[at] || recalled && at <= through
		q.headDue = Due(e)
		if !taken && !horizon.Covers(&q.headDue) {
			break
		}
		delete(q.picked, at)
		if at == through {
			delete(q.recalled, e.Hash)
		}
		if q.index.recent[e.Hash] == at {
			delete(q.index.recent, e.Hash)
		}
		q.advance(&h)
		if !taken {
			q.entries--
			return e
		}
	}
	return nil
}

// advance moves head past the entry whose header is h.
func (q *queue) advance(h *header) {
	q.head += headerBytes + h.size
	q.headDue = stamp.Vector{}
	for len(q.lows) > 1 && q.lows[1].offset <= q.head {
		q.lows = q.lows[1:]
	}
	if len(q.records) > 0 && q.records[0].from < q.head {
		q.records[0].from = q.head
		if q.records[0].to == q.head {
			q.records = q.records[1:]
		}
	}
	if q.empty() {
		q.lows, q.records = nil, nil
	}
}
