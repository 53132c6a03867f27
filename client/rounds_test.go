package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

const (
	slowReply   = 12500 * time.Microsecond
	manyCallers = 128
)

// crowd has many callers read from both groups for a span. It returns at how many
// moments anything reached a server, and the longest that a call took.
func crowd(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client, span time.Duration) (moments int, longest time.Duration) {
	var mu sync.Mutex
	arrivals, end := map[time.Time]bool{}, time.Now().Add(span)
	f.answerWith(func(r request) string {
		mu.Lock()
		defer mu.Unlock()
		if r.words[0] == "WP.GET" {
			arrivals[time.Now()] = true
		}
		return ""
	})
	var callers sync.WaitGroup
	for i := range uint64(manyCallers) {
		callers.Go(func() {
			random, ctx := rand.New(rand.NewPCG(i, 0)), client.WithSession(ctx, client.NewSession())
			for time.Now().Before(end) {
				time.Sleep(time.Duration(random.Int64N(int64(2 * slowReply))))
				began := time.Now()
				if err := get(ctx, c, fmt.Sprint([]string{"{a}", "{b}"}[i%2], i))(); err != nil {
					t.Error(err)
					return
				}
				mu.Lock()
				longest = max(longest, time.Since(began))
				mu.Unlock()
			}
		})
	}
	callers.Wait()
	f.answerWith(nil)
	return len(arrivals), longest
}

// slowRegion runs a test once a crowd has met replies that take slowReply. They
// were first as quick as distance, and the rest is queueing.
func slowRegion(t *testing.T, distance time.Duration, test func(context.Context, *testing.T, *fakeRegion, *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t)
		f.lagAll(distance)
		c, ctx := f.dial(t, client.Options{Routing: client.Direct})
		crowd(ctx, t, f, c, slowReply)
		creep(func(lag time.Duration) { f.lagAll(max(lag, distance)) }, slowReply)
		crowd(ctx, t, f, c, 2*time.Second)
		test(ctx, t, f, c)
	})
}

func TestQueueingConnectionsAreWrittenOnceARound(t *testing.T) {
	const span = time.Second
	var whenDistant uint64
	slowRegion(t, slowReply, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		before := c.Stats().Flushes
		crowd(ctx, t, f, c, span)
		whenDistant = c.Stats().Flushes - before
	})
	slowRegion(t, quick, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		before := c.Stats()
		moments, longest := crowd(ctx, t, f, c, span)
		writes := c.Stats().Flushes - before.Flushes
		t.Logf("%d writes at %d moments, and %d to distant servers; the longest call took %v", writes, moments, whenDistant, longest)
		if 3*writes > 2*whenDistant {
			t.Error("servers that queue get about as many writes as those that are only far off")
		}
		if 3*uint64(moments) > 2*writes {
			t.Error("the two connections do not keep the same rounds")
		}
		if longest > 3*slowReply {
			t.Error("a call was held for much longer than it queued")
		}
		if hedges := c.Stats().Hedges - before.Hedges; hedges != 0 {
			t.Errorf("%d calls that waited for their round were hedged", hedges)
		}
	})
}

func TestRoundsEndWithTheQueueing(t *testing.T) {
	slowRegion(t, quick, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.lagAll(quick)
		crowd(ctx, t, f, c, 3*time.Second)
		var callers sync.WaitGroup
		for range manyCallers {
			callers.Go(func() {
				for range 10 {
					within(t, slowReply/4, get(ctx, c, "b"))
				}
			})
		}
		callers.Wait()
	})
}

func TestLoneCallerIsNeverHeld(t *testing.T) {
	slowRegion(t, quick, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		time.Sleep(4 * slowReply) // the crowd's last round ends
		for _, lag := range []time.Duration{slowReply, quick} {
			f.lagAll(lag)
			time.Sleep(slowReply) // or a reply would arrive behind a slower PING's
			for range 30 {
				within(t, lag, get(ctx, c, "b"))
			}
		}
	})
}

func TestFullWriteDoesNotWaitForItsRound(t *testing.T) {
	slowRegion(t, quick, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		keys := slices.Repeat([]string{"b"}, 64)
		var callers sync.WaitGroup
		callers.Go(func() { crowd(ctx, t, f, c, time.Second) })
		for i := range 20 {
			time.Sleep(time.Duration(i) * time.Millisecond)
			within(t, slowReply+slowReply/4, func() error {
				_, err := c.GetEach(ctx, keys...)
				return err
			})
		}
		callers.Wait()
	})
}
