package bench

import (
	"context"
	"sync"
	"time"
)

const (
	// Writes that queue for longer than this on average begin to be hedged and to
	// time out, and each of those is more work: goodput then falls to a fifth.
	targetWriteTime = 30 * time.Millisecond
	windowTick      = 100 * time.Millisecond
)

// window bounds a preload's writes in flight to as many as the cluster takes
// without falling behind.
type window struct {
	mu       sync.Mutex
	room     sync.Cond
	size     float64
	inFlight int
	holds    int // while there are any, no write begins
	// The writes that have ended since the last tick.
	writes int
	took   time.Duration
}

func newWindow() *window {
	w := &window{size: minWriters}
	w.room.L = &w.mu
	return w
}

// do makes one write when there is room for it.
func (w *window) do(write func() error) error {
	w.mu.Lock()
	for w.holds > 0 || w.inFlight >= int(w.size) {
		w.room.Wait()
	}
	w.inFlight++
	w.mu.Unlock()
	began := time.Now()
	err := write()
	took := time.Since(began)
	w.mu.Lock()
	w.inFlight, w.writes, w.took = w.inFlight-1, w.writes+1, w.took+took
	w.mu.Unlock()
	w.room.Signal()
	return err
}

// hold stops writes until wait returns, and halves the window.
func (w *window) hold(wait func()) {
	w.change(func() {
		w.holds++
		if w.holds == 1 {
			w.size = max(w.size/2, minWriters)
		}
	})
	wait()
	w.change(func() { w.holds-- })
}

// steer keeps writes near targetWriteTime, until ctx ends.
func (w *window) steer(ctx context.Context) {
	for sleep(ctx, windowTick) {
		w.change(func() {
			if w.writes > 0 {
				factor := float64(targetWriteTime) * float64(w.writes) / float64(w.took+1)
				w.size = min(max(w.size*min(max(factor, 0.7), 1.2), minWriters), maxWriters)
			}
			w.writes, w.took = 0, 0
		})
	}
}

func (w *window) change(f func()) {
	w.mu.Lock()
	f()
	w.mu.Unlock()
	w.room.Broadcast()
}
