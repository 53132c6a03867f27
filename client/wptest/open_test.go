package wptest_test

import (
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// This shows a bug that is still open.
func TestMessageIsStaleOnceItsWorkerHasReadAnyKeySinceALaterWrite(t *testing.T) {
	cache, sender, message := wptest.New(t), begin(t), client.MapCarrier{}
	testutil.NoError(t, client.Inject(sender, message))
	worker := testutil.Must(client.WithMessageID(begin(t), message, time.Now(), 0))
	set(worker, t, cache, "seat", "12A")
	set(sender, t, cache, "hold", "cancelled")
	cache.Settle()
	want(worker, t, cache, "seat", "12A")
	testutil.ExpectFailure(t, cache.Del(worker, "hold") == nil, "a cluster's answer depends on what replication has brought")
}
