package goclient

import (
	"context"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
)

func TestServerTellsTheWaitForAToken(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	var last client.Call
	west, err := client.Dial(t.Context(), client.Options{
		Addrs: cluster.File().Addrs("us-west"), Trace: func(_ context.Context, call client.Call) { last = call },
	})
	if err != nil {
		t.Fatal(err)
	}
	defer west.Close()
	east, ctx := cluster.Client("us-east-1"), client.WithSession(t.Context(), client.NewSession())
	hosttest.Eventually(t, "a read overtakes its write", func() bool {
		if err := east.Set(ctx, "fare", []byte("399"), 0); err != nil {
			t.Fatal(err)
		}
		if value, _, err := west.Get(ctx, "fare"); err != nil || string(value) != "399" {
			t.Fatalf("got %q, error %v", value, err)
		}
		return last.TokenWait > 0
	})
	if _, _, err := west.Get(client.WithSession(t.Context(), client.NewSession()), "absent"); err != nil || last.TokenWait != 0 {
		t.Errorf("a new session waited %v, error %v", last.TokenWait, err)
	}
	cluster.Home("set", "searches:", "us-east")
	if _, err := west.Incr(client.WithSession(t.Context(), client.NewSession()), "searches:ada", 1, 0); err != nil || last.TokenWait > last.Waited/2 {
		t.Errorf("of a trip of %v to a key's home, %v count as a wait for the token; error %v", last.Waited, last.TokenWait, err)
	}
}
