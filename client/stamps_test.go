package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

func TestWriteIsDatedAfterAMessageStampedByAnotherClustersClock(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		ahead := newRegion(t)
		ahead.skew = 400 * time.Millisecond
		ahead.dial(t, client.Options{})
		message := client.MapCarrier{}
		must(t, client.Inject(ctx, message))
		var stamp, count int64
		_, err := fmt.Sscanf(message[client.MessageHeader], "%d-%d", &stamp, &count)
		must(t, err)
		must(t, c.Del(ctx, "k"))
		if id := idTime(f.received("WP.DEL")[0]).UnixMicro(); id <= stamp {
			t.Errorf("the write is %d µs before the message", stamp-id)
		}
	})
}
