package client_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

func TestFarSlowerNearestServerIsLeftAndTakenBack(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		shareAfter := func(settle time.Duration) float64 {
			shareOfFirst(ctx, t, f, c, settle)
			return shareOfFirst(ctx, t, f, c, 2*time.Second)
		}
		f.lagAll(quick)
		creep(f.lagAll, 20*time.Millisecond)
		shareOfFirst(ctx, t, f, c, 2*time.Second)
		if f.lagOne("n0:1", 40*time.Millisecond); shareAfter(3*time.Second) != 1 {
			t.Error("n0 was left, though only twice as slow as the others")
		}
		if f.lagOne("n0:1", 60*time.Millisecond); shareAfter(3*time.Second) != 0 {
			t.Error("n0 was kept, though three times as slow")
		}
		if f.lagOne("n0:1", 20*time.Millisecond); shareAfter(2*time.Second) != 1 {
			t.Error("n0 was not taken back")
		}
	})
}

// Round trips take 20 ms, and every server stalls for 20 to 50 ms several times a second.
func TestSaturatedRegionGetsNoCopiesAndFewPings(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.lagAll(quick)
		creep(f.lagAll, 20*time.Millisecond)
		crowd(ctx, t, f, c, 1200*time.Millisecond)
		const span = 3 * time.Second
		for i := range 20 {
			time.AfterFunc(time.Duration(i)*span/20, func() {
				time.AfterFunc(time.Duration(20+i*13%31)*time.Millisecond, f.pause(fakeAddr(i%2)))
			})
		}
		before, pings := c.Stats(), len(f.received("PING"))
		crowd(ctx, t, f, c, span)
		after, pings := c.Stats(), len(f.received("PING"))-pings
		if after.Hedges != before.Hedges || after.Failovers != before.Failovers || pings > 30 {
			t.Errorf("%d PINGs, from %+v to %+v", pings, before, after)
		}
	})
}

func TestStutteringServerStaysOutOfUse(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		const stall, period = 150 * time.Millisecond, 250 * time.Millisecond
		for i := range 40 {
			time.AfterFunc(time.Duration(i)*period, func() { time.AfterFunc(stall, f.pause("n0:1")) })
		}
		shareOfFirst(ctx, t, f, c, 3*time.Second)
		if share := shareOfFirst(ctx, t, f, c, 7*time.Second); share > 0.1 {
			t.Errorf("n0 stands still most of the time, and got %.2f of the reads", share)
		}
		time.Sleep(2 * time.Second)
		if share := shareOfFirst(ctx, t, f, c, time.Second); share != 1 {
			t.Errorf("n0 has recovered, and got %.2f of the reads", share)
		}
	})
}

func TestTraceAddsUpEveryAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, traced := newRegion(t), client.Call{}
		c, ctx := f.dial(t, client.Options{Trace: func(_ context.Context, call client.Call) { traced = call }})
		f.answerWith(func(r request) string {
			if r.words[0] != "WP.GET" {
				return ""
			}
			reply := fmt.Sprintf("*2\r\n$%d\r\n%[2]s\r\n$1\r\nk\r\n", len(tokenAt(0, 1)), tokenAt(0, 1))
			if len(f.received("WP.GET")) < 3 {
				reply = "-TRYAGAIN not yet\r\n"
			}
			return "+WAITED 1000\r\n" + reply
		})
		began := time.Now()
		must(t, get(ctx, c, "k")())
		if traced.Attempts != 3 || traced.TokenWait != 3*time.Millisecond || traced.Waited < time.Since(began)-quick {
			t.Errorf("after %v: %+v", time.Since(began), traced)
		}
	})
}
