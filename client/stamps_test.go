package client_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// stampBesideAFastCluster returns the time of a message that is sent just after a client of that has connected.
func stampBesideAFastCluster(ctx context.Context, t *testing.T) (stamp int64) {
	ahead := newRegion(t)
	ahead.skew = 400 * time.Millisecond
	ahead.dial(t, client.Options{})
	message := client.MapCarrier{}
	must(t, client.Inject(ctx, message))
	_, err := fmt.Sscanf(message[client.MessageHeader], "%d-", &stamp)
	must(t, err)
	return stamp
}

func wantWriteAfter(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client, stamp int64) {
	t.Helper()
	must(t, c.Del(ctx, "k"))
	if id := idTime(f.received("WP.DEL")[0]).UnixMicro(); id < stamp {
		t.Errorf("the write is %d µs before the message", stamp-id)
	}
}

func TestWriteIsDatedAfterAMessageStampedByAnotherClustersClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := client.WithSession(t.Context(), client.NewSession())
		stamp, f := stampBesideAFastCluster(ctx, t), newRegion(t)
		c, _ := f.dial(t, client.Options{})
		wantWriteAfter(ctx, t, f, c, stamp+1)
	})
}

func TestAMessageIsStampedByTheSlowestClustersClock(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		stamp := stampBesideAFastCluster(ctx, t)
		wantWriteAfter(client.WithSession(ctx, client.NewSession()), t, f, c, stamp) // it does not wait
	})
}
