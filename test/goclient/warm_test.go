package goclient

import (
	"context"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestAnExpiredRowOutranksItsKeysOthers(t *testing.T) {
	cache := devtest.Start(t, devtest.Options{Regions: 1, Nodes: 3, NoRace: true}).Client("us-east-1")
	ctx, past := client.WithSession(t.Context(), client.NewSession()), time.Now().Add(-time.Hour)
	rows := []client.Row{
		{Key: "first", Expires: past},
		{Key: "higher first", Revision: 2, Expires: past},
		{Key: "higher last", Revision: 1},
		{Key: "lower first", Revision: 1, Expires: past},
		{Key: "fills the page", Value: make([]byte, 1<<20)},
		{Key: "first"},
		{Key: "higher first", Revision: 1},
		{Key: "higher last", Revision: 2, Expires: past},
		{Key: "lower first", Revision: 2},
	}
	done, err := cache.Warm(ctx, func(yield func(client.Row, error) bool) {
		for i := 0; i < len(rows) && yield(rows[i], nil); {
			i++
		}
	}, client.WarmOptions{From: client.Primary})
	if err != nil || done != (client.Warmed{Cached: 3, Skipped: 2, Expired: 4}) {
		t.Errorf("got %+v, %v", done, err)
	}
	for key, want := range map[string]bool{"first": false, "higher first": false, "higher last": false, "lower first": true} {
		if _, found, err := cache.Get(ctx, key); found != want || err != nil {
			t.Errorf("%s: found is %v, with error %v", key, found, err)
		}
	}
}

func TestTheHighestRevisionIsKeptAfterARowWithNone(t *testing.T) {
	cache := devtest.Start(t, devtest.Options{Regions: 1, Nodes: 3, NoRace: true}).Client("us-east-1")
	ctx := client.WithSession(t.Context(), client.NewSession())
	_, err := cache.GetOrLoad(ctx, "fare", 200*time.Millisecond, func(context.Context) ([]byte, error) { return []byte("loaded"), nil })
	testutil.NoError(t, err)
	time.Sleep(3 * time.Second) // it expires, and is freed
	_, err = cache.Warm(ctx, func(yield func(client.Row, error) bool) {
		for _, revision := range []byte{0, 2, 3} {
			row := client.Row{Key: "fare", Value: []byte{revision}, Revision: int64(revision)}
			if !yield(row, nil) || !yield(client.Row{Key: "fills the page", Value: make([]byte, 1<<20)}, nil) {
				return
			}
		}
	}, client.WarmOptions{From: client.Primary})
	testutil.NoError(t, err)
	if got, _, err := cache.Get(ctx, "fare"); string(got) != "\x03" {
		t.Errorf("got %v, %v", got, err)
	}
}

// The first warm's window opens just before the second's row is cached.
func TestAnOverlappingWarmReplacesNoRowWithoutARevision(t *testing.T) {
	cache := devtest.Start(t, devtest.Options{Regions: 1, Nodes: 3, NoRace: true}).Client("us-east-1")
	ctx := client.WithSession(t.Context(), client.NewSession())
	warm := func(row client.Row, age time.Duration) {
		_, err := cache.Warm(ctx, func(yield func(client.Row, error) bool) { yield(row, nil) }, client.WarmOptions{Age: age})
		testutil.NoError(t, err)
	}
	for age := time.Millisecond; age < 60*time.Millisecond; age += 13 * time.Millisecond {
		key, began := age.String(), time.Now()
		warm(client.Row{Key: key, Value: []byte("455")}, age)
		time.Sleep(300 * time.Millisecond)
		warm(client.Row{Key: key, Value: []byte("399"), Revision: 5}, time.Since(began)-230*time.Millisecond)
		if got, _, err := cache.Get(ctx, key); string(got) != "455" {
			t.Errorf("got %q, %v", got, err)
		}
	}
}
