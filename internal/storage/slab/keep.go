package slab

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
)

// Kept is all that an Arena knows beside the contents of its memory. With it, another process can go on there.
type Kept struct {
	// Spaces has the size of each, or zero. Owners is how many IDs there have been.
	Spaces, FreeSpaces []int
	Owners             int
	FreeOwners         []int
	Classes            []keptClass

	PoolSpaces            []int
	Carved, PiecesInUse   int
	Fresh, Idle, Returned []Ref

	Live, Holes, Slack, Resident int64
}

type keptClass struct {
	Size, Unlinked, InUse int
	FirstHole             Ref
	Queued                bool
	Chunks                []keptChunk
}

type keptChunk struct {
	Start                      Ref
	Pooled                     bool
	Bytes, Page, Top, Resident int
}

var errBlockApart = errors.New("a block is too large to lie in the shared memory")

// Keep ends the use of an Arena that is shared or on the heap. Its owners must have taken back what they charged.
func (a *Arena) Keep() (Kept, error) {
	a.collect(math.MaxInt, math.MaxInt)
	p := &a.pool
	p.touching.Wait()
	k := Kept{
		FreeSpaces: a.spaces.free, Owners: len(a.owners.items), FreeOwners: a.owners.free,
		PoolSpaces: p.spaces, Carved: p.carved, PiecesInUse: p.inUse, Fresh: p.fresh, Idle: p.idle, Returned: p.returned,
		Live: a.live, Holes: a.holes, Slack: a.slack, Resident: a.resident,
	}
	for _, mem := range a.spaces.items {
		if !a.onHeap && !a.inFile(len(mem)) {
			return Kept{}, errBlockApart
		}
		k.Spaces = append(k.Spaces, len(mem))
	}
	for _, c := range a.classes {
		if c == nil {
			continue
		}
		chunks := make([]keptChunk, len(c.chunks))
		for i, ch := range c.chunks {
			chunks[i] = keptChunk{ch.start, ch.pooled, len(ch.mem), ch.page, ch.top, ch.resident}
		}
		k.Classes = append(k.Classes, keptClass{c.size, c.unlinked, c.inUse, c.firstHole, c.queued, chunks})
	}
	return k, nil
}

// Heir is what Inherit returns, for an Arena on the heap.
func (a *Arena) Heir() *Arena {
	return &Arena{onHeap: true, spaces: registry[[]byte]{items: a.spaces.items}}
}

// Resume has an Arena from Inherit or Heir go on from what Keep returned. Every owner of a
// block must Rejoin before any block may move.
func (a *Arena) Resume(k *Kept) {
	if !a.onHeap {
		a.findSpaces(k)
	}
	a.spaces.free = slices.Clone(k.FreeSpaces)
	if k.Owners > 0 {
		a.owners = registry[Owner]{make([]Owner, k.Owners), slices.Clone(k.FreeOwners)}
	}
	a.pool = pool{spaces: k.PoolSpaces, carved: k.Carved, inUse: k.PiecesInUse, fresh: k.Fresh, idle: k.Idle, returned: k.Returned}
	a.live, a.holes, a.slack, a.resident = k.Live, k.Holes, k.Slack, k.Resident
	for _, kept := range k.Classes {
		c := a.class(kept.Size)
		c.firstHole, c.unlinked, c.inUse, c.chunks = kept.FirstHole, kept.Unlinked, kept.InUse, make([]chunk, len(kept.Chunks))
		for i, ch := range kept.Chunks {
			c.chunks[i] = chunk{a.Block(ch.Start)[:ch.Bytes], ch.Start, ch.Pooled, ch.Page, ch.Top, ch.Resident}
		}
		if kept.Queued {
			a.enqueue(c)
		}
	}
}

// findSpaces also repeats the advice on their pages, which belonged to the last mapping.
func (a *Arena) findSpaces(k *Kept) {
	for id, size := range k.Spaces {
		var mem []byte
		if size > 0 {
			mem = a.shared[id*chunkBytes:][:size:size]
		}
		a.spaces.items = append(a.spaces.items, mem)
	}
	forbidHugePages(a.shared[:len(k.Spaces)*chunkBytes])
	broken := map[int]bool{}
	for _, piece := range k.Returned {
		broken[int(piece>>offsetBits)] = true
	}
	for _, id := range k.PoolSpaces {
		if !broken[id] {
			sysio.PreferHugePages(a.spaces.items[id])
		}
	}
}

// Rejoin is Register for an Owner that had blocks before Resume.
func (a *Arena) Rejoin(id OwnerID, o Owner) { a.owners.items[id] = o }

// Loosen returns a function that drops a shared Arena's page tables, and none of its contents. That takes
// time in proportion to its size, which Detach is then spared. The Arena may be in use meanwhile, but Close waits for it.
func (a *Arena) Loosen() func() {
	mem := a.shared[:len(a.spaces.items)*chunkBytes]
	a.loosening.Add(1)
	return func() {
		defer a.loosening.Done()
		for part := range slices.Chunk(mem, chunkBytes) {
			_ = unix.Madvise(part, unix.MADV_DONTNEED) // locked memory stays mapped
		}
	}
}

// Dump writes all the memory of an Arena on the heap, and the sizes by which any Arena is laid out.
func (a *Arena) Dump(w io.Writer) {
	fmt.Fprint(w, chunkBytes, pieceBytes, hugeBytes, MaxBlockBytes)
	for _, mem := range a.spaces.items {
		fmt.Fprintf(w, "%s", mem)
	}
}
