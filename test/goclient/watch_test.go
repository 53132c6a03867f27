package goclient

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestAWatchOutlivesItsServer(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 2, Nodes: 3, NoRace: true})
	dial := func(name string) *client.Client {
		c := testutil.Must(client.Dial(t.Context(), client.Options{Addrs: []string{cluster.Node(name).Addr}, Timeout: time.Minute}))
		t.Cleanup(func() { testutil.NoError(t, c.Close()) })
		return c
	}
	begin := func() context.Context { return client.WithSession(t.Context(), client.NewSession()) }
	east, west, writing, watching := dial("us-east-1"), dial("us-west-1"), begin(), begin()
	next, stop := iter.Pull2(west.Watch(watching, client.WatchOptions{Prefix: "fare:"}))
	defer stop()
	first, err, _ := next()
	if first.Kind != client.EventReset || err != nil {
		t.Fatalf("the watch began with %+v, %v", first, err)
	}
	// It reads only when it is told to, so a change that it missed would keep it waiting.
	await := func(fare string) {
		t.Helper()
		for got := []byte{}; string(got) != fare; {
			e, err, _ := next()
			if testutil.NoError(t, err); e.Kind != client.EventProgress {
				got, _, err = west.Get(watching, "fare:1")
				testutil.NoError(t, err)
			}
		}
	}
	for _, fault := range []string{"pause us-west-1", "resume us-west-1", "kill us-west-2", "restart us-west-2"} {
		cluster.Fault(fault)
		testutil.NoError(t, east.Set(writing, "fare:1", []byte(fault), 0))
		await(fault)
	}

	for name, opts := range map[string]client.WatchOptions{"nothing": {}, "both": {Keys: []string{"a"}, Prefix: "a"}, "a bad cursor": {Prefix: "a", From: "x"}} {
		for _, err := range west.Watch(begin(), opts) {
			if !errors.Is(err, client.ErrInvalid) && !errors.Is(err, client.ErrBadToken) {
				t.Errorf("a watch of %s gave %v", name, err)
			}
		}
	}
	testutil.NoError(t, west.Close())
	for err == nil {
		_, err, _ = next()
	}
	if !errors.Is(err, client.ErrClosed) {
		t.Errorf("the watch of a closed client ended with %v", err)
	}
}

// Another region's changes say nothing of these keys, and a cut may keep others from it.
func TestAWatchKeepsToItsRegion(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 2, Nodes: 3, NoRace: true})
	cluster.Home("set", "rate:", "--each-region")
	watch := func(from string, names ...string) func() (client.Event, error, bool) {
		opts := client.Options{Timeout: 10 * time.Second}
		for _, name := range names {
			opts.Addrs = append(opts.Addrs, cluster.Node(name).Addr)
		}
		c := testutil.Must(client.Dial(t.Context(), opts))
		next, stop := iter.Pull2(c.Watch(client.WithSession(t.Context(), client.NewSession()), client.WatchOptions{Prefix: "rate:", From: from}))
		t.Cleanup(func() { stop(); _ = c.Close() })
		return next
	}
	expectReset := func(next func() (client.Event, error, bool)) string {
		t.Helper()
		e, err, _ := next()
		if e.Kind != client.EventReset {
			t.Fatalf("got %+v, %v; want a reset", e, err)
		}
		return e.Cursor
	}
	east, west := watch("", "us-east-1"), watch("", "us-west-1", "us-east-1")
	expectReset(east)
	expectReset(watch(expectReset(west), "us-east-1"))

	for _, name := range []string{"us-west-1", "us-west-2", "us-west-3"} {
		cluster.Fault("kill " + name)
	}
	e, err, _ := west()
	for err == nil && e.Kind == client.EventProgress {
		e, err, _ = west()
	}
	if !client.Retryable(err) {
		t.Errorf("with its region gone, the watch gave %+v, %v", e, err)
	}
}
