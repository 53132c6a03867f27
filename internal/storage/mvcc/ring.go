package mvcc

import (
	"unsafe"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/seqlock"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// ring holds a shared store's unsettled entries in one block, in the order in which they came.
//
// Entries leave in nearly that order, so none is ever unlinked or freed: it is marked gone, and the tail
// passes it later. A position counts the bytes that were ever added, so a link below the tail is the end
// of its list, and a reader that finds its item still above the tail has read it whole.
type ring struct {
	ringMemory
	root  *ringRoot
	arena *slab.Arena
	owner slab.OwnerID
	// head is the position of the next item, and the room has been fetched up to expected.
	head, expected uint64
	// live is at or past the tail, and every item before it is gone.
	live uint64
}

type ringRoot struct {
	// changes guards place, and the meaning of positions.
	changes seqlock.Counter
	// place has the block's address, below the size of its items. It is zero if there is none.
	place uint64
	tail  uint64
}

// ringMemory is a ring's block, after a word for its owner.
type ringMemory struct {
	// newest has, for each bucket of hashes, the position of its last item.
	newest []uint64
	items  []byte
}

// item is an entry without pointers. Its key, history and value follow it. Only gone ever changes.
type item struct {
	gone, bytes uint64
	hash, older uint64
	// peak is at least the rank of this item and of all the older in its bucket.
	peak, version       stamp.Version
	from, safe, expires stamp.Time
	deps                stamp.Vector
	seq                 uint64

	valueBytes             uint32
	keyBytes, historyBytes uint16
	origin                 stamp.Region
	coordinator, flags     uint8
	valueType              table.Type
	packed, homebound      bool
}

const itemHeaderBytes = int(unsafe.Sizeof(item{}))

func itemBytesOf(e *Entry) int {
	bytes := itemHeaderBytes + len(e.Key) + len(e.History)
	if len(e.Value) <= maxListedValueBytes {
		bytes += len(e.Value)
	}
	return (bytes + 7) &^ 7
}

func ringBlockBytes(size int) int { return 8 + 8*(size/ringBytesPerBucket) + size }

func ringIn(block []byte, size int) ringMemory {
	return ringMemory{slab.Words[uint64](block, 8, size/ringBytesPerBucket), block[ringBlockBytes(size)-size:][:size]}
}

func splitPlace(place uint64) (_ slab.Ref, size int) {
	return slab.Ref(place % (1 << slab.RefBits)), int(place >> slab.RefBits)
}

func (m *ringMemory) size() int { return len(m.items) }

func (m *ringMemory) bucket(hash uint64) *uint64 { return &m.newest[hash>>16&uint64(len(m.newest)-1)] }

// from returns the memory from a position to the end of the block.
func (m *ringMemory) from(position uint64) []byte { return m.items[position&uint64(m.size()-1):] }

func (m *ringMemory) item(position uint64) *item {
	return (*item)(unsafe.Pointer(unsafe.SliceData(m.from(position)[:itemHeaderBytes])))
}

// rebuild replaces the ring with an empty one, or with none if size is zero. Readers see it once fill has returned.
func (r *ring) rebuild(size int, fill func()) {
	r.root.changes.Begin()
	if at, oldSize := splitPlace(r.root.place); at != 0 {
		r.arena.Free(at, ringBlockBytes(oldSize))
		r.arena.Unregister(r.owner)
	}
	// An empty bucket's zero lies below the tail.
	r.ringMemory, r.root.place, r.root.tail, r.head = ringMemory{}, 0, uint64(size), uint64(size)
	if r.expected, r.live = 0, r.head; size > 0 {
		r.owner = r.arena.Register(func(_, to slab.Ref) { r.moveTo(to, size) })
		r.moveTo(r.arena.Alloc(r.owner, ringBlockBytes(size)), size)
		clear(r.newest)
	}
	fill()
	r.root.changes.End()
}

func (r *ring) moveTo(at slab.Ref, size int) {
	r.ringMemory = ringIn(r.arena.Block(at), size)
	seqlock.Store(&r.root.place, uint64(size)<<slab.RefBits|uint64(at))
	r.root.changes.Bump()
}

// add reports false if there is no room.
func (r *ring) add(e *Entry) bool {
	e.setListedAt(notListed)
	bytes := itemBytesOf(e)
	if bytes > r.size() {
		return false
	}
	if left := len(r.from(r.head)); left < bytes { // an item does not wrap round
		if !r.makeRoom(left) {
			return false
		}
		*r.item(r.head) = item{gone: 1, bytes: uint64(left)}
		r.head += uint64(left)
	}
	if left := len(r.from(r.head)); left < bytes+itemHeaderBytes {
		bytes = left
	}
	if !r.makeRoom(bytes) {
		return false
	}
	r.write(e, bytes)
	e.setListedAt(r.size() - len(r.from(r.head)))
	seqlock.Store(r.bucket(e.Hash), r.head)
	r.head += uint64(bytes)
	return true
}

// makeRoom moves the tail until so many bytes are free at the head, if it can.
func (r *ring) makeRoom(bytes int) bool {
	needed := r.head + uint64(bytes) - uint64(r.size())
	if r.root.tail < needed { // readers share its cache line, so it moves seldom
		r.passGone()
		seqlock.Store(&r.root.tail, r.live)
	}
	return r.root.tail >= needed
}

// passGone costs least just after entries were removed, while their items are in the processor's cache.
func (r *ring) passGone() {
	for r.live < r.head && r.item(r.live).gone != 0 {
		r.live += r.item(r.live).bytes
	}
}

func (r *ring) write(e *Entry, bytes int) {
	it := r.item(r.head)
	*it = item{
		bytes: uint64(bytes), hash: e.Hash, older: *r.bucket(e.Hash), peak: e.Rank(), version: e.Version,
		from: e.From, safe: e.Safe, expires: e.Expires, deps: e.Deps, seq: e.Seq,
		valueBytes: uint32(len(e.Value)), keyBytes: uint16(len(e.Key)), historyBytes: uint16(len(e.History)),
		origin: e.Origin, coordinator: e.Coordinator, flags: e.Flags, valueType: e.Type, packed: e.Packed, homebound: e.Homebound,
	}
	if it.older < r.live {
		it.older = 0
	} else if it.peak.Less(r.item(it.older).peak) {
		it.peak = r.item(it.older).peak
	}
	data := append(append(r.from(r.head)[:itemHeaderBytes], e.Key...), e.History...)
	if len(e.Value) <= maxListedValueBytes {
		copy(r.from(r.head)[len(data):], e.Value)
	}
}

// entry returns the item's, given a copy of its key and history. It has no value.
func (it *item) entry(data []byte) Entry {
	return Entry{
		From: it.from, Safe: it.safe, Deps: it.deps, Key: data[:it.keyBytes], Hash: it.hash, Seq: it.seq,
		Origin: it.origin, Coordinator: it.coordinator, Homebound: it.homebound,
		Record: Record{Version: it.version, Expires: it.expires, Flags: it.flags, Packed: it.packed, Type: it.valueType, History: data[it.keyBytes:]},
	}
}

// remove reports false if the ring did not have e.
func (r *ring) remove(e *Entry) bool {
	at := e.listedAt()
	if at != notListed {
		seqlock.Store(&r.item(uint64(at)).gone, 1)
	}
	return at != notListed
}
