package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A caller that gave up during the wait would never learn that its session is broken.
func TestAWriteWaitsOnlyForATimeThatADeadlineCanHave(t *testing.T) {
	for ahead, want := range map[time.Duration]time.Duration{time.Second: time.Second, time.Hour: 0} {
		scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, _ *fakeRegion, c *client.Client) {
			session, began := client.NewSession(), time.Now()
			must(t, session.Merge(token.Unanswered{Until: stamp.Of(began.Add(ahead)), Count: 1}.Text(0)))
			must(t, c.Set(client.WithSession(ctx, session), "k", nil, 0))
			if got := time.Since(began).Round(100 * time.Millisecond); got != want {
				t.Errorf("a write waited %v for a time %v ahead", got, ahead)
			}
		})
	}
}
