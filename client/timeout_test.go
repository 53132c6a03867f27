package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

func TestOneTimeoutBoundsAWriteThatAsksTheTime(t *testing.T) {
	scripted(t, client.Options{Timeout: time.Second}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.with(func() { f.delay = 10 * time.Second })
		c.Suspend(30 * time.Second)
		began := time.Now()
		wantError(t, c.Del(ctx, "k"), client.ErrUnavailable)
		if took := time.Since(began); took > 1200*time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

// The views never agree, so the snapshot takes several rounds.
func TestOneTimeoutBoundsTheRoundsOfASnapshot(t *testing.T) {
	scripted(t, client.Options{Timeout: time.Second, Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.with(func() { f.delay = 200 * time.Millisecond })
		f.answerWith(func(r request) string { return map[string]string{"WP.MGET": "-TRYAGAIN later\r\n"}[r.words[0]] })
		began := time.Now()
		if _, err := c.MGet(ctx, "a", "b"); !client.Retryable(err) || time.Since(began) > 1200*time.Millisecond {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}
