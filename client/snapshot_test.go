package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestViewsAreJoinedOnlyIfEachCoversTheOthers(t *testing.T) {
	for slack, wantMGets := range map[stamp.Time]int{0: 1, 10: 0} {
		scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
			f.with(func() { f.viewSlack = slack })
			keys := []string{"a", "b", "d", "c"} // in slots of both groups, alternately
			values, err := c.MGet(ctx, keys...)
			must(t, err)
			for i, key := range keys {
				if string(values[i]) != key {
					t.Errorf("value %d is %q, want %q", i, values[i], key)
				}
			}
			wantViews := 2 + 4*wantMGets // a server is asked only after three tries
			if views, mgets := len(f.received("WP.VIEW")), len(f.received("WP.MGET")); views != wantViews || mgets != wantMGets {
				t.Errorf("with slack %d: %d views and %d MGETs, want %d and %d", slack, views, mgets, wantViews, wantMGets)
			}
		})
	}
}

func TestSecondTryAtViewsNeedsNoServerToJoinThem(t *testing.T) {
	scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		// The first view of "a" ends before that of "b" begins.
		early, late, far := tokenAt(0, 100), tokenAt(0, 200), tokenAt(0, 300)
		f.answerWith(func(r request) string {
			switch {
			case r.words[0] != "WP.VIEW":
				return ""
			case r.words[2] == late:
				return string(resp.AppendCommand(nil, late, far, "new "+r.words[1]))
			case r.words[1] == "a":
				return string(resp.AppendCommand(nil, early, early, "old a"))
			}
			return string(resp.AppendCommand(nil, late, far, "old b"))
		})
		values, err := c.MGet(ctx, "a", "b")
		must(t, err)
		if got := fmt.Sprintf("%s", values); got != "[new a new b]" {
			t.Errorf("read %s", got)
		}
		if views, mgets := f.received("WP.VIEW"), f.received("WP.MGET"); len(views) != 4 || len(mgets) != 0 {
			t.Errorf("sent %v and %v, want two views of each group and no WP.MGET", views, mgets)
		}
	})
}

func TestViewsAreNotJoinedIfOneFallsShortInAnyWay(t *testing.T) {
	past := token.Token{Cluster: 7, Now: 150, Cut: stamp.Vector{100, 100}}
	for name, c := range map[string]struct {
		until     token.Token
		wantMGets int
	}{
		"just far enough":         {past, 0},
		"short in this region":    {token.Token{Cluster: 7, Now: 150, Cut: stamp.Vector{99, 100}}, 1},
		"short in another region": {token.Token{Cluster: 7, Now: 150, Cut: stamp.Vector{100, 99}}, 1},
		"short in time":           {token.Token{Cluster: 7, Now: 149, Cut: past.Cut}, 1},
	} {
		for _, short := range []string{"a", "b"} {
			scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, cl *client.Client) {
				f.answerWith(func(r request) string {
					if r.words[0] != "WP.VIEW" {
						return ""
					} else if r.words[1] == short {
						return string(resp.AppendCommand(nil, tokenAt(0, 1), c.until.String(), "value"))
					}
					return string(resp.AppendCommand(nil, past.String(), past.String(), "value"))
				})
				_, err := cl.MGet(ctx, "a", "b")
				if mgets := len(f.received("WP.MGET")); mgets != c.wantMGets || err != nil {
					t.Errorf("the view of %s is %s: %d WP.MGETs and error %v, want %d", short, name, mgets, err, c.wantMGets)
				}
			})
		}
	}
}

func TestViewsFromBothSidesOfALossAreNotJoined(t *testing.T) {
	scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		before, after := token.Token{Cluster: 7, Now: 100, Cut: stamp.Vector{100}}, token.Token{Cluster: 7, Era: 200}
		f.answerWith(func(r request) string {
			switch {
			case r.words[0] != "WP.VIEW":
				return ""
			case r.words[2] != token.New:
				return "-LOST the token may depend on writes that were destroyed\r\n"
			case r.words[1] == "a":
				return string(resp.AppendCommand(nil, before.String(), before.String(), "value"))
			}
			return string(resp.AppendCommand(nil, after.String(), tokenAt(0, 300), "value"))
		})
		if values, err := c.MGet(ctx, "a", "b"); !errors.Is(err, client.ErrLost) {
			t.Errorf("read %q with error %v, want LOST", values, err)
		}
	})
}

func TestKeysOfOneGroupNeedNoViews(t *testing.T) {
	scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		_, err := c.MGet(ctx, "b", "c")
		if views, mgets := f.received("WP.VIEW"), f.received("WP.MGET"); len(views) != 0 || len(mgets) != 1 || err != nil {
			t.Errorf("sent %v and %v, and got error %v", views, mgets, err)
		}
	})
}
