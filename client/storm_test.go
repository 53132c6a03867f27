package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

func TestHedgeStormEndsAndAPausedServerIsStillLeft(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		const stall, bursts, keys = 150 * time.Millisecond, 12, 1000
		burst := func() {
			_, err := c.GetEach(ctx, make([]string, keys)...)
			must(t, err)
			f.with(func() { f.log = nil })
		}
		storm := func() (hedges uint64) {
			before := c.Stats().Hedges
			for range bursts {
				for n := range 6 {
					time.AfterFunc(stall, f.pause(fakeAddr(n)))
				}
				burst()
				time.Sleep(time.Second)
			}
			return c.Stats().Hedges - before
		}
		leavePaused := func() time.Duration {
			began, resume := time.Now(), f.pause(replicaOf(ctx, t, f, c, "b"))
			must(t, get(ctx, c, "b")())
			defer time.Sleep(2 * time.Second)
			defer resume()
			return time.Since(began)
		}
		for range 3 {
			leavePaused() // so that the fallbacks have been heard from
		}
		fresh := leavePaused()

		early, late := storm(), storm()
		if early == 0 || late > bursts*keys/4 {
			t.Errorf("%d hedges and then %d, each for %d reads; want some, and then few", early, late, bursts*keys)
		}
		atOnce := leavePaused()
		if atOnce > 3*stall {
			t.Errorf("just after stalls of %v, leaving a paused server took %v", stall, atOnce)
		}
		for range 4 * bursts {
			burst()
		}
		later := leavePaused()
		if later > stall/2 {
			t.Errorf("after calm work, leaving a paused server took %v", later)
		}
		t.Logf("%d and %d hedges; a paused server was left in %v before, %v just after and %v later", early, late, fresh, atOnce, later)
	})
}

func TestThousandsOfStrandedCallsRetryRarelyAndOutliveTheCut(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		const calls, cut = 3000, 4500 * time.Millisecond
		f.answerWith(func(r request) string { return map[string]string{"WP.GET": "-TRYAGAIN cut off\r\n"}[r.words[0]] })
		time.AfterFunc(cut, func() { f.answerWith(nil) })
		var callers sync.WaitGroup
		for range calls {
			callers.Go(func() { within(t, client.DefaultTimeout, get(ctx, c, "k")) })
		}
		callers.Wait()
		if retries := c.Stats().Retries; retries > 8*calls {
			t.Errorf("%d retries of %d calls", retries, calls)
		}
	})
}
