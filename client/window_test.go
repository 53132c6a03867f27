package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// offer makes 2,000 reads a second for a span, each with some patience, and counts those that are answered.
func offer(ctx context.Context, c *client.Client, span, patience time.Duration) int64 {
	var callers sync.WaitGroup
	var answered atomic.Int64
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(500 * time.Microsecond) {
		callers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			if get(ctx, c, "k")() == nil {
				answered.Add(1)
			}
		})
	}
	callers.Wait()
	return answered.Load()
}

func TestAnOverloadedServerWorksOnlyForCallersWhoStillWait(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		for n := 1; n < 6; n++ {
			f.kill(fakeAddr(n))
		}
		must(t, get(ctx, c, "k")()) // so that no call is a session's first
		f.with(func() { f.delay = time.Millisecond })
		answered := offer(ctx, c, 10*time.Second, time.Second)
		time.Sleep(20 * time.Second)
		if served := int64(len(f.received("WP.GET"))); answered < 7000 || served > 12000 {
			t.Errorf("a server that can do half of 20,000 reads did %d, and %d callers got an answer", served, answered)
		} else {
			t.Logf("%d served, %d answered", served, answered)
		}
	})
}

func TestACallThatWasGivenUpIsNotCopied(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.pause("n0:1")
		short, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		wantError(t, get(short, c, "k")(), context.DeadlineExceeded)
		if time.Sleep(time.Second); len(f.received("WP.GET")) != 1 {
			t.Errorf("servers got %v", f.received("WP.GET"))
		}
	})
}

func TestCallsBeyondTheWindowLeaveAPausedServer(t *testing.T) {
	scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		const reads = 5000
		keys := make([]string, reads)
		for i := range keys {
			keys[i] = "{b}" + time.Duration(i).String()
		}
		resume := f.pause(replicaOf(ctx, t, f, c, "b"))
		within(t, 100*time.Millisecond, func() error { _, err := c.GetEach(ctx, keys...); return err })
		resume()
		if time.Sleep(time.Second); len(f.received("WP.GET")) > reads+reads/5 {
			t.Errorf("servers got %d reads for %d", len(f.received("WP.GET")), reads)
		}
	})
}
