package wptest_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wptest"
)

func TestWarmLoadsTheMissingKeysAndLosesToDeletesDuringTheLoad(t *testing.T) {
	cache, ctx, other := wptest.New(t), begin(t), begin(t)
	set(ctx, t, cache, "kept", "kept")
	errBefore := errors.Join(cache.Del(ctx, "before"), cache.DelRow(ctx, "revised", 2))
	keys := []string{"kept", "before", "during", "own", "revised", "no row"}
	load := func(_ context.Context, from client.Source, missing []string) (map[string]client.Loaded, error) {
		if from != client.Primary || !slices.Equal(missing, keys[1:]) {
			t.Errorf("the loader is asked for %q from source %d", missing, from)
		}
		rows := map[string]client.Loaded{}
		for _, key := range keys[:len(keys)-1] {
			rows[key] = client.Loaded{Value: []byte("row"), Revision: 1}
		}
		return rows, errors.Join(cache.Del(other, "during"), cache.Del(ctx, "own"))
	}
	done, err := cache.Warm(ctx, slices.Values(keys), client.WarmOptions{TTL: time.Hour}, load)
	if err = errors.Join(errBefore, err); err != nil || done != (client.Warmed{Cached: 4, Skipped: 2}) {
		t.Fatalf("got %+v, %v", done, err)
	}
	cache.Settle()
	for i, value := range []string{"kept", "row", "", "", "", ""} {
		want(ctx, t, cache, keys[i], value)
	}
	cache.Advance(time.Hour)
	want(ctx, t, cache, "before", "")
}
