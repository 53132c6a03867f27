package client_test

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

func TestOnlyAServerThatGetsVeryManyCallsGetsSpareConnections(t *testing.T) {
	for _, c := range []struct {
		name                 string
		callers, connections int
		full                 bool
	}{{"busy", 100, 1, false}, {"very busy", 280, 2, false}, {"very busy, and takes no more clients", 280, 2, true}} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newRegion(t)
				cache, _ := f.dial(t, client.Options{Routing: client.Nearest})
				f.with(func() { f.dead["n0:1"] = c.full }) // its present connection stays
				sockets := func() (n int) {
					f.with(func() { n = len(f.sockets["n0:1"]) })
					return n
				}
				before := sockets()
				var callers sync.WaitGroup
				for i := range c.callers {
					callers.Go(func() {
						ctx, key := client.WithSession(t.Context(), client.NewSession()), strconv.Itoa(i)
						for range 300 {
							if value, _, err := cache.Get(ctx, key); err != nil || string(value) != key {
								t.Errorf("%s is %q, %v", key, value, err)
							}
							time.Sleep(time.Millisecond)
						}
					})
				}
				callers.Wait()
				if got := sockets() - before + 1; got != c.connections {
					t.Errorf("it dialled %d connections; want %d", got, c.connections)
				}
				if slices.ContainsFunc(f.received("WP.GET"), func(r request) bool { return r.addr != "n0:1" }) {
					t.Error("calls left the nearest server")
				}
				if used := cache.UsesSpare(); used != (c.connections > 1 && !c.full) {
					t.Errorf("a spare connection is in use: %v", used)
				}
			})
		})
	}
}
