package bench

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/truth"
)

// ledger remembers acknowledged writes for the final check. Feeds need no entry,
// since their last step says it all. A nil ledger remembers nothing.
type ledger struct {
	mu       sync.Mutex
	bookings []trip
	trends   map[int]bool
}

func (l *ledger) addBooking(t *trip) {
	if l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		t.Hops = nil
		l.bookings = append(l.bookings, *t)
	}
}

func (l *ledger) addTrend(n int) {
	if l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.trends[n] = true
	}
}

// finalRead is a key that was written, and the past of its last writer.
type finalRead struct {
	truth.Read
	past truth.Past
}

func (g *generator) finalReads(feeds []*feed) (reads []finalRead) {
	for _, f := range feeds {
		past := truth.Past{{Feed: uint32(f.id), Step: f.step}}
		for fare := f.id; fare < g.cfg.Keys; fare += g.checker.Feeds {
			if g.checker.LastWrite(fare, f.step) > 0 || fare < g.checker.Preloaded {
				reads = append(reads, finalRead{truth.Read{Key: key(g.names.fares, fare), Fare: fare}, past})
			}
		}
	}
	for n := range g.ledger.trends {
		reads = append(reads, finalRead{Read: truth.Read{Key: key(g.names.trends, n), Class: truth.Shared, Expect: truth.Expect{Present: true}}})
	}
	var own []finalRead // first in line, before they expire
	for _, t := range g.ledger.bookings {
		for slot, expect := range t.Own {
			if expect.Step > 0 && time.Since(t.Began) < ownTTL-time.Minute {
				own = append(own, finalRead{Read: truth.Read{Key: key(g.names.own[t.Home][slot], t.ID), Class: truth.Own, Expect: expect}})
			}
		}
	}
	return append(own, reads...)
}

// verify reads every key that this generator wrote from every region, with no
// token. The regions must agree, on the last acknowledged write or a later one.
// Keys that fail are tried again until the timeout after the first pass.
func (g *generator) verify(ctx context.Context, feeds []*feed) {
	reads := g.finalReads(feeds)
	total := len(reads)
	var regions [][]driver.Cache
	for _, name := range g.target.Cluster.Regions() {
		entries, err := g.driver.Connect(g.spread(g.nodes(name, nil), fewEntries))
		if err != nil {
			g.warn("no final check", fmt.Sprintf("counts every key as bad: %v", err))
			g.meter.edit(func(r *report.Record) { r.Verdict = &report.Verdict{Keys: int64(total), Bad: int64(total)} })
			return
		}
		regions = append(regions, entries)
	}
	began := time.Now()
	reads, faults := g.compareAll(ctx, regions, reads)
	for deadline := time.Now().Add(g.cfg.Timeout); len(reads) > 0 && time.Now().Before(deadline) && sleep(ctx, 50*time.Millisecond); {
		reads, faults = g.compareAll(ctx, regions, reads)
	}
	g.meter.edit(func(r *report.Record) {
		if len(faults) > 0 {
			r.Notes.Add("bad key in the final check", int64(len(faults)), faults...)
		}
		r.Verdict = &report.Verdict{Keys: int64(total), Bad: int64(len(reads)), Seconds: time.Since(began).Seconds()}
	})
}

// compareAll returns the reads that failed, and why.
func (g *generator) compareAll(ctx context.Context, regions [][]driver.Cache, reads []finalRead) (bad []finalRead, faults []string) {
	const keysPerCall, callsAtOnce = 200, 16
	var (
		mu    sync.Mutex
		group errgroup.Group
	)
	group.SetLimit(callsAtOnce)
	turn := time.Now().Nanosecond()
	// An unpipelined driver spends a round trip on each key, so a few keys are spread over all calls.
	for batch := range slices.Chunk(reads, min(keysPerCall, len(reads)/callsAtOnce+1)) {
		turn++
		entry := turn
		group.Go(func() error {
			found := g.compare(ctx, regions, entry, batch)
			mu.Lock()
			defer mu.Unlock()
			for i, fault := range found {
				if fault != "" {
					bad, faults = append(bad, batch[i]), append(faults, fault)
				}
			}
			return nil
		})
	}
	_ = group.Wait() // no call returns an error
	return bad, faults
}

// compare returns what is wrong with each key of batch, if anything.
func (g *generator) compare(ctx context.Context, regions [][]driver.Cache, entry int, batch []finalRead) []string {
	keys, faults := make([]string, len(batch)), make([]string, len(batch))
	for i, r := range batch {
		keys[i] = r.Key
	}
	var first [][]byte
	// A key that another run is writing need not be the same everywhere.
	overlapped := make([]bool, len(batch))
	for _, entries := range regions {
		cache := entries[entry%len(entries)]
		call, cancel := context.WithTimeout(ctx, g.cfg.Timeout)
		values, err := cache.Get(call, driver.NewSession(), keys, false)
		cancel()
		if err != nil {
			return slices.Repeat([]string{fmt.Sprintf("through %s: %v", cache.Name(), err)}, len(batch))
		}
		if first == nil {
			first = values
		}
		for i, r := range batch {
			past := slices.Clone(r.past)
			r.Got = values[i]
			read := []truth.Read{r.Read}
			wrong := g.checker.Check(&past, read, false)
			overlapped[i] = overlapped[i] || read[0].Overlapped
			if wrong != nil {
				faults[i] = fmt.Sprintf("through %s: %s", cache.Name(), wrong[0].Detail)
			} else if !overlapped[i] && !bytes.Equal(values[i], first[i]) {
				faults[i] = fmt.Sprintf("through %s: %s differs from the first region's", cache.Name(), r.Key)
			}
		}
	}
	return faults
}
