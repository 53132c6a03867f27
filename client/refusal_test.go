package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

func TestCutOffServerIsLeft(t *testing.T) {
	for _, routing := range []client.Routing{client.Nearest, client.Direct} {
		scripted(t, client.Options{Routing: routing}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
			f.answerWith(func(r request) string {
				if r.addr == "n0:1" && slices.Contains([]string{"WP.SET", "WP.GET", "CLUSTER"}, r.words[0]) {
					return "-CLUSTERDOWN this node is cut off\r\n"
				}
				return ""
			})
			for range 20 {
				must(t, c.Set(ctx, "b", nil, 0)) // n0 holds this key
				_, _, err := c.Get(ctx, "b")
				must(t, err)
			}
			if got := c.Stats().Refusals["CLUSTERDOWN"]; got != 1 {
				t.Errorf("the server refused %d calls, want only the first", got)
			}
		})
	}
}

func TestShortTTLIsNotSpentAtACutOffServerAgain(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.answerWith(func(r request) string {
			if r.addr != "n0:1" || r.words[0] != "WP.SET" {
				return judgeID(r, 0)
			}
			time.Sleep(100 * time.Millisecond)
			return "-TRYAGAIN no replica answered\r\n"
		})
		within(t, 110*time.Millisecond, func() error { return c.Set(ctx, "hold", nil, 50*time.Millisecond) })
	})
}

func TestConnectionClosedAfterLostFailsOnlyThatSession(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.answerWith(func(r request) string {
			if !slices.Contains(r.words, "lost") {
				return ""
			}
			time.AfterFunc(time.Microsecond, func() { f.kill(r.addr) })
			return "-LOST writes were destroyed\r\n"
		})
		var others sync.WaitGroup
		others.Go(func() {
			if err := c.Set(client.WithSession(ctx, client.NewSession()), "slow", nil, 0); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(time.Millisecond)
		_, _, err := c.Get(ctx, "lost")
		wantError(t, err, client.ErrLost)
		others.Wait()
		if sets := f.received("WP.SET"); len(sets) != 2 || !slices.Equal(sets[0].words, sets[1].words) {
			t.Errorf("want the same write twice, got %v", sets)
		}
	})
}

func TestLoadedRowIsReturnedThoughItsFillIsRefused(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.answerWith(func(r request) string { return map[string]string{"WP.FILL": "-TRYAGAIN later\r\n"}[r.words[0]] })
		row, err := c.GetOrLoad(ctx, "absent", 0, func(context.Context) ([]byte, error) { return []byte("row"), nil })
		if string(row) != "row" || err != nil {
			t.Errorf("got %q, %v", row, err)
		}
	})
}

func TestABusyServerIsLeftOnlyIfItsRefusalsAreCommon(t *testing.T) {
	for every, left := range map[int]bool{300: false, 11: true} {
		scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
			readsOver(ctx, t, c, time.Second, quick)
			reads := 0
			f.answerWith(func(r request) string {
				if r.addr == "n0:1" && r.words[0] == "WP.GET" {
					if reads++; reads%every == 0 {
						return "-TRYAGAIN late\r\n"
					}
				}
				return ""
			})
			readsOver(ctx, t, c, 3*time.Second, quick)
			if stats := c.Stats(); left && reads > 750 || !left && stats.Failovers > 0 {
				t.Errorf("refusing one in %d, it got %d reads of 3,000: %+v", every, reads, stats)
			}
		})
	}
}
