package observe

import (
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
)

const (
	sampleEvery = 64
	hotWindow   = 5 * time.Second
	// With hotCounters counters, no key's count is short by over 1/256 of all samples.
	hotCounters = 255
	// Fewer than leastSamples in a window may be chance.
	leastSamples  = 8
	shownKeyBytes = 80
	batchBytes    = 1 << 10
)

// hotKeys finds the most frequent of the sampled keys in bounded memory, by the
// method of Misra and Gries.
type hotKeys struct {
	mu     sync.Mutex // guards the rest
	began  time.Time
	counts map[string]int
	last   []survey.HotKey // of the window before this one
	// samples has those that are yet to be counted, end to end. The counters are seldom in the cache.
	samples []byte
	ends    []int
}

func (h *hotKeys) add(key []byte, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.turn(now)
	h.samples = append(h.samples, key...)
	if h.ends = append(h.ends, len(h.samples)); len(h.samples) >= batchBytes || len(h.ends) >= batchBytes {
		h.countSamples()
	}
}

func (h *hotKeys) countSamples() {
	start := 0
	for _, end := range h.ends {
		h.count(h.samples[start:end])
		start = end
	}
	h.samples, h.ends = h.samples[:0], h.ends[:0]
}

func (h *hotKeys) count(key []byte) {
	if h.counts[string(key)] > 0 || len(h.counts) < hotCounters {
		h.counts[string(key)]++
		return
	}
	for key := range h.counts {
		h.counts[key]--
		if h.counts[key] == 0 {
			delete(h.counts, key)
		}
	}
}

// turn begins a new window if it is time to.
func (h *hotKeys) turn(now time.Time) {
	age := now.Sub(h.began)
	if age < hotWindow {
		return
	}
	h.countSamples()
	rates := map[string]float64{}
	for key, count := range h.counts {
		if len(key) > shownKeyBytes {
			key = key[:shownKeyBytes] + "..."
		}
		if count >= leastSamples && age < 2*hotWindow {
			rates[survey.Printable(key)] += float64(count*sampleEvery) / hotWindow.Seconds()
		}
	}
	h.began, h.counts, h.last = now, map[string]int{}, survey.Hottest(rates)
}

func (h *hotKeys) top(now time.Time) []survey.HotKey {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.turn(now)
	return h.last
}
