package goclient

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestAgainstRealServers(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 2, Nodes: 3, NoRace: true})
	dial := func(name string, routing client.Routing) *client.Client {
		c, err := client.Dial(t.Context(), client.Options{Addrs: []string{cluster.Node(name).Addr}, Routing: routing})
		testutil.NoError(t, err)
		t.Cleanup(func() { testutil.NoError(t, c.Close()) })
		return c
	}
	east, west := dial("us-east-1", client.Nearest), dial("us-west-1", client.Direct)
	begin := func() context.Context { return client.WithSession(t.Context(), client.NewSession()) }

	t.Run("writes are read in another region", func(t *testing.T) {
		ctx, large := begin(), bytes.Repeat([]byte("x"), keyspace.MaxValueBytes)
		testutil.NoError(t, east.Set(ctx, "large", large, 0))
		testutil.NoError(t, east.Set(ctx, "empty", nil, time.Hour))
		testutil.NoError(t, east.Set(ctx, "deleted", []byte("v"), 0))
		testutil.NoError(t, east.Del(ctx, "deleted"))
		for _, read := range []func(context.Context, ...string) ([][]byte, error){west.MGet, west.GetEach} {
			got, err := read(ctx, "large", "empty", "deleted")
			testutil.NoError(t, err)
			if !bytes.Equal(got[0], large) || got[1] == nil || len(got[1]) > 0 || got[2] != nil {
				t.Errorf("read %.20q", got)
			}
		}
	})

	t.Run("a fill loses to a delete that its miss did not see", func(t *testing.T) {
		ctx := begin()
		for key, want := range map[string]string{"quiet": "row", "raced": ""} {
			_, err := east.GetOrLoad(ctx, key, 0, func(ctx context.Context) ([]byte, error) {
				return []byte("row"), west.Del(ctx, "raced")
			})
			testutil.NoError(t, err)
			if got, _, err := west.Get(ctx, key); string(got) != want || err != nil {
				t.Errorf("%s holds %q, %v", key, got, err)
			}
		}
	})

	t.Run("calls carry on when the nearest server is cut off", func(t *testing.T) {
		ctx, c := begin(), dial("us-east-2", client.Nearest)
		cluster.Fault("cut us-east-2")
		defer cluster.Fault("heal")
		for began := time.Now(); time.Since(began) < 3*time.Second; { // long enough for the server to notice
			testutil.NoError(t, c.Set(ctx, "brief", nil, time.Millisecond))
			testutil.NoError(t, c.Set(ctx, "hold", []byte("12A"), time.Minute))
			if got, _, err := c.Get(ctx, "hold"); string(got) != "12A" || err != nil {
				t.Fatalf("read %q, %v", got, err)
			}
		}
		t.Logf("%+v", c.Stats())
	})

	for _, fault := range []struct {
		words string
		c     *client.Client
	}{{"pause us-east-1", east}, {"kill us-west-1", west}} {
		t.Run("calls carry on through "+fault.words, func(t *testing.T) {
			var wg sync.WaitGroup
			for task := range 8 {
				wg.Go(func() {
					ctx, key := begin(), fmt.Sprint(fault.words, task)
					for i := range 100 {
						if task == 0 && i == 10 {
							cluster.Fault(fault.words)
						}
						want := fmt.Append(nil, i)
						errSet := fault.c.Set(ctx, key, want, 0)
						if got, _, err := fault.c.Get(ctx, key); !bytes.Equal(got, want) || errSet != nil || err != nil {
							t.Errorf("wrote %s (%v), read %s (%v)", want, errSet, got, err)
							return
						}
					}
				})
			}
			wg.Wait()
			if stats := fault.c.Stats(); stats.Failovers == 0 {
				t.Errorf("no failover: %+v", stats)
			}
		})
	}
}
