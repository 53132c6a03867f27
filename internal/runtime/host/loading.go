package host

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/threads"
	"github.com/waypoint-cache/waypoint/internal/storage/image"
)

// A start loads its images while the node runs. Each arena has a goroutine, which reads and decodes with
// no lock, and fills its table with a share of the lock that it leaves as soon as anything else wants it.
//
// They go in order, so that the first shard serves early, and only as many at once as keep up with the disk.
// While calls are slow, that is one. See journal/decisions/restarts/serving-while-images-load.md.

// loading paces the loaders.
type loading struct {
	// Those below allowed may run.
	allowed atomic.Int64
	ended   []atomic.Bool
	// busy is the time that they have lately spent on anything but waiting for the disk.
	busy atomic.Int64
}

// loadImages reports whether all have been loaded. A disk that fails stops the node.
func (h *Host) loadImages(ctx context.Context) (loaded bool) {
	if len(h.loaders) == 0 {
		return true
	}
	began, pace := time.Now(), &loading{ended: make([]atomic.Bool, len(h.loaders))}
	pace.allow(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var loaders, pacer sync.WaitGroup
	for i, l := range h.loaders {
		loaders.Go(func() {
			err := h.loadArena(ctx, l, pace, i)
			if pace.ended[i].Store(true); err != nil && !errors.Is(err, ErrStopped) {
				h.with(func() { h.check(err) })
			}
			if pace.allowed.Add(1); err != nil {
				cancel()
			}
		})
	}
	pacer.Go(func() { h.paceLoaders(ctx, pace) })
	loaders.Wait()
	if loaded, h.loaders = ctx.Err() == nil, nil; loaded {
		h.cfg.Log.Info("images loaded", "bytes", h.images.Bytes(), "took", time.Since(began).Round(time.Millisecond))
	}
	cancel()
	pacer.Wait()
	return loaded
}

func (h *Host) paceLoaders(ctx context.Context, pace *loading) {
	for last := time.Now(); ctxtime.Sleep(ctx, loadPaceEvery); last = time.Now() {
		threads.Behind()
		most := max(threads.Most()-1, 1) // calls keep a thread
		h.with(func() {
			if h.node.LoadingDelaysCalls() {
				most = 1
			}
		})
		pace.allow(min(int(float64(pace.busy.Swap(0))/float64(time.Since(last))/loadBusy)+1, most))
	}
}

// allow lets the first so many run, of the loaders that have not ended.
func (p *loading) allow(running int) {
	i := 0
	for ; i < len(p.ended) && running > 0; i++ {
		if !p.ended[i].Load() {
			running--
		}
	}
	p.allowed.Store(int64(i))
}

// awaitTurn reports false once ctx has ended.
func (p *loading) awaitTurn(ctx context.Context, loader int) bool {
	for p.allowed.Load() <= int64(loader) && ctxtime.Sleep(ctx, loadPaceEvery/10) { //nolint:revive // it only waits
	}
	return ctx.Err() == nil
}

func (h *Host) loadArena(ctx context.Context, l *node.Loader, pace *loading, turn int) error {
	for pace.awaitTurn(ctx, turn) {
		h.lock()
		if h.stopped {
			h.unlock()
			break
		}
		shard, name, ok := l.Next()
		if h.unlock(); !ok {
			return nil
		}
		blocks := h.images.Open(name)
		err := h.loadBlocks(ctx, l, blocks, pace, turn)
		sum, readErr := blocks.Close()
		if err = errors.Join(err, readErr); err != nil {
			return fmt.Errorf("%s: %w", h.images.Path(name), err)
		}
		whole := true
		if h.with(func() { whole = l.End(sum) }); !whole {
			h.cfg.Log.Warn("an image is damaged or missing, so its shard will be copied again", "shard", shard, "file", h.images.Path(name))
		}
	}
	return ErrStopped
}

func (h *Host) loadBlocks(ctx context.Context, l *node.Loader, blocks *image.Reader, pace *loading, turn int) error {
	for pace.awaitTurn(ctx, turn) {
		began, waited := time.Now(), blocks.Waited()
		block := blocks.Next()
		if block == nil {
			return nil
		}
		if err := l.Decode(block); err != nil {
			return err
		}
		for l.Pending() {
			if !h.loadSome(l) || ctx.Err() != nil {
				return ErrStopped
			}
		}
		pace.busy.Add(int64(time.Since(began) - (blocks.Waited() - waited)))
		runtime.Gosched() // the process may have only this thread
	}
	return ErrStopped
}

// loadSome reports false if the node has stopped.
func (h *Host) loadSome(l *node.Loader) (running bool) {
	h.mu.Share()
	running = !h.stopped
	apart := running && l.LoadApart()
	for apart && l.Pending() && !h.mu.Wanted() {
		apart = l.LoadApart()
	}
	h.mu.Leave()
	waits := false
	if running && !apart {
		h.with(func() { waits = !l.Load() })
	}
	if waits {
		time.Sleep(loadPaceEvery / 10)
	}
	return running
}
