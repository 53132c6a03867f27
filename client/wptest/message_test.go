package wptest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestLateMessageLosesToLaterWritesAndSteps(t *testing.T) {
	cache, sender, message := wptest.New(t), begin(t), client.MapCarrier{}
	testutil.NoError(t, client.Inject(sender, message))
	sent := time.Now()
	step := func(ctx context.Context, n int) context.Context {
		return testutil.Must(client.WithMessageID(ctx, message, sent, n))
	}
	set(sender, t, cache, "hold", "cancelled")
	worker := begin(t)
	set(step(worker, 0), t, cache, "hold", "held")
	set(step(worker, 1), t, cache, "steps", "1")
	set(step(worker, 0), t, cache, "steps", "0")
	want(worker, t, cache, "hold", "held")
	if err := cache.Del(step(sender, 0), "hold"); !errors.Is(err, client.ErrStale) {
		t.Errorf("got %v", err)
	}
	cache.Settle()
	want(worker, t, cache, "hold", "cancelled")
	want(worker, t, cache, "steps", "1")
}

func TestMessageIsStaleOnceItsWorkerHasReadALaterWrite(t *testing.T) {
	cache, sender, message := wptest.New(t), begin(t), client.MapCarrier{}
	testutil.NoError(t, client.Inject(sender, message))
	sent := time.Now()
	worker := func() context.Context { return testutil.Must(client.WithMessageID(begin(t), message, sent, 0)) }
	set(sender, t, cache, "hold", "cancelled")
	cache.Settle()
	informed, unaware := worker(), worker()
	want(informed, t, cache, "hold", "cancelled")
	if err := cache.Del(informed, "hold"); !errors.Is(err, client.ErrStale) {
		t.Errorf("got %v", err)
	}
	testutil.NoError(t, cache.Del(unaware, "hold"))
	want(unaware, t, cache, "hold", "cancelled")
}

func TestTTLCountsFromTheSending(t *testing.T) {
	cache, message := wptest.New(t), client.MapCarrier{}
	testutil.NoError(t, client.Inject(begin(t), message))
	worker := testutil.Must(client.WithMessageID(begin(t), message, time.Now(), 0))
	cache.Advance(30 * time.Second)
	if err := cache.Set(worker, "hold", []byte("held"), 20*time.Second); !errors.Is(err, client.ErrBadID) {
		t.Errorf("got %v", err)
	}
}

func TestMessageBeatsItsOwnEarlierDecisionAndIsStaleAfterAnothers(t *testing.T) {
	cache, sender, worker, message := wptest.New(t), begin(t), begin(t), client.MapCarrier{}
	testutil.NoError(t, client.Inject(sender, message))
	step := func(n int) context.Context {
		return testutil.Must(client.WithMessageID(worker, message, time.Time{}, n))
	}
	testutil.Must(cache.Do(sender, "later", "INCR"))
	cache.Settle()
	if err := cache.Del(step(0), "later"); !errors.Is(err, client.ErrStale) {
		t.Errorf("got %v", err)
	}
	testutil.Must(cache.Do(step(0), "hold", "SET", "ada", "NX"))
	set(step(1), t, cache, "hold", "released")
	want(worker, t, cache, "hold", "released")
}
