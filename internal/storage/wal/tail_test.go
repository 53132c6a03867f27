package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
)

func TestSmallAppendsWriteToNoSegment(t *testing.T) {
	r := newRig(t)
	before := r.read(r.journal)[segmentName(1)]
	r.add(100)
	if !bytes.Equal(before, r.read(r.journal)[segmentName(1)]) {
		t.Error("the segment has changed")
	}
	r.expect(whole, 100)

	// Open has moved them, so the tail is needed no more.
	r.kill()
	r.must(os.Remove(r.path(tailName)))
	r.expect(whole, 100)
}

func TestDeathAtEveryByteOfADrain(t *testing.T) {
	for written := 0; ; written++ {
		r := newRig(t)
		r.add(2)
		r.drain()
		r.add(3)
		frames := bytes.Clone(r.tail.mapped[:r.tail.used])
		r.kill()
		r.edit(segmentName(1), func(b []byte) []byte { return append(b, frames[:written]...) })
		if got := r.reopen(); !got.Whole || got.Damaged || len(r.batches) != 5 {
			t.Fatalf("after %d bytes: %+v with %d batches", written, got, len(r.batches))
		}
		r.add(1)
		if r.expect(whole, 6); written == len(frames) {
			return
		}
	}
}

func TestDeathWithTheNextSegmentBegun(t *testing.T) {
	r := newRig(t)
	r.add(3)
	r.kill()
	r.must(os.WriteFile(r.path(segmentName(2)), nil, fileMode))
	r.expect(Recovery{Whole: true, Problem: "no readable header"}, 3)
	r.expect(whole, 3)
}

func TestAJournalWithoutItsTailIsNotWhole(t *testing.T) {
	r := newRig(t)
	r.add(2)
	r.must(r.Sync())
	r.add(1)
	r.kill()
	r.must(os.Remove(r.path(tailName)))
	r.expect(Recovery{Problem: "ends earlier"}, 2)
}

// The disk may have each of the tail's pages from another time.
func TestLossOfPowerMixesTheTailsPages(t *testing.T) {
	const pageBytes = 4096
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		r := newRig(t)
		disk, synced := make([]byte, tailBytes), 0
		for range 400 {
			r.addBatch(strings.Repeat("x", random.IntN(2000)))
			page := random.IntN(r.tail.used/pageBytes+1) * pageBytes
			if copy(disk[page:], r.tail.mapped[page:min(page+pageBytes, tailBytes)]); random.IntN(200) == 0 {
				r.must(r.Sync())
				synced = len(r.batches)
			}
		}
		r.reboot()
		r.edit(tailName, func([]byte) []byte { return disk })
		if got := r.reopen(); got.Whole || got.Damaged || len(r.batches) < synced {
			t.Fatalf("%+v with %d batches, of %d synced", got, len(r.batches), synced)
		}
	}
}

func TestATailBehindDamageIsKeptAside(t *testing.T) {
	r := newRig(t)
	r.add(2)
	r.must(r.Sync())
	r.add(1)
	r.kill()
	content := r.read(r.journal)[tailName]
	r.edit(segmentName(1), func(b []byte) []byte { b[len(b)-sumBytes-1]++; return b })
	if r.expect(Recovery{Damaged: true, Problem: "is kept in"}, 1); !r.keptAside(tailName, content, 0) {
		t.Error("the tail was not kept")
	}
}

func TestATailThatCannotBeWrittenStopsTheJournal(t *testing.T) {
	r := newRig(t)
	r.must(os.Truncate(r.path(tailName), 0)) // so that a store faults
	if err := r.Append([]byte("hold a fare")); !errors.Is(err, ErrFailed) || !errors.Is(err, errFault) {
		t.Fatal(err)
	}
}

func TestAnEarlyDrainWaitsForHalfATail(t *testing.T) {
	r := newRig(t)
	r.add(1)
	if r.must(r.DrainEarly()); r.tail.used == 0 {
		t.Error("one small batch was written out")
	}
	r.addBatch(strings.Repeat("x", earlyBytes))
	if r.must(r.DrainEarly()); r.tail.used != 0 {
		t.Errorf("%d bytes are left in the tail", r.tail.used)
	}
	r.add(1)
	r.kill()
	r.expect(whole, 3)
}
