package client_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// scripted runs a test in fake time, with a client of n0.
func scripted(t *testing.T, opts client.Options, test func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t)
		c, ctx := f.dial(t, opts)
		test(ctx, t, f, c)
	})
}

func TestCommandsOnTheWire(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		session, _ := client.SessionFrom(ctx)
		const id = `ID \d+-[0-9a-f]{16}`
		for _, step := range []struct {
			call func() error
			want string
		}{
			{func() error { return c.Set(ctx, "k", []byte("v"), 0) }, "WP.SET k v TOKEN " + id},
			{func() error { return c.Set(ctx, "k", []byte("v"), 1500*time.Microsecond) }, "WP.SET k v TOKEN PX 2 " + id},
			{func() error { return c.Del(ctx, "k") }, "WP.DEL k TOKEN " + id},
			{func() error { _, _, err := c.Get(ctx, "k"); return err }, "WP.GET k TOKEN"},
			{func() error { _, err := c.MGet(ctx, "a", "b"); return err }, "WP.MGET a b TOKEN"},
		} {
			before := session.Export()
			must(t, step.call())
			sent := f.received(strings.Fields(step.want)[0])
			got := strings.Join(sent[len(sent)-1].words, " ")
			if !regexp.MustCompile("^" + strings.Replace(step.want, "TOKEN", before, 1) + "$").MatchString(got) {
				t.Errorf("sent %q, want %q", got, step.want)
			}
			if session.Export() == before {
				t.Errorf("%s left the session's token as it was", got)
			}
		}
	})
}

func TestEmptyValueIsNoMiss(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		if _, found, err := c.Get(ctx, ""); !found || err != nil {
			t.Errorf("empty value: found = %v, err = %v", found, err)
		}
		f.answerWith(func(request) string { return "*2\r\n$3\r\nnew\r\n$-1\r\n" })
		if _, found, err := c.Get(ctx, "k"); found || err != nil {
			t.Errorf("miss: found = %v, err = %v", found, err)
		}
	})
}

func TestParallelReadsAllReachTheSession(t *testing.T) {
	scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		// Reading key r depends on region r alone.
		f.answerWith(func(r request) string {
			if r.words[0] != "WP.GET" {
				return ""
			}
			time.Sleep(100 * time.Microsecond)
			return string(resp.AppendCommand(nil, tokenAt(stamp.Region(r.words[1][0]-'0'), 9), r.words[1]))
		})
		var wg sync.WaitGroup
		for _, keys := range [][]string{{"0", "1", "2"}, {"3"}, {"4", "5", "4", "6"}, {"7"}} {
			wg.Go(func() {
				if got, err := c.GetEach(ctx, keys...); err != nil || fmt.Sprintf("%s", got) != fmt.Sprint(keys) {
					t.Errorf("GetEach(%v) = %s, %v", keys, got, err)
				}
			})
		}
		wg.Wait()
		session, _ := client.SessionFrom(ctx)
		if got := cutOf(t, session); got != (stamp.Vector{9, 9, 9, 9, 9, 9, 9, 9}) {
			t.Errorf("the session has seen %v", got)
		}
	})
}

func TestBadInputIsNotSent(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, _ *fakeRegion, c *client.Client) {
		before := c.Stats().Commands
		wantError(t, c.Del(t.Context(), "k"), client.ErrNoSession)
		wantError(t, c.Del(ctx, strings.Repeat("k", 4097)), client.ErrInvalid)
		wantError(t, c.Set(ctx, "k", make([]byte, 4<<20+1), 0), client.ErrInvalid)
		wantError(t, c.Set(ctx, "k", nil, -time.Second), client.ErrInvalid)
		_, err := c.MGet(ctx, make([]string, 4097)...)
		wantError(t, err, client.ErrInvalid)
		if values, err := c.MGet(ctx); len(values) != 0 || err != nil || c.Stats().Commands != before {
			t.Errorf("got %v, %v, and %d commands sent", values, err, c.Stats().Commands-before)
		}
	})
}

func TestFinalErrorsAreNotRetried(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		for prefix, want := range map[string]error{"LOST": client.ErrLost, "OOM": client.ErrOOM, "BADTOKEN": client.ErrBadToken} {
			f.answerWith(func(request) string { return "-" + prefix + " why\r\n" })
			wantError(t, c.Del(ctx, "k"), want)
			if stats := c.Stats(); stats.Retries != 0 || stats.Refusals[prefix] != 1 {
				t.Errorf("%s: %+v", prefix, stats)
			}
		}
		f.answerWith(func(request) string { return ":1\r\n" })
		if _, _, err := c.Get(ctx, "k"); err == nil || !strings.Contains(err.Error(), "wrong shape") {
			t.Errorf("a foreign reply gave %v", err)
		}
	})
}

func TestGetOrLoad(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		down := errors.New("the database is down")
		_, err := c.GetOrLoad(ctx, "absent", 0, func(context.Context) ([]byte, error) { return nil, down })
		wantError(t, err, down)
		if fills := f.received("WP.FILL"); len(fills) != 1 || !slices.Equal(fills[0].words[4:], []string{"ticket", "ABSENT"}) {
			t.Errorf("an error, which may mean that there is no row, led to %v", fills)
		}
		for i, answer := range []string{"", "-BADID the ticket is too old; server time 5\r\n", "-OOM full\r\n"} {
			f.answerWith(func(r request) string { return map[string]string{"WP.FILL": answer}[r.words[0]] })
			value, err := c.GetOrLoad(ctx, "absent", time.Second, func(context.Context) ([]byte, error) { return []byte("row"), nil })
			fills := f.received("WP.FILL")
			if string(value) != "row" || err != nil || len(fills) != i+2 || !slices.Equal(fills[i+1].words[4:], []string{"ticket", "PX", "1000"}) {
				t.Errorf("answer %q: got %q, %v after %v", answer, value, err, fills)
			}
		}
	})
}

func TestDirectRoutingSendsAHotKeysReadsToTheNearestServer(t *testing.T) {
	scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		nearest := func(callers int, key func(int) string) (n int) {
			f.with(func() { f.log = nil })
			var wg sync.WaitGroup
			for i := range callers {
				wg.Go(func() {
					if _, _, err := c.Get(client.WithSession(ctx, client.NewSession()), key(i)); err != nil {
						t.Error(err)
					}
				})
			}
			wg.Wait()
			return len(slices.DeleteFunc(f.received("WP.GET"), func(r request) bool { return r.addr != "n0:1" }))
		}
		// The tag's slot is among those that n0 does not hold.
		hot, spread := func(int) string { return "{a}" }, func(i int) string { return fmt.Sprint("{a}", i) }
		nearest(1, hot)
		f.with(func() {
			for _, addr := range []string{"n0:1", "n3:1", "n4:1", "n5:1"} {
				f.lag[addr] = 500 * time.Microsecond
			}
		})
		if got := [...]int{nearest(100, spread), nearest(100, hot), nearest(1, hot)}; got != [...]int{0, 84, 0} {
			t.Errorf("the nearest server got %v of the reads: of many keys, of one, and of one alone", got)
		}
	})
}

func TestDirectRoutingKeepsToOneReplicaOfEachGroup(t *testing.T) {
	scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		// The slots of "b" and "c" are in the lower half, "a" and "d" in the upper.
		_, err := c.GetEach(ctx, "a", "b", "c", "d")
		must(t, err)
		_, err = c.MGet(ctx, "b", "a", "d")
		must(t, err)
		went := map[string]string{}
		for _, r := range f.received("WP.GET") {
			went[r.words[1]] = r.addr
		}
		if went["b"] != "n0:1" || went["c"] != "n0:1" || went["a"] < "n3" || went["d"] != went["a"] || f.received("WP.MGET")[0].addr != went["a"] {
			t.Errorf("reads went to %v, and the snapshot to %v", went, f.received("WP.MGET"))
		}
	})
}

func TestDialNamesWhatIsWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t)
		f.kill("n1:1")
		f.answerWith(func(r request) string { return map[string]string{"AUTH": "-WRONGPASS no\r\n"}[r.words[0]] })
		for want, opts := range map[string]client.Options{
			"Addrs is empty":     {},
			"missing port":       {Addrs: []string{"n0"}},
			"connection refused": {Addrs: []string{"n1:1"}},
			"WRONGPASS":          {Addrs: []string{"n0:1"}, Password: "guess"},
		} {
			opts.DialContext = f.connect
			start := time.Now()
			if _, err := client.Dial(t.Context(), opts); err == nil || !strings.Contains(err.Error(), want) || time.Since(start) > time.Second {
				t.Errorf("got %v after %v, want %q", err, time.Since(start), want)
			}
		}
		f.pause("n2:1")
		f.dial(t, client.Options{Addrs: []string{"n1:1", "n2:1", "n3:1"}})
	})
}

func TestOOMIsOnlyForAWriteThatCannotHaveLanded(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		var tries atomic.Int32
		f.answerWith(func(request) string {
			if tries.Add(1) == 1 {
				return "-TRYAGAIN it may have taken effect\r\n"
			}
			return "-OOM full\r\n"
		})
		if err := c.Set(ctx, "k", nil, 0); errors.Is(err, client.ErrOOM) || !errors.Is(err, client.ErrTryAgain) {
			t.Errorf("got %v", err)
		}
		wantError(t, c.Set(ctx, "k", nil, 0), client.ErrOOM)
	})
}
