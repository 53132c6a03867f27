package slab

import (
	"encoding/binary"
	"math"
	"testing"
)

func TestClasses(t *testing.T) {
	lastNumber, lastRounded := classOf(0)
	for size := 1; size <= MaxBlockBytes; size++ {
		number, rounded := classOf(size)
		if rounded < size || rounded > max(minBlockBytes, size+3, size+size>>stepBits) || rounded%(1<<alignBits) != 0 {
			t.Fatalf("%d rounds to %d", size, rounded)
		}
		if size%8 == 0 && rounded%8 != 0 {
			t.Fatalf("%d rounds to %d, which is not aligned", size, rounded)
		}
		if (number == lastNumber) != (rounded == lastRounded) || number < lastNumber {
			t.Fatalf("class %d of %d bytes follows class %d of %d", number, rounded, lastNumber, lastRounded)
		}
		lastNumber, lastRounded = number, rounded
	}
	const poorlyUsed = sparePieces*pieceBytes/chunkBytes + poolFromBytes/ownBytes
	if fewest := int64(maxChunks-1-lastNumber-poorlyUsed) * (chunkBytes - MaxBlockBytes); fewest < MaxBytes {
		t.Fatalf("addresses may run out at %d bytes", fewest)
	}
}

// Freeing every other block leaves no page empty, so only moves can help.
func TestCompactPacksAcrossChunksWithinItsBudget(t *testing.T) {
	const size, blocks, budget = 1024, 40_000, 64 << 10
	for _, a := range []*Arena{New(), NewOnHeap()} {
		number := func(r Ref) uint64 { return binary.LittleEndian.Uint64(a.Block(r)[size-8:]) }
		refs, moves := make([]Ref, blocks), 0
		owner := a.Register(func(from, to Ref) {
			if refs[number(to)] != from {
				t.Fatalf("block %d was not at %x", number(to), from)
			}
			refs[number(to)] = to
			moves++
		})
		for i := range refs {
			refs[i] = a.Alloc(owner, size)
			binary.LittleEndian.PutUint64(a.Block(refs[i])[size-8:], uint64(i))
		}
		for i := 1; i < blocks; i += 2 {
			a.Free(refs[i], size)
		}
		for ; !a.Packed(); moves = 0 {
			if a.Compact(budget); moves*size > budget {
				t.Fatalf("one step moved %d blocks", moves)
			}
		}
		if a.Bytes() != size*blocks/2 {
			t.Fatalf("%d bytes are resident", a.Bytes())
		}
		for i := 0; i < blocks; i += 2 {
			if got := number(refs[i]); got != uint64(i) {
				t.Fatalf("block %d holds %d", i, got)
			}
			a.Free(refs[i], size)
		}
		if a.Compact(math.MaxInt); a.Bytes() != 0 || len(a.spaces.free) != len(a.spaces.items)-1 {
			t.Fatalf("%d bytes are resident, and %d chunks are free", a.Bytes(), len(a.spaces.free))
		}
	}
}
