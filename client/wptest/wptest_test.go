package wptest_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wptest"
)

func begin(t *testing.T) context.Context { return client.WithSession(t.Context(), client.NewSession()) }

func set(ctx context.Context, t *testing.T, cache *wptest.Fake, key, value string) {
	t.Helper()
	if err := cache.Set(ctx, key, []byte(value), time.Hour); err != nil {
		t.Error(err)
	}
}

func want(ctx context.Context, t *testing.T, cache *wptest.Fake, key, value string) {
	t.Helper()
	if got, _, err := cache.Get(ctx, key); err != nil || string(got) != value {
		t.Errorf("%s is %q (%v), want %q", key, got, err, value)
	}
}

func TestDroppedTokenReadsTheOldValue(t *testing.T) {
	cache := wptest.New(t)
	set(begin(t), t, cache, "fare", "480")
	cache.Settle()
	booking, dropped := begin(t), begin(t)
	set(booking, t, cache, "fare", "399")
	set(dropped, t, cache, "other", "a later write hides nothing")
	want(booking, t, cache, "fare", "399")
	want(dropped, t, cache, "fare", "480")
	cache.Advance(time.Hour)
	want(booking, t, cache, "fare", "")
}

func TestWideFanOutIsSeenWhole(t *testing.T) {
	cache, ctx := wptest.New(t), begin(t)
	var wg sync.WaitGroup
	for i := range 300 {
		wg.Go(func() { set(ctx, t, cache, fmt.Sprint(i), "v") })
	}
	wg.Wait()
	for i := range 300 {
		want(ctx, t, cache, fmt.Sprint(i), "v")
	}
}

func TestFillLosesToAWriteThatItsMissDidNotSee(t *testing.T) {
	cache, reader := wptest.New(t), begin(t)
	for key, raced := range map[string]bool{"raced": true, "alone": false} {
		_, err := cache.GetOrLoad(reader, key, 0, func(context.Context) ([]byte, error) {
			if raced {
				set(begin(t), t, cache, key, "new")
			}
			return []byte("row"), nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	cache.Settle()
	want(reader, t, cache, "raced", "new")
	want(reader, t, cache, "alone", "row")
}

func TestRedeliveryUndoesNothing(t *testing.T) {
	cache, sent, message := wptest.New(t), time.Now(), client.MapCarrier{}
	if err := cache.Inject(begin(t), message); err != nil {
		t.Fatal(err)
	}
	for _, last := range []string{"paid", ""} {
		ctx := client.WithSession(t.Context(), client.NewSession())
		once, err := client.WithMessageID(ctx, message, sent, 0)
		if err == nil {
			err = cache.Set(once, "status", []byte("charging"), 0)
		}
		if err == nil && last != "" {
			err = cache.Set(ctx, "status", []byte(last), 0)
		}
		cache.Settle()
		if status, _, errGet := cache.Get(ctx, "status"); err != nil || errGet != nil || string(status) != "paid" {
			t.Fatalf("got %q, %v and %v", status, err, errGet)
		}
	}
}

func TestMissingRowCancelsASlowerLoadAndNoWriteOrLaterLoad(t *testing.T) {
	cache, noRow := wptest.New(t), errors.New("no row")
	load := func(key string, verdict error, meanwhile func()) {
		_, err := cache.GetOrLoad(begin(t), key, 0, func(context.Context) ([]byte, error) { meanwhile(); return []byte("row"), verdict })
		if !errors.Is(err, verdict) {
			t.Errorf("the load of %s gave %v", key, err)
		}
	}
	alone := func() {}
	load("deleted", nil, func() { load("deleted", noRow, alone) })
	load("filled", noRow, func() { load("filled", nil, alone) })
	load("set", noRow, func() { set(begin(t), t, cache, "set", "new") })
	load("added", noRow, alone)
	load("added", nil, alone)
	cache.Settle()
	for key, value := range map[string]string{"deleted": "", "filled": "", "set": "new", "added": "row"} {
		want(begin(t), t, cache, key, value)
	}
}

func TestThePrimaryIsAskedWhenRevisionsLeaveARowInDoubt(t *testing.T) {
	cache, ctx := wptest.New(t), begin(t)
	err := cache.Del(ctx, "long ago")
	cache.Advance(61 * time.Second)
	err = errors.Join(err, cache.DelRow(ctx, "overtaken", 2), cache.Del(ctx, "deleted"), cache.Del(ctx, "set late"))
	for _, key := range []string{"overtaken", "set late", "in order"} {
		err = errors.Join(err, cache.SetRow(ctx, key, []byte("set"), time.Hour, 1))
	}
	if err != nil {
		t.Fatal(err)
	}
	load := func(_ context.Context, from client.Source) ([]byte, int64, error) {
		if from == client.Primary {
			return []byte("new"), 2, nil
		}
		return []byte("old"), 1, nil
	}
	for key, value := range map[string]string{"overtaken": "new", "deleted": "new", "set late": "new", "in order": "new", "long ago": "old"} {
		if got, err := cache.GetOrLoadRow(ctx, key, client.RowOptions{StandbyLag: noLag}, load); err != nil || string(got) != value {
			t.Errorf("%s is %q (%v), want %q", key, got, err, value)
		}
		want(ctx, t, cache, key, value)
	}
}

func wantRow(t *testing.T, got []byte, err error, value string) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if string(got) != value {
		t.Errorf("got %q, want %q", got, value)
	}
}

func TestARacingLoadReplacesASetRowAndNoSet(t *testing.T) {
	cache, ctx := wptest.New(t), begin(t)
	for kept, write := range map[string]func(key string) error{
		"written": func(key string) error { return cache.Set(ctx, key, []byte("written"), 0) },
		"loaded":  func(key string) error { return cache.SetRow(ctx, key, []byte("written"), 0, 1) },
	} {
		_, errFirst := cache.GetOrLoad(ctx, kept, 0, func(context.Context) ([]byte, error) { return []byte("loaded"), write(kept) })
		got, err := cache.GetOrLoad(ctx, kept, 0, func(context.Context) ([]byte, error) { return []byte("loaded"), nil })
		wantRow(t, got, errors.Join(errFirst, err), kept)
	}
}

func noLag(context.Context) (time.Duration, error) { return 0, nil }

func TestAFallbackInMidStreamBreaksTheStreamOff(t *testing.T) {
	cache, session := wptest.New(t), client.NewSession()
	ctx := client.WithSession(t.Context(), session)
	set(ctx, t, cache, "fare", "399")
	stream := session.Stream()
	stream.Open()
	set(ctx, t, cache, "fare", "455")
	if err := errors.Join(stream.Cover(ctx), session.Merge("db-0000000000000001")); err != nil {
		t.Fatal(err)
	}
	if err := stream.Cover(ctx); !errors.Is(err, client.ErrLateCall) {
		t.Errorf("got %v", err)
	}
}

func TestAnAbsenceIsCachedUntilItExpiresOrIsInvalidated(t *testing.T) {
	cache, ctx, loads := wptest.New(t), begin(t), 0
	read := func(wantLoads int) {
		t.Helper()
		_, err := cache.GetOrLoadRow(ctx, "fare", client.RowOptions{AbsentTTL: time.Hour, Group: "BA"}, func(context.Context, client.Source) ([]byte, int64, error) {
			loads++
			return nil, 0, client.ErrNoRow
		})
		if !errors.Is(err, client.ErrNoRow) || loads != wantLoads {
			t.Fatalf("got %v after %d loads, want %d", err, loads, wantLoads)
		}
	}
	read(1)
	cache.Advance(time.Hour - time.Second)
	read(1)
	want(ctx, t, cache, "fare", "")
	cache.Advance(time.Minute)
	read(2)
	if err := cache.Invalidate(ctx, "BA"); err != nil {
		t.Fatal(err)
	}
	read(3)
}
