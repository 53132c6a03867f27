package client_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// within fails the test if call fails or takes more fake time than limit.
func within(t *testing.T, limit time.Duration, call func() error) {
	t.Helper()
	start := time.Now()
	if err := call(); err != nil || time.Since(start) > limit {
		t.Errorf("got %v after %v, want success within %v", err, time.Since(start), limit)
	}
}

func get(ctx context.Context, c *client.Client, key string) func() error {
	return func() error {
		value, _, err := c.Get(ctx, key)
		if err == nil && string(value) != key {
			return fmt.Errorf("read %q for %q", value, key)
		}
		return err
	}
}

func lastRead(f *fakeRegion) request {
	reads := f.received("WP.GET")
	return reads[len(reads)-1]
}

func TestSilentServerIsLeftAndTakenBack(t *testing.T) {
	for _, routing := range []client.Routing{client.Nearest, client.Direct} {
		scripted(t, client.Options{Routing: routing}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
			resume := f.pause("n0:1")
			within(t, 5*time.Millisecond, func() error { return c.Set(ctx, "b", nil, 0) })
			if sets := f.received("WP.SET"); len(sets) != 2 || sets[0].addr == sets[1].addr || !slices.Equal(sets[0].words, sets[1].words) {
				t.Errorf("want one write on two servers, got %v", sets)
			}
			for range 200 {
				within(t, 0, get(ctx, c, "b"))
				time.Sleep(10 * time.Millisecond)
			}
			resume()
			time.Sleep(2 * time.Second)
			within(t, 0, get(ctx, c, "b"))
			if stats := c.Stats(); lastRead(f).addr != "n0:1" || stats.Hedges != 1 || stats.Failovers != 1 {
				t.Errorf("the last read was %v, after %+v", lastRead(f), stats)
			}
		})
	}
}

func TestDeadServerIsLeftAtOnceAndDialledRarely(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.pause("n0:1")
		time.AfterFunc(time.Millisecond, func() { f.kill("n0:1") })
		within(t, time.Millisecond, get(ctx, c, "a"))
		for range 1000 {
			within(t, 0, get(ctx, c, "a"))
			time.Sleep(10 * time.Millisecond)
		}
		f.with(func() {
			if dials := len(f.sockets["n0:1"]); dials > 40 {
				t.Errorf("%d dials in 10 s", dials)
			}
			clear(f.dead)
			clear(f.paused)
		})
		time.Sleep(2 * time.Second)
		if within(t, 0, get(ctx, c, "a")); lastRead(f).addr != "n0:1" {
			t.Errorf("reads still go to %s", lastRead(f).addr)
		}
	})
}

func TestWaitingReadIsNoSilenceAndBlocksNobody(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, _ *fakeRegion, c *client.Client) {
		var wg sync.WaitGroup
		for range 3 {
			wg.Go(func() { within(t, 90*time.Millisecond, get(ctx, c, "slow")) })
			synctest.Wait()
			within(t, 0, get(ctx, c, "behind"))
			within(t, 0, get(ctx, c, "later"))
		}
		wg.Wait()
		if stats := c.Stats(); stats.Failovers != 0 || stats.Hedges != 0 {
			t.Errorf("%+v", stats)
		}
	})
}

func TestDistantServerIsNotSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t)
		f.delay = 40 * time.Millisecond
		c, ctx := f.dial(t, client.Options{})
		for range 20 {
			within(t, f.delay, get(ctx, c, "a"))
		}
		if stats := c.Stats(); stats.Failovers != 0 || stats.Hedges != 0 {
			t.Errorf("%+v", stats)
		}
	})
}

func TestSlowRegionGetsFewHedges(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		// Every server in turn stalls for 30 ms, again and again.
		const rounds, keys = 100, 500
		for range rounds {
			for n := range 6 {
				time.AfterFunc(30*time.Millisecond, f.pause(fmt.Sprintf("n%d:1", n)))
			}
			_, err := c.GetEach(ctx, make([]string, keys)...)
			must(t, err)
			time.Sleep(200 * time.Millisecond)
		}
		if hedges := c.Stats().Hedges; hedges > 2000+rounds*keys/20+2*keys {
			t.Errorf("%d hedges for %d reads", hedges, rounds*keys)
		}
	})
}

func TestRefusalsAreRetriedElsewhere(t *testing.T) {
	for _, prefix := range []string{"TRYAGAIN", "BUSY", "LOADING"} {
		scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
			f.answerWith(func(r request) string {
				if r.addr == "n0:1" && slices.Contains(r.words, "b") {
					return "-" + prefix + " not now\r\n"
				}
				return ""
			})
			if values, err := c.GetEach(ctx, "a", "b", "c"); fmt.Sprintf("%s", values) != "[a b c]" || err != nil || c.Stats().Retries != 1 {
				t.Errorf("%s: got %s, %v, %+v", prefix, values, err, c.Stats())
			}
			if session, _ := client.SessionFrom(ctx); session.Refusals() != 1 {
				t.Errorf("%s: the session counts %d refusals", prefix, session.Refusals())
			}
		})
	}
}

func TestRetriesEndAtTheTimeout(t *testing.T) {
	scripted(t, client.Options{Timeout: time.Second}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.answerWith(func(r request) string { return map[string]string{"WP.DEL": "-TRYAGAIN cut off\r\n"}[r.words[0]] })
		start := time.Now()
		wantError(t, c.Del(ctx, "k"), client.ErrTryAgain)
		dels := f.received("WP.DEL")
		if took := time.Since(start); took > time.Second || len(dels) < 5 || len(dels) > 20 || !slices.Equal(dels[0].words, dels[len(dels)-1].words) {
			t.Errorf("after %v: %v", took, dels)
		}
	})
}

func TestCallsEndWhenNobodyAnswers(t *testing.T) {
	scripted(t, client.Options{Timeout: time.Second}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		for n := range 6 {
			f.pause(fmt.Sprintf("n%d:1", n))
		}
		start := time.Now()
		wantError(t, c.Del(ctx, "k"), client.ErrUnavailable)
		if took := time.Since(start); took > 1100*time.Millisecond {
			t.Errorf("took %v", took)
		}
		short, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		wantError(t, c.Del(short, "k"), context.DeadlineExceeded)
		time.AfterFunc(time.Millisecond, func() { _ = c.Close() })
		wantError(t, c.Del(ctx, "k"), client.ErrClosed)
		wantError(t, c.Del(ctx, "k"), client.ErrClosed)
	})
}

func idTime(r request) time.Time {
	digits, _, _ := strings.Cut(r.words[slices.Index(r.words, "ID")+1], "-")
	micros, _ := strconv.ParseInt(digits, 10, 64)
	return time.UnixMicro(micros)
}

func TestWriteIDsFollowTheServersTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t)
		f.skew = 8 * time.Hour
		c, ctx := f.dial(t, client.Options{})
		must(t, c.Del(ctx, "k"))
		if got := idTime(f.received("WP.DEL")[0]); !got.Equal(time.Now().Add(f.skew)) {
			t.Errorf("the ID is %v from the local clock", time.Until(got))
		}
		f.answerWith(func(r request) string {
			if r.words[0] == "WP.DEL" && time.Until(idTime(r)) > time.Second {
				return fmt.Sprintf("-BADID from the future; server time %d\r\n", time.Now().UnixMicro())
			}
			return ""
		})
		within(t, 0, func() error { return c.Del(ctx, "k") })
	})
}

func TestIDIsKeptWhileACopyMayLand(t *testing.T) {
	scripted(t, client.Options{Timeout: time.Second}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.pause("n0:1")
		f.answerWith(func(r request) string {
			return map[string]string{"WP.DEL": "-BADID old; server time 5\r\n"}[r.words[0]]
		})
		wantError(t, c.Del(ctx, "k"), client.ErrBadID)
		dels := f.received("WP.DEL")
		for _, r := range dels {
			if !slices.Equal(r.words, dels[0].words) {
				t.Fatalf("%v was resent as %v", dels[0], r)
			}
		}
	})
}

func TestRestingReplicaComesBeforeAServerThatForwards(t *testing.T) {
	scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		resumeAt := time.Now().Add(900 * time.Millisecond)
		for n := range 3 {
			time.AfterFunc(time.Until(resumeAt), f.pause(fmt.Sprintf("n%d:1", n)))
		}
		// The first read waits until their silence can no longer be put down to load.
		within(t, 400*time.Millisecond, get(ctx, c, "b"))
		for range 5 {
			if within(t, 0, get(ctx, c, "b")); lastRead(f).addr < "n3" {
				t.Fatalf("with every seat silent, a read went to %s", lastRead(f).addr)
			}
		}
		time.Sleep(time.Until(resumeAt) + 10*time.Millisecond) // they answer again, and have only begun to rest
		if must(t, get(ctx, c, "b")()); lastRead(f).addr >= "n3" {
			t.Errorf("with every seat answering, a read went to %s", lastRead(f).addr)
		}
	})
}

func TestLargeValueIsResentOnlyAfterALongSilence(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		set := func() error { return c.Set(ctx, "b", make([]byte, 1<<20), 0) }
		time.AfterFunc(50*time.Millisecond, f.pause("n0:1"))
		if must(t, set()); c.Stats().Hedges != 0 || c.Stats().Failovers != 0 {
			t.Errorf("after a short stall: %+v", c.Stats())
		}
		f.pause("n0:1")
		within(t, 210*time.Millisecond, set)
	})
}
