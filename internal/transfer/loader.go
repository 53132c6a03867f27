package transfer

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// A Loader has so many lanes, and each sends batches of up to batchRows or batchBytes.
const lanes, batchRows, batchBytes = 8, 512, 256 << 10

// Totals counts the rows that a Loader has dealt with.
type Totals struct {
	// Cached rows were stored, or were there already.
	Cached int
	// Skipped rows may be outdated by a write, an invalidation, a revision or another row.
	Skipped int
	// Expired rows were past their deadlines.
	Expired int
}

// Loader puts rows into one region. It makes one transfer at a time.
type Loader struct {
	// TTL, unless zero, is that of the rows with no deadline.
	TTL time.Duration
	// Progress, if set, is told the totals as they change, by one goroutine at a time.
	Progress func(Totals)

	now   Clock
	lanes [lanes]region

	mu     sync.Mutex
	totals Totals

	// groupsMu is held while a generation is looked up, so that each is looked up once.
	groupsMu    sync.Mutex
	generations map[string]string
}

// NewLoader returns one for the region at opts.Addrs. The caller must close it.
func NewLoader(ctx context.Context, opts Region) (*Loader, error) {
	now, err := ClusterClock(ctx, opts)
	if err != nil {
		return nil, err
	}
	l := &Loader{now: now, generations: map[string]string{}}
	l.turnTo(opts)
	return l, nil
}

// turnTo has all lanes use a region.
func (l *Loader) turnTo(opts Region) {
	for i := range l.lanes {
		l.lanes[i].hangUp()
		l.lanes[i] = region{opts: opts, turn: i}
	}
}

// Close hangs up, and returns the totals.
func (l *Loader) Close() Totals {
	for i := range l.lanes {
		l.lanes[i].hangUp()
	}
	return l.totals
}

func (l *Loader) count(more Totals) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.totals = Totals{l.totals.Cached + more.Cached, l.totals.Skipped + more.Skipped, l.totals.Expired + more.Expired}
	if l.Progress != nil {
		l.Progress(l.totals)
	}
}

func (l *Loader) expired(row *Row) bool { return !row.Expires.IsZero() && !row.Expires.After(l.now()) }

// spread has the lanes work through rows, up to the first error. A key always takes the same
// lane, and is never twice in a batch, so its rows do not race.
func (l *Loader) spread(ctx context.Context, rows iter.Seq2[Row, error], work func(context.Context, *region, []Row) error) error {
	workers, ctx := errgroup.WithContext(ctx)
	var batchers [lanes]batcher
	for i := range batchers {
		batches := make(chan []Row, 1)
		batchers[i] = batcher{out: batches, keys: map[string]bool{}}
		workers.Go(func() error {
			for batch := range batches {
				if err := work(ctx, &l.lanes[i], batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	var inputErr error
	for row, err := range rows {
		if inputErr = cmp.Or(err, ctx.Err()); inputErr != nil {
			break
		}
		batchers[keyspace.Hash([]byte(row.Key))%lanes].add(ctx, &row)
	}
	for i := range batchers {
		batchers[i].flush(ctx)
		close(batchers[i].out)
	}
	inputErr = cmp.Or(ctx.Err(), inputErr)
	return cmp.Or(workers.Wait(), inputErr)
}

// batcher gathers the rows of one lane.
type batcher struct {
	out   chan<- []Row
	rows  []Row
	keys  map[string]bool
	bytes int
}

func (b *batcher) add(ctx context.Context, row *Row) {
	if b.keys[row.Key] {
		b.flush(ctx)
	}
	b.rows, b.keys[row.Key], b.bytes = append(b.rows, *row), true, b.bytes+len(row.Key)+len(row.Value)
	if len(b.rows) == batchRows || b.bytes >= batchBytes {
		b.flush(ctx)
	}
}

func (b *batcher) flush(ctx context.Context) {
	if len(b.rows) == 0 {
		return
	}
	select {
	case b.out <- b.rows:
	case <-ctx.Done():
	}
	b.rows, b.bytes = make([]Row, 0, len(b.rows)), 0
	clear(b.keys)
}
