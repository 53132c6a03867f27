package faults

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

// span is a stretch of a test's time.
type span struct{ from, to time.Duration }

func (s span) overlap(o span) time.Duration { return max(0, min(s.to, o.to)-max(s.from, o.from)) }
func (s span) length() time.Duration        { return s.to - s.from }

// canary is a test's clock, and measures when the machine kept threads that had
// nothing to do but wake up from running.
type canary struct {
	born   time.Time
	mu     sync.Mutex
	stalls []span // in order, and apart
}

func startCanary(ctx context.Context) *canary {
	const threads, nap = 4, 4 * time.Millisecond
	c := &canary{born: time.Now()}
	for range threads {
		go func() {
			runtime.LockOSThread()
			for ctx.Err() == nil {
				due := c.now() + nap
				time.Sleep(nap)
				if c.now()-due > stallLimit {
					c.noteStall(due)
				}
			}
		}()
	}
	return c
}

func (c *canary) now() time.Duration { return time.Since(c.born) }

func (c *canary) noteStall(from time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for n := len(c.stalls); n > 0 && c.stalls[n-1].to >= from; n-- {
		from, c.stalls = min(from, c.stalls[n-1].from), c.stalls[:n-1]
	}
	c.stalls = append(c.stalls, span{from, c.now()})
}

// stalled returns how much of s the machine stood still for.
func (c *canary) stalled(s span) (sum time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, stall := range c.stalls {
		sum += stall.overlap(s)
	}
	return sum
}

// running is the length of s without the stalls. Limits of a second or more are
// held against it, so a short stall does not excuse a long delay.
func (c *canary) running(s span) time.Duration { return s.length() - c.stalled(s) }

func TestCanaryCountsOverlappingStallsOnce(t *testing.T) {
	c := &canary{born: time.Now().Add(-time.Hour), stalls: []span{{1, 3}, {10, 20}, {30, 40}}}
	c.noteStall(15)
	if got := c.stalled(span{2, 50}); got != 1+40 {
		t.Errorf("stalled for %d of %v, want 41", got, c.stalls)
	}
	if got := c.stalled(span{4, 9}); got != 0 {
		t.Errorf("stalled for %d between two stalls", got)
	}
}
