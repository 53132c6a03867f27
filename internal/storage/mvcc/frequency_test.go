package mvcc

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestTheSketchGrowsInSmallStepsAndKeepsItsCounts(t *testing.T) {
	const keys = 1 << 20
	var f frequency
	f.fit(0, 0)
	r, counts := rand.New(rand.NewPCG(1, 1)), map[uint64]uint64{}
	for before := int64(0); before < f.bytes(); {
		hash := r.Uint64()
		for range 1 + r.IntN(5) { // too few for any count to be halved
			f.touch(hash)
		}
		before, counts[hash] = f.bytes(), f.estimate(hash)
		if f.fit(keys, math.MaxInt64); f.bytes()-before > 1<<20 {
			t.Fatalf("one step added %d bytes", f.bytes()-before)
		}
		for hash, count := range counts {
			if got := f.estimate(hash); got != count {
				t.Fatalf("at %d bytes, a count went from %d to %d", f.bytes(), count, got)
			}
		}
	}
	if want := int64(keys / keysPerLine * lineWords * 8); f.bytes() != want {
		t.Errorf("it ends with %d bytes; want %d", f.bytes(), want)
	}
}

func BenchmarkGrowingTheSketch(b *testing.B) {
	var longest time.Duration
	for b.Loop() {
		var f frequency
		for keys := 0; keys < 60e6; keys += 10_000 {
			began := time.Now()
			f.fit(keys, int64(keys)*180)
			longest = max(longest, time.Since(began))
		}
	}
	b.ReportMetric(longest.Seconds()*1000, "ms/longest-step")
}

func BenchmarkTouchingTheSketch(b *testing.B) {
	var f frequency
	for range 1000 {
		f.fit(8e6, math.MaxInt64)
	}
	for hash := uint64(1); b.Loop(); hash = hash*6364136223846793005 + 1442695040888963407 {
		f.touch(hash ^ hash>>32)
	}
}
