package glob

import (
	"bytes"
	"math/rand/v2"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestPatternsMatchAsPathsDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(from ...string) (text string) {
		for range random.IntN(7) {
			text += from[random.IntN(len(from))]
		}
		return text
	}
	for range 20_000 {
		// The common start puts the rest across two words of bits.
		start := strings.Repeat("x", 61*random.IntN(3))
		pattern, key := start+draw("a", "b", "*", "*", "?", "[ab]", "[^a]", "[a-c]", `\*`), start+draw("a", "b", "c", "*")
		matches, _ := Compile([]byte(pattern))
		if want, _ := path.Match(pattern, key); matches([]byte(key)) != want {
			t.Fatalf("%s on %s is not %v", pattern, key, want)
		}
	}
}

// This goes by the processor's time, which no stall adds to. The margin is for the race detector.
func TestTheCostliestPatternTakesAboutItsWork(t *testing.T) {
	const margin = 150
	used := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano())
	}
	pattern, key := []byte("*"+strings.Repeat("?", 1000)+"b"), bytes.Repeat([]byte("a"), 1<<19)
	before := used()
	matches, _ := Compile(pattern)
	found := matches(key)
	if took, work := used()-before, time.Duration(Work(pattern, len(key))); found || took > margin*work {
		t.Errorf("it gave %v after %v, and is charged %v", found, took, work)
	}
}

func BenchmarkTheCostliestPattern(b *testing.B) {
	pattern, key := []byte("*"+strings.Repeat("?", 1000)+"b"), bytes.Repeat([]byte("a"), 1<<20)
	for b.Loop() {
		matches, _ := Compile(pattern)
		matches(key)
	}
	b.ReportMetric(float64(Work(pattern, len(key))), "work/op")
}
