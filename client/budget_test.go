package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

const queueInRegion = 20 * time.Millisecond

// inBusyRegion runs a test once the client has seen calls queue at every server.
func inBusyRegion(t *testing.T, test func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client)) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.lagAll(quick)
		creep(f.lagAll, queueInRegion)
		crowd(ctx, t, f, c, 2*time.Second)
		test(ctx, t, f, c)
	})
}

// newSessions has many callers begin one session after another, whatever becomes of them.
func newSessions(ctx context.Context, c *client.Client, span time.Duration) (commands, retries uint64) {
	before, end := c.Stats(), time.Now().Add(span)
	var callers sync.WaitGroup
	for range manyCallers {
		callers.Go(func() {
			for ; time.Now().Before(end); time.Sleep(time.Millisecond) {
				_ = get(client.WithSession(ctx, client.NewSession()), c, "k")()
			}
		})
	}
	callers.Wait()
	return c.Stats().Commands - before.Commands, c.Stats().Retries - before.Retries
}

func TestABusyRegionThatTurnsSessionsAwayGetsFewRetries(t *testing.T) {
	inBusyRegion(t, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.turnAway(func(request) bool { return true })
		if commands, retries := newSessions(ctx, c, 3*time.Second); retries == 0 || retries > commands/5 {
			t.Errorf("%d retries of %d calls", retries, commands)
		}
	})
}

func TestRetriesBeyondTheBudgetWaitInABusyRegion(t *testing.T) {
	inBusyRegion(t, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.answerWith(func(r request) string {
			return map[string]string{"n0:1 WP.GET": "-TRYAGAIN late\r\n"}[r.addr+" "+r.words[0]]
		})
		const span = 3 * time.Second
		if _, retries := newSessions(ctx, c, span); retries == 0 || retries > uint64(manyCallers*span/(6*queueInRegion)) {
			t.Errorf("%d retries in %v", retries, span)
		}
	})
}
