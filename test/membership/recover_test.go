package membership

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// stricken returns whether a key's group has two or more replicas on the nodes.
func (r *rig) stricken(names ...string) func(key string) bool {
	s, _ := r.survey(home)
	return func(key string) bool {
		replicas := 0
		for _, name := range names {
			m, _ := s.Member(name)
			for _, replica := range s.Groups[keyspace.ShardOf([]byte(key), s.Shards)] {
				if replica.Holder.Node == m.ID {
					replicas++
				}
			}
		}
		return replicas >= 2
	}
}

// afterRecovery checks the canaries in both regions. If a write may depend on a lost one,
// which may have replaced any value of a lost shard, those are misses until they are
// filled or written again. Every other value is kept.
func (c canaries) afterRecovery(lost func(key string) bool, dependent bool) {
	c.Helper()
	caches := []*client.Client{c.Client(c.asked), c.Client("us-west-1")}
	old, err := client.Import(c.token)
	c.must(err)
	for i := range canaryCount {
		key := canaryKey(i)
		value, _, err := caches[0].Get(client.WithSession(c.Context(), old.Fork()), key)
		told := lost(key) && errors.Is(err, client.ErrLost)
		if !told && (err != nil || string(value) != key) {
			c.Errorf("the old session reads %s as %q, %v", key, value, err)
		}
	}

	for _, cache := range caches {
		c.await("new sessions miss just the hidden canaries", func(*control.State, control.Present) bool {
			return c.missesExactly(cache, func(key string) bool { return dependent && lost(key) })
		})
	}

	session := client.NewSession()
	ctx := client.WithSession(c.Context(), session)
	for i := range canaryCount {
		key := canaryKey(i)
		switch {
		case !lost(key):
		case i%2 == 0:
			c.must(caches[0].Set(ctx, key, []byte(key), 0))
		default:
			_, err := caches[0].GetOrLoad(ctx, key, 0, func(context.Context) ([]byte, error) { return []byte(key), nil })
			c.must(err)
		}
	}
	for _, name := range []string{c.asked, "us-west-1"} {
		c.must(c.read(c.Node(name).Addr, session.Export()))
	}
}

// missesExactly reports whether new sessions miss the lost canaries and find the
// others. A wrong value ends the test.
func (c canaries) missesExactly(cache *client.Client, lost func(key string) bool) bool {
	c.Helper()
	for i := range canaryCount {
		key := canaryKey(i)
		value, found, err := cache.Get(client.WithSession(c.Context(), client.NewSession()), key)
		if found && string(value) != key {
			c.Fatalf("%s holds %q", key, value)
		}
		if err != nil || found == lost(key) {
			return false
		}
	}
	return true
}

// dependOnNow makes a write on a sound shard that depends on the present moment.
func (r *rig) dependOnNow(lost func(key string) bool) {
	r.Helper()
	key := "dependent"
	for lost(key) {
		key += "!"
	}
	ctx, cache := client.WithSession(r.Context(), client.NewSession()), r.Client(r.asked)
	for range 2 {
		testutil.Eventually(r.T, "a sound shard takes a write", func() bool { return cache.Set(ctx, key, []byte(key), 0) == nil })
	}
}

func TestRecoverTwoReplicasGone(t *testing.T) {
	for name, dependent := range map[string]bool{"idle": false, "with a later write": true} {
		t.Run(name, func(t *testing.T) {
			r := start(t, 6)
			canaries, lost := r.plant(), r.stricken("us-east-1", "us-east-2")
			r.must(canaries.read(r.Node("us-west-1").Addr, canaries.token))
			r.run("recover", home)
			r.destroy("us-east-1", "us-east-2")
			r.refuses("--accept-loss", "recover", home)
			if dependent {
				r.dependOnNow(lost)
			}
			r.run("recover", home, "--accept-loss")
			canaries.afterRecovery(lost, dependent)
		})
	}
}

func TestRecoverAllReplicasWiped(t *testing.T) {
	r := start(t, 3)
	canaries := r.plant()
	r.must(canaries.read(r.Node("us-west-1").Addr, canaries.token))
	before, _ := r.survey(home)
	all := []string{"us-east-1", "us-east-2", "us-east-3"}
	lost := r.stricken(all...)
	r.destroy(all...)
	for _, name := range all {
		r.Fault("restart " + name)
	}
	time.Sleep(3 * time.Second)
	after, present := r.survey(home)
	if after.Cluster != before.Cluster || after.Founding || whole(after, present) {
		t.Fatalf("empty replicas started by themselves: cluster %x then %x, founding %v", before.Cluster, after.Cluster, after.Founding)
	}
	r.run("recover", home, "--accept-loss")
	canaries.afterRecovery(lost, false)
}
