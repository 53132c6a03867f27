package wptest_test

import (
	"iter"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestAWatchsSessionAloneSeesWhatItHears(t *testing.T) {
	cache := wptest.New(t)
	writing, watching := begin(t), begin(t)
	listen := func(opts client.WatchOptions) (expect func(client.EventKind, string) client.Event) {
		next, stop := iter.Pull2(cache.Watch(watching, opts))
		t.Cleanup(stop)
		return func(kind client.EventKind, key string) client.Event {
			t.Helper()
			e, err, _ := next()
			for e.Kind == client.EventProgress {
				e, err, _ = next()
			}
			if err != nil || e.Kind != kind || e.Key != key {
				t.Fatalf("heard %+v, %v; want %s of %q", e, err, kind, key)
			}
			return e
		}
	}
	expect := listen(client.WatchOptions{Prefix: "fare:"})
	expect(client.EventReset, "")
	set(writing, t, cache, "other", "1")
	testutil.NoError(t, cache.Set(writing, "fare:1", []byte("455"), time.Minute))
	expect(client.EventSet, "fare:1")
	want(watching, t, cache, "fare:1", "455")
	want(watching, t, cache, "other", "1")
	want(begin(t), t, cache, "fare:1", "")
	cache.Advance(time.Minute)
	cursor := expect(client.EventExpired, "fare:1").Cursor
	testutil.NoError(t, cache.Del(writing, "fare:2"))
	listen(client.WatchOptions{Keys: []string{"fare:1", "fare:2"}, From: cursor})(client.EventDel, "fare:2")
}
