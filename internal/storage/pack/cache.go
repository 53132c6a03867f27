package pack

import (
	"bytes"
	"slices"
	"sync/atomic"
)

// cache spares hot values their expansion. It is looked up by the packed bytes themselves,
// so nothing in it can be out of date. It is small, since a copy that has left the
// processor's caches takes about as long to read as to make.
type cache struct {
	slots [1024]slot
	// room is how many more bytes it may hold.
	room atomic.Int64
}

const cacheBytes = 4 << 20

// slot takes a value that misses it twice running. A hit in between ends the run, so the
// value that is read most keeps the slot, and one that is seldom read costs no copy.
type slot struct {
	held atomic.Pointer[cached]
	// missed is the hash of the last value to miss, or zero after a hit.
	missed atomic.Uint64
}

type cached struct {
	hash          uint64
	packed, value []byte
}

func (c *cache) slot(hash uint64) *slot { return &c.slots[hash%uint64(len(c.slots))] }

func (c *cache) find(hash uint64, packed []byte) []byte {
	s := c.slot(hash)
	e := s.held.Load()
	if e == nil || e.hash != hash || !bytes.Equal(e.packed, packed) {
		return nil
	}
	if s.missed.Load() != 0 { // a store on every read would pass the line between processors
		s.missed.Store(0)
	}
	return e.value
}

func (c *cache) offer(hash uint64, packed, value []byte) {
	s := c.slot(hash)
	if s.missed.Swap(hash) != hash {
		return
	}
	if old := s.held.Swap(nil); old != nil {
		c.room.Add(int64(len(old.packed) + len(old.value)))
	}
	// One value may overdraw the room, or a large one would never find enough.
	if c.room.Load() <= 0 {
		return
	}
	both := slices.Concat(packed, value)
	if s.held.CompareAndSwap(nil, &cached{hash, both[:len(packed)], both[len(packed):len(both):len(both)]}) {
		c.room.Add(-int64(len(both)))
	}
}
