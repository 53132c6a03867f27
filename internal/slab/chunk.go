package slab

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// Above this block size, a miss in the TLB is small beside reading the
	// block, and the unused end of a chunk is too large to keep resident.
	maxHugeBlockBytes = 32 << 10
)

// chunk is a run of address space that belongs to one class.
type chunk struct {
	mem      []byte
	mapping  []byte // contains mem; nil on the Go heap
	page     int    // the unit in which mem becomes resident; a power of two
	top      int    // bytes under the class's stack
	resident int    // bytes touched and not yet returned, in whole pages
}

func (ch *chunk) fits(size int) bool { return ch.top+size <= len(ch.mem) }

// needed returns how much must stay resident.
func (ch *chunk) needed() int { return (ch.top + ch.page - 1) &^ (ch.page - 1) }

// spare returns how much could be returned to the system.
func (ch *chunk) spare() int { return ch.resident - ch.needed() }

// resize moves a chunk's two marks and keeps the Arena's totals in step.
func (a *Arena) resize(ch *chunk, top, resident int) {
	a.slack -= int64(ch.spare())
	a.resident -= int64(ch.resident)
	ch.top = top
	ch.resident = max(resident, ch.needed())
	a.slack += int64(ch.spare())
	a.resident += int64(ch.resident)
}

// newChunk makes the next chunk for c. Only a class that has filled a chunk
// gets huge pages, so that a partly used one is a small share of the class.
func (a *Arena) newChunk(c *class) chunk {
	if a.onHeap {
		blocks := min(2<<min(len(c.chunks), offsetBits), chunkBytes/c.size)
		return chunk{mem: make([]byte, blocks*c.size), page: 1}
	}
	mapping, err := unix.Mmap(-1, 0, chunkBytes+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(fmt.Errorf("slab: out of memory with %d bytes resident: %w", a.resident, err))
	}
	toAlign := -uintptr(unsafe.Pointer(&mapping[0])) % hugePageBytes
	ch := chunk{mem: mapping[toAlign:][:chunkBytes], mapping: mapping, page: os.Getpagesize()}
	huge := len(c.chunks) > 0 && c.size <= maxHugeBlockBytes
	if huge {
		ch.page = hugePageBytes
	}
	adviseHuge(mapping, huge)
	return ch
}

// release returns the pages of mem[from:to] to the system.
func (ch *chunk) release(from, to int) {
	if ch.mapping != nil {
		// It fails only on locked memory, where the pages are meant to stay.
		_ = unix.Madvise(ch.mem[from:to], releaseAdvice)
	}
}

func (ch *chunk) unmap() {
	if ch.mapping != nil {
		// The chunk is forgotten either way; a failure costs address space.
		_ = unix.Munmap(ch.mapping)
	}
}
