package server

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// In virtual time nothing stalls. So these clients keep their defaults, and get no second try.

func (c *virtualCluster) dialServer(_ context.Context, _, addr string) (net.Conn, error) {
	ours, theirs := c.pipe(false)
	c.all[addr].admit(theirs, 0)
	return ours, nil
}

// clients returns one for each node, in the order of the regions. None may be refused, or fall back.
func (c *virtualCluster) clients() (caches []*client.Client) {
	for _, addr := range slices.Sorted(maps.Keys(c.all)) {
		cache, err := client.Dial(c.t.Context(), client.Options{Addrs: []string{addr}, DialContext: c.dialServer})
		testutil.NoError(c.t, err)
		c.t.Cleanup(func() {
			if stats := cache.Stats(); stats.Retries != 0 || stats.Fallbacks != 0 {
				c.t.Errorf("the client of %s has %+v", addr, stats)
			}
			testutil.NoError(c.t, cache.Close())
		})
		caches = append(caches, cache)
	}
	return caches
}

func TestACrowdMakesOneLoadInEachRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caches := startVirtual(t).clients()
		var loads atomic.Int32
		load := func(ctx context.Context) ([]byte, error) {
			loads.Add(1)
			time.Sleep(50 * time.Millisecond)
			return []byte("row"), ctx.Err()
		}
		var callers sync.WaitGroup
		for i := range 500 {
			callers.Go(func() {
				row, err := caches[i%len(caches)].GetOrLoad(client.WithSession(t.Context(), client.NewSession()), "hot", 0, load)
				if string(row) != "row" || err != nil {
					t.Errorf("got %q, %v", row, err)
				}
			})
		}
		if callers.Wait(); loads.Load() != 2 {
			t.Errorf("there were %d loads", loads.Load())
		}
	})
}

func TestASessionThatTakesRowsBetweenRegionsIsNeverRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caches := startVirtual(t).clients()
		ctx := client.WithSession(t.Context(), client.NewSession())
		var revision, calls int64
		next := func() *client.Client { // each call changes region
			calls++
			return caches[calls%2*3+calls%3]
		}
		row := func() []byte { return []byte{byte('a' + revision)} }
		load := func(context.Context, client.Source) ([]byte, int64, error) { return row(), revision, nil }
		for _, announce := range []func() error{
			func() error { return nil },
			func() error { return next().Del(ctx, "fare") },
			func() error { return next().DelRow(ctx, "fare", revision) },
			func() error { return next().SetRow(ctx, "fare", row(), 0, revision) },
			func() error { return next().Invalidate(ctx, "fares") },
		} {
			revision++
			testutil.NoError(t, announce())
			for range 2 {
				got, err := next().GetOrLoadRow(ctx, "fare", client.RowOptions{Group: "fares"}, load)
				if !slices.Equal(got, row()) || err != nil {
					t.Fatalf("revision %d gave %q, %v", revision, got, err)
				}
			}
		}
	})
}
