package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/overload"
)

// turnAway has servers refuse those first calls that match.
func (f *fakeRegion) turnAway(match func(r request) bool) {
	f.answerWith(func(r request) string {
		if slices.Contains(r.words, "new") && match(r) {
			return "-BUSY " + overload.Reason + "\r\n"
		}
		return ""
	})
}

func TestOneBusyServerFailsNoSession(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.turnAway(func(r request) bool { return r.addr == "n0:1" })
		must(t, c.Del(ctx, "k"))
	})
}

func TestABusyRegionGetsOneRetry(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		must(t, c.Del(ctx, "k"))
		f.turnAway(func(request) bool { return true })
		const sessions = 500
		for range sessions {
			began := time.Now()
			_, _, err := c.Get(client.WithSession(ctx, client.NewSession()), "k")
			if took := time.Since(began); !errors.Is(err, client.ErrTurnedAway) || !errors.Is(err, client.ErrBusy) || took > 25*time.Millisecond {
				t.Fatalf("got %v after %v", err, took)
			}
		}
		if sent := len(f.received("WP.GET")); sent != 2*sessions {
			t.Errorf("%d sessions sent %d reads", sessions, sent)
		}
		must(t, c.Del(ctx, "k"))
	})
}

func TestOneAnswerBeginsASession(t *testing.T) {
	scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.turnAway(func(r request) bool { return r.words[1] != "b" })
		if values, err := c.GetEach(ctx, "a", "b", "c"); fmt.Sprintf("%s", values) != "[a b c]" || err != nil {
			t.Errorf("got %s, %v", values, err)
		}
	})
}

func TestAnOverloadedClientThatGetsNoAnswersGoesOnTurningSessionsAway(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		must(t, c.Del(ctx, "k"))
		for range 5 {
			time.Sleep(250 * time.Millisecond)
			c.NoteCalls(overload.Calls{First: 100, Later: 100, Waited: 100 * time.Second})
		}
		for n := range 6 {
			time.AfterFunc(2*time.Second, f.pause(fakeAddr(n)))
		}
		var callers sync.WaitGroup
		for range 300 {
			callers.Go(func() { must(t, get(ctx, c, "k")()) })
		}
		time.Sleep(time.Second)
		wantError(t, c.Del(client.WithSession(ctx, client.NewSession()), "k"), client.ErrTurnedAway)
		callers.Wait()
		for range 40 { // quick answers end the overload
			time.Sleep(100 * time.Millisecond)
			must(t, get(ctx, c, "k")())
		}
		must(t, c.Del(client.WithSession(ctx, client.NewSession()), "k"))
	})
}

func TestAnOverloadedClientTurnsSessionsAwayItself(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		must(t, c.Del(ctx, "k"))
		c.Overload()
		wantError(t, c.Del(client.WithSession(ctx, client.NewSession()), "k"), client.ErrTurnedAway)
		must(t, c.Del(ctx, "k"))
		if dels := f.received("WP.DEL"); len(dels) != 2 {
			t.Errorf("servers got %v", dels)
		}
	})
}

func TestAFeedGivesWayDuringOverload(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, _ *fakeRegion, c *client.Client) {
		write := func(ctx context.Context) time.Duration {
			began := time.Now()
			must(t, c.Del(ctx, "k"))
			return time.Since(began)
		}
		booking := client.WithSession(ctx, client.NewSession())
		write(booking)
		for range 100 {
			if took := write(ctx); took > time.Millisecond {
				t.Fatalf("with no overload, a feed's write took %v", took)
			}
		}
		c.Overload()
		if took := write(ctx); took < 50*time.Millisecond || took > 300*time.Millisecond {
			t.Errorf("a feed's write took %v", took)
		}
		c.Overload()
		if took := write(booking); took > time.Millisecond {
			t.Errorf("a booking's write took %v", took)
		}
	})
}
