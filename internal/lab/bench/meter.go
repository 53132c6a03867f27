package bench

import (
	"encoding/base64"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

// meter collects one generator's measurements, from any goroutine.
type meter struct {
	start      time.Time // of the first measured second
	tokenChars atomic.Int64

	mu     sync.Mutex
	record report.Record
}

func newMeter(start time.Time) *meter {
	return &meter{start: start, record: report.Record{Notes: report.Notes{}}}
}

// tally needs m.mu.
func (m *meter) tally(at time.Time) *report.Tally {
	if d := at.Sub(m.start); d >= 0 && int(d/time.Second) < len(m.record.Seconds) {
		return &m.record.Seconds[d/time.Second]
	}
	return &m.record.Outside
}

func (m *meter) count(at time.Time, c report.Counts) {
	m.edit(func(*report.Record) { m.tally(at).Add(c) })
}

// time records something that began at, and took d.
func (m *meter) time(at time.Time, timing report.Timing, d time.Duration, c report.Counts) {
	m.mu.Lock()
	t := m.tally(at)
	t.Add(c)
	t.Timings[timing].Record(d)
	m.mu.Unlock()
}

// call records a call that ended at end. Its operations count there, since they
// measure goodput, and its time counts where it began.
func (m *meter) call(end time.Time, took time.Duration, c report.Counts, timings ...report.Timing) {
	m.mu.Lock()
	m.tally(end).Add(c)
	for _, timing := range timings {
		m.tally(end.Add(-took)).Timings[timing].Record(took)
	}
	m.mu.Unlock()
}

func (m *meter) note(kind, example string) {
	m.edit(func(r *report.Record) { r.Notes.Add(kind, 1, example) })
}

func (m *meter) edit(f func(*report.Record)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f(&m.record)
}

// sawChars notes the length of a token.
func (m *meter) sawChars(n int64) {
	for {
		longest := m.tokenChars.Load()
		if n <= longest || m.tokenChars.CompareAndSwap(longest, n) {
			return
		}
	}
}

// tokenBytes is the size of the largest token before its encoding as text.
func (m *meter) tokenBytes() int { return base64.RawURLEncoding.DecodedLen(int(m.tokenChars.Load())) }
