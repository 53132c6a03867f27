package client_test

import (
	"context"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/stamp"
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
