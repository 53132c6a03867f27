package slab

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// chunk is a run of address space that belongs to one class.
type chunk struct {
	mem      []byte
	mapped   bool // mem is not on the Go heap
	page     int  // the unit in which mem becomes resident; a power of two
	top      int  // bytes under the class's stack
	resident int  // bytes touched and not yet returned, in whole pages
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

// newChunk makes the next chunk for c.
func (a *Arena) newChunk(c *class) chunk {
	if a.onHeap {
		blocks := min(2<<min(len(c.chunks), offsetBits), chunkBytes/c.size)
		return chunk{mem: make([]byte, blocks*c.size), page: 1}
	}
	mem, err := unix.Mmap(-1, 0, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(fmt.Errorf("slab: out of memory with %d bytes resident: %w", a.resident, err))
	}
	forbidHugePages(mem)
	return chunk{mem: mem, mapped: true, page: os.Getpagesize()}
}

// release returns the pages of mem[from:to] to the system.
func (ch *chunk) release(from, to int) {
	if ch.mapped {
		// It fails only on locked memory, where the pages are meant to stay.
		_ = unix.Madvise(ch.mem[from:to], releaseAdvice)
	}
}

func (ch *chunk) unmap() {
	if ch.mapped {
		// The chunk is forgotten either way; a failure costs address space.
		_ = unix.Munmap(ch.mem)
	}
}
