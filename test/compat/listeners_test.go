//go:build node

package compat

import (
	"context"
	"crypto/rand"
	"os/exec"
	"testing"
	"time"

	"github.com/redis/rueidis"
	"github.com/redis/rueidis/rueidisaside"
	"github.com/redis/rueidis/rueidislock"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// Each changes a fare in one region, and awaits the news in another.
func TestLibrariesThatListen(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	for _, prefix := range []string{"rueidis", "aside:"} {
		cluster.Home("set", prefix, "us-east")
	}
	here, there := cluster.Node("us-east-1").Addr, cluster.Node("us-west-3").Addr
	for _, name := range []string{"socket.io", "socket.io-sharded", "graphql-redis-subscriptions", "bentocache", "node-redis-local-cache"} {
		t.Run(name, func(t *testing.T) {
			tryLibrary(t, here, func() *exec.Cmd {
				return exec.CommandContext(t.Context(), "node", "clients/dist/listeners.js", name, here, there)
			})
		})
	}
	python := devtest.InstallPython(t)
	t.Run("celery", func(t *testing.T) {
		tryLibrary(t, here, func() *exec.Cmd { return python.Command("clients/celery_results.py", here) })
	})

	at := func(addr string) rueidis.ClientOption { return rueidis.ClientOption{InitAddress: []string{addr}} }
	writer := testutil.Must(rueidis.NewClient(at(here)))
	defer writer.Close()
	follows := func(t *testing.T, key string, read func() (string, error)) {
		for _, fare := range []string{"399", "455", "480"} {
			testutil.Eventually(t, "the fare is written", func() bool {
				return writer.Do(t.Context(), writer.B().Set().Key(key).Value(fare).Build()).Error() == nil
			})
			testutil.Eventually(t, "the local cache has "+fare, func() bool {
				got, err := read()
				return err == nil && got == fare
			})
		}
	}
	t.Run("rueidis", func(t *testing.T) {
		reader := testutil.Must(rueidis.NewClient(at(there)))
		defer reader.Close()
		read := func() rueidis.RedisResult {
			return reader.DoCache(t.Context(), reader.B().Get().Key("fare:go").Cache(), time.Hour)
		}
		follows(t, "fare:go", func() (string, error) { return read().ToString() })
		testutil.Eventually(t, "a read is a hit", func() bool { return read().IsCacheHit() })
	})
	t.Run("rueidisaside", func(t *testing.T) {
		reader := testutil.Must(rueidisaside.NewClient(rueidisaside.ClientOption{ClientOption: at(there)}))
		defer reader.Close()
		read := func() (string, error) {
			return reader.Get(t.Context(), time.Hour, "aside:fare", func(context.Context, string) (string, error) { return "1", nil })
		}
		testutil.Eventually(t, "the fare is loaded", func() bool {
			got, err := read()
			return err == nil && got == "1"
		})
		follows(t, "aside:fare", read)
	})
	t.Run("rueidislock", func(t *testing.T) {
		seat := rand.Text()
		lock := func(addr string) (release func()) {
			locker := testutil.Must(rueidislock.NewLocker(rueidislock.LockerOption{ClientOption: at(addr), KeyMajority: 1, TryNextAfter: time.Second}))
			t.Cleanup(locker.Close)
			// After an error it too waits for an invalidation, so it is given another go if a busy machine has caused one.
			for ; ; t.Log("a command was refused") {
				before := refusalsIn(t, cluster)
				ctx, cancel := context.WithCancel(t.Context())
				patience := time.AfterFunc(20*time.Second, cancel)
				_, release, err := locker.WithContext(ctx, seat)
				if patience.Stop(); err == nil || refusalsIn(t, cluster) == before {
					testutil.NoError(t, err)
					return release
				}
			}
		}
		time.AfterFunc(300*time.Millisecond, lock(here))
		lock(there)() // only an invalidation has it ask again
	})
}

func refusalsIn(t *testing.T, cluster *devtest.Cluster) (counts string) {
	for _, n := range cluster.File().Nodes {
		counts += refusalsAt(resptest.Dial(t, n.Addr))
	}
	return counts
}
