package goclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// copies is a row in a database whose standby is stuck. Its revision is its value.
func copies(standby, primary int64, asked *[]client.Source) client.Loader {
	return func(_ context.Context, from client.Source) ([]byte, int64, error) {
		*asked = append(*asked, from)
		revision := map[client.Source]int64{client.AnyCopy: standby, client.Primary: primary}[from]
		return fmt.Append(nil, revision), revision, nil
	}
}

func TestLoadsOnRealServers(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 2, Nodes: 3, NoRace: true})
	var caches []*client.Client
	for _, node := range cluster.File().Nodes {
		cache, err := client.Dial(t.Context(), client.Options{Addrs: []string{node.Addr}, Timeout: time.Minute, FallbackAfter: time.Minute})
		testutil.NoError(t, err)
		t.Cleanup(func() { _ = cache.Close() })
		caches = append(caches, cache)
	}
	east, west := caches[0], caches[3]
	begin := func() context.Context { return client.WithSession(t.Context(), client.NewSession()) }
	crowd := func(call func(*client.Client)) {
		var callers sync.WaitGroup
		for i := range 500 {
			callers.Go(func() { call(caches[i%len(caches)]) })
		}
		callers.Wait()
	}

	t.Run("a crowd makes about one load in each region", func(t *testing.T) {
		// A stalled node refuses some callers, which fall back. So each try has a new key.
		try := 0
		testutil.Eventually(t, "a crowd shares its loads", func() bool {
			var loads atomic.Int32
			try++
			crowd(func(cache *client.Client) {
				row, err := cache.GetOrLoad(begin(), fmt.Sprint("hot", try), 0, func(context.Context) ([]byte, error) {
					loads.Add(1)
					time.Sleep(50 * time.Millisecond)
					return []byte("row"), nil
				})
				if string(row) != "row" || err != nil {
					t.Errorf("got %q, %v", row, err)
				}
			})
			t.Log(loads.Load(), "loads")
			return loads.Load() <= 6 // a replica that is slow to answer is passed over, and each may grant a lease
		})
	})

	t.Run("a dead loader is replaced, and its row is given to nobody else", func(t *testing.T) {
		dead := resptest.Dial(t, cluster.Node("us-east-1").Addr)
		var miss resp.Value
		testutil.Eventually(t, "it has the lease", func() bool {
			miss = dead.Do("WP.LOAD", "stuck", "new", "LEASE", "dead")
			return len(miss.Elems) == 3
		})
		late := []string{"WP.FILL", "stuck", "old", string(miss.Elems[0].Text), string(miss.Elems[2].Text)}
		for _, deletes := range []bool{false, true} {
			ctx := begin()
			if deletes {
				testutil.NoError(t, east.Del(ctx, "stuck"))
				testutil.Eventually(t, "its fill is answered", func() bool { return dead.Do(late...).Kind != resp.Error })
			}
			row, err := east.GetOrLoad(ctx, "stuck", 0, func(context.Context) ([]byte, error) { return fmt.Append(nil, deletes), nil })
			if string(row) != fmt.Sprint(deletes) || err != nil {
				t.Errorf("got %q, %v; want %t", row, err, deletes)
			}
		}
	})

	t.Run("a row that differs at each load comes to rest", func(t *testing.T) {
		var loads atomic.Int32
		var readers sync.WaitGroup
		for _, cache := range []*client.Client{east, west} {
			readers.Go(func() {
				for last, since := int32(0), time.Now(); time.Since(since) < time.Second && last < 30; time.Sleep(time.Millisecond) {
					_, err := cache.GetOrLoad(begin(), "rendered", 0, func(context.Context) ([]byte, error) {
						time.Sleep(100 * time.Millisecond)
						return fmt.Append(nil, loads.Add(1)), nil
					})
					if err != nil {
						t.Error(err)
					}
					if now := loads.Load(); now != last {
						last, since = now, time.Now()
					}
				}
			})
		}
		readers.Wait()
		if t.Log(loads.Load(), "loads"); loads.Load() >= 30 {
			t.Fail()
		}
	})

	t.Run("each of a crowd learns that a row does not exist", func(t *testing.T) {
		noRow := errors.New("no such row")
		crowd(func(cache *client.Client) {
			_, err := cache.GetOrLoad(begin(), "no row", 0, func(context.Context) ([]byte, error) { return nil, noRow })
			wantError(t, err, noRow)
		})
	})

	t.Run("a session does not go back to a lower revision", func(t *testing.T) {
		ctx := begin()
		var asked []client.Source
		_, err := east.GetOrLoadRow(ctx, "row", client.RowOptions{StandbyLag: noLag}, copies(7, 7, &asked))
		testutil.NoError(t, err)
		testutil.NoError(t, east.Del(ctx, "row"))
		row, err := west.GetOrLoadRow(ctx, "row", client.RowOptions{StandbyLag: noLag}, copies(6, 7, &asked))
		if string(row) != "7" || err != nil {
			t.Errorf("got %q, %v from %v", row, err, asked)
		}
	})

	t.Run("warming keeps what it finds, and follows invalidations", func(t *testing.T) {
		ctx := begin()
		testutil.NoError(t, east.Set(ctx, "kept", []byte("kept"), 0))
		testutil.NoError(t, east.Del(ctx, "deleted before"))
		testutil.NoError(t, east.DelRow(ctx, "revised", 2))
		testutil.NoError(t, east.Invalidate(ctx, "before"))
		keys := []string{"kept", "deleted before", "revised", "deleted during", "a", "b", "c"}
		groupOf := func(key string) string { return map[string]string{"a": "before", "b": "during", "c": "after"}[key] }
		deleter := client.NewSession()
		load := func(_ context.Context, _ client.Source, missing []string) (map[string]client.Loaded, error) {
			rows := map[string]client.Loaded{}
			for _, key := range missing {
				rows[key] = client.Loaded{Value: []byte("warm"), Revision: 1}
			}
			return rows, errors.Join(west.Del(client.WithSession(ctx, deleter), "deleted during"), west.Invalidate(ctx, "during"))
		}
		done, err := east.Warm(ctx, slices.Values(keys), client.WarmOptions{GroupOf: groupOf}, load)
		if err != nil || done.Cached+done.Skipped != len(keys) || done.Skipped < 1 {
			t.Fatalf("got %+v, %v", done, err)
		}
		testutil.NoError(t, east.Invalidate(ctx, "after"))
		testutil.NoError(t, testutil.Must(client.SessionFrom(ctx)).Merge(deleter.Export()))
		for i, want := range []string{"kept", "warm", "9", "9", "warm", "9", "9"} {
			got, err := west.GetOrLoadRow(ctx, keys[i], client.RowOptions{GroupOf: groupOf, StandbyLag: noLag}, copies(9, 9, new([]client.Source)))
			if string(got) != want || err != nil {
				t.Errorf("%s is %q, %v; want %q", keys[i], got, err, want)
			}
		}
	})
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}
