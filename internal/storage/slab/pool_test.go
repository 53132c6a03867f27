package slab

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
)

// Pieces pass between classes, and back from the system, without mixing up blocks.
func TestPiecesChangeHands(t *testing.T) {
	const blocks = 80_000
	a, rng := New(), rand.New(rand.NewPCG(1, 1))
	defer a.Close()
	refs, sizes, numbers := make([]Ref, blocks), make([]int, blocks), map[Ref]int{}
	owner := a.Register(func(from, to Ref) {
		numbers[to], refs[numbers[from]] = numbers[from], to
		delete(numbers, from)
	})
	content := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, sizes[i]-2) }
	free := func(i int) {
		if sizes[i] == 0 {
			return
		}
		if !bytes.Equal(a.Block(refs[i])[2:sizes[i]], content(i)) {
			t.Fatalf("block %d has changed", i)
		}
		delete(numbers, refs[i])
		a.Free(refs[i], sizes[i])
	}
	for _, least := range []int{900, 500, 1900} {
		for _, i := range rng.Perm(blocks) {
			free(i)
			sizes[i] = least + rng.IntN(400)
			refs[i] = a.Alloc(owner, sizes[i])
			numbers[refs[i]] = i
			copy(a.Block(refs[i])[2:], content(i))
			a.Tidy()
		}
		if a.pool.inUse == 0 || a.Bytes() < a.live || a.Bytes() > a.live+a.live/10 {
			t.Fatalf("%d bytes are resident for %d, with %d pieces", a.Bytes(), a.live, a.pool.inUse)
		}
	}
	for i := range blocks {
		free(i)
	}
	if a.Compact(math.MaxInt); a.Bytes() != 0 || !a.Packed() {
		t.Fatalf("%d bytes are resident", a.Bytes())
	}
}

func TestGroomWaitsForCalm(t *testing.T) {
	const size = 1024
	a := New()
	defer a.Close()
	owner := a.Register(func(_, _ Ref) {})
	for range 100 {
		a.Free(a.Alloc(owner, size), size)
		if a.Groom(math.MaxInt); a.Bytes() == 0 {
			t.Fatal("a page in steady use was returned")
		}
	}
	for range 100 {
		a.Groom(math.MaxInt)
	}
	if a.Bytes() != 0 {
		t.Fatalf("%d bytes are resident", a.Bytes())
	}
}

// The count of pieces stands for 100 GiB of them, which no test can afford.
func TestALargeArenaStillTakesHugePages(t *testing.T) {
	const size, taken = 1024, 100 << 30 / pieceBytes
	a := New()
	defer a.Close()
	owner := a.Register(func(_, _ Ref) {})
	for a.pool.inUse == 0 {
		a.Alloc(owner, size)
	}
	for _, inUse := range []int{sparePieces, taken} {
		a.pool.inUse = inUse
		if ch := a.newChunk(a.class(size)); !ch.pooled {
			t.Errorf("after %d pieces, a chunk is on small pages", inUse)
		}
	}
	a.pool.returned = make([]Ref, taken)
	if got := a.Capacity(); got != MaxBytes-(taken-sparePieces)*pieceBytes {
		t.Errorf("with 100 GiB of addresses unused, it holds %d", got)
	}
}

func TestHolesTakeWhatIsLentAndGiveItBack(t *testing.T) {
	const size, blocks = 1024, 64 << 10
	a := New()
	defer a.Close()
	owner, refs := a.Register(func(_, _ Ref) {}), make([]Ref, blocks)
	for i := range refs {
		refs[i] = a.Alloc(owner, size)
	}
	for _, r := range refs[:blocks/4] {
		a.Free(r, size)
	}
	for _, lent := range []int64{1 << 40, 1 << 20, 0} {
		a.Lend(lent)
		for range 100 {
			a.calm = 0
			a.Groom(1 << 20)
		}
		want := a.live/wasteShare + wasteFloorBytes + min(lent, a.live/lentShare)
		if waste := a.holes + a.slack; waste > want || waste < want-2<<20 {
			t.Errorf("with %d bytes lent, %d are wasted; want nearly %d", lent, waste, want)
		}
	}
}

func TestPagesThatWereAskedForInVainGoBack(t *testing.T) {
	const size = 1024
	a := New()
	defer a.Close()
	owner := a.Register(func(_, _ Ref) {})
	var refs []Ref
	for range 12 {
		for range 10_000 {
			a.Fill()
			refs = append(refs, a.Alloc(owner, size))
			a.Block(refs[len(refs)-1])[size-1] = 1
		}
		if ahead := a.Bytes() - a.live; a.pool.inUse > 0 && ahead < a.live/fillingShare-pieceBytes {
			t.Fatalf("%d bytes are ready, with %d in use", ahead, a.live)
		}
		if a.Filled(); a.Bytes()-a.live > 2*hugeBytes {
			t.Fatalf("%d bytes are resident for %d", a.Bytes(), a.live)
		}
	}
	for _, r := range refs {
		if a.Block(r)[size-1] != 1 {
			t.Fatalf("block %x has lost its page", r)
		}
		a.Free(r, size)
	}
	if a.Compact(math.MaxInt); a.Bytes() != 0 {
		t.Fatalf("%d bytes are resident", a.Bytes())
	}
}
