package goclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

// changing is a row that counts its changes, and gives no revisions unless its writers store it. Its standby is ten changes behind.
type changing struct {
	key, group string
	stored     bool
	changes    atomic.Int64
}

func (r *changing) read(ctx context.Context, cache *client.Client) ([]byte, error) {
	var load client.Loader = func(_ context.Context, from client.Source) ([]byte, int64, error) {
		time.Sleep(rand.N(20 * time.Millisecond))
		row := r.changes.Load() - map[client.Source]int64{client.AnyCopy: 10}[from]
		time.Sleep(rand.N(20 * time.Millisecond))
		if r.stored {
			return fmt.Append(nil, row), row + 10, nil
		}
		return fmt.Append(nil, row), 1, nil
	}
	if r.group != "" || r.stored {
		return cache.GetOrLoadRow(ctx, r.key, client.RowOptions{Group: r.group, StandbyLag: noLag}, load)
	}
	return cache.GetOrLoad(ctx, r.key, 0, func(ctx context.Context) ([]byte, error) {
		row, _, err := load(ctx, client.Primary)
		return row, err
	})
}

func (r *changing) change(ctx context.Context, cache *client.Client) error {
	row := r.changes.Add(1)
	if time.Sleep(rand.N(80 * time.Millisecond)); r.group != "" {
		return cache.Invalidate(ctx, r.group)
	}
	if r.stored {
		return cache.SetRow(ctx, r.key, fmt.Append(nil, row), 50*time.Millisecond, row+10)
	}
	return cache.Del(ctx, r.key)
}

func TestNoSessionGoesBackWhileRowsChangeAndARegionIsCutOff(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 3, Nodes: 3, NoRace: true})
	caches := []*client.Client{cluster.Client("us-east-1"), cluster.Client("us-west-1"), cluster.Client("eu-west-1")}
	begin := func() context.Context { return client.WithSession(t.Context(), client.NewSession()) }
	var ended atomic.Bool
	var reads atomic.Int64
	var all sync.WaitGroup
	for i := range 12 {
		row := &changing{key: fmt.Sprint("fare:", i), group: []string{"", fmt.Sprint("airline:", i), ""}[i%3], stored: i%3 == 2}
		all.Go(func() {
			for !ended.Load() {
				if err := row.change(begin(), caches[rand.IntN(len(caches))]); err != nil && !client.Retryable(err) {
					t.Error(err)
				}
			}
		})
		booking := func(ctx context.Context) {
			for given, hop := -1<<31, 0; hop < 6 && !ended.Load(); hop++ {
				value, err := row.read(ctx, caches[rand.IntN(len(caches))])
				got, _ := strconv.Atoi(string(value))
				if reads.Add(1); err != nil || got < given {
					t.Errorf("%s: after row %d came %q, %v", row.key, given, value, err)
				}
				given = got
			}
		}
		for range 8 {
			all.Go(func() {
				for !ended.Load() {
					booking(begin())
				}
			})
		}
	}
	for _, fault := range []string{"cut eu-west", "heal"} {
		time.Sleep(1500 * time.Millisecond)
		cluster.Fault(fault)
	}
	time.Sleep(time.Second)
	ended.Store(true)
	all.Wait()
	t.Log(reads.Load(), "reads, of which", caches[0].Stats().Fallbacks+caches[1].Stats().Fallbacks+caches[2].Stats().Fallbacks, "fell back")
}

// A node of six holds some of the keys, and forwards the reads of the others.
func TestAHintThatRacedALoadIsAMissOnlyForReadThroughs(t *testing.T) {
	cache := devtest.Start(t, devtest.Options{Nodes: 6, NoRace: true}).Client("us-east-1")
	ctx := client.WithSession(t.Context(), client.NewSession())
	for i := range 24 {
		key, padding := fmt.Sprint("fare:", i), strings.Repeat(" ", i%2*200_000)
		for _, races := range []bool{true, false} {
			got, err := cache.GetOrLoad(ctx, key, 0, func(ctx context.Context) ([]byte, error) {
				if races {
					return []byte("399"), cache.SetRow(ctx, key, []byte("480"+padding), 0, 1)
				}
				return []byte("399"), nil
			})
			if err != nil || string(got) != "399" {
				t.Fatalf("%s: read through %.3q, %v", key, got, err)
			}
			if got, _, err = cache.Get(ctx, key); err != nil || string(got) != map[bool]string{true: "480" + padding, false: "399"}[races] {
				t.Fatalf("%s: read %.3q, %v", key, got, err)
			}
		}
	}
}

func noLag(context.Context) (time.Duration, error) { return 0, nil }
