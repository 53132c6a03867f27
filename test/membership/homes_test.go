package membership

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

const counter = "count:seats"

// increment adds one to the counter in a new session, so that only its home orders it.
func (r *rig) increment(cache *client.Client, within time.Duration) (int64, error) {
	ctx, cancel := context.WithTimeout(client.WithSession(r.Context(), client.NewSession()), within)
	defer cancel()
	return cache.Incr(ctx, counter, 1, 0)
}

func TestACounterStaysExactWhileItsHomeMovesAndRetires(t *testing.T) {
	r := small(t, 2)
	r.serve("eu-west", 1, 3)
	r.run("home", "set", "", "us-east")
	r.run("region", "add", "eu-west")
	var callers sync.WaitGroup
	defer callers.Wait()
	counting, stop := context.WithCancel(t.Context())
	defer stop()
	entries := []string{"us-west-1", "us-west-2", "us-east-1", "us-east-2"}
	counts := make([][]int64, len(entries))
	for i, name := range entries {
		cache := r.Client(name)
		callers.Go(func() {
			for last := false; !last; {
				last = counting.Err() != nil
				count, err := r.increment(cache, giveUpAfter)
				if err != nil {
					t.Errorf("through %s: %v", name, err)
					return
				}
				counts[i] = append(counts[i], count)
			}
		})
	}
	r.refuses("no region", "home", "set", "count:", "mars")
	r.run("home", "set", "count:", "eu-west")
	r.run("home", "set", "count:s", "us-west")
	r.run("home", "remove", "count:")
	r.run("home", "remove", "count:s")
	r.run("home", "set", "", "eu-west")
	r.run("region", "retire", "eu-west")
	stop()
	callers.Wait()
	for i, count := range slices.Sorted(slices.Values(slices.Concat(counts...))) {
		if count != int64(i+1) {
			t.Fatalf("increment %d gave %d", i+1, count)
		}
	}
}

func TestACounterWhoseHomeIsGoneWaitsForTheOperator(t *testing.T) {
	r := small(t, 2)
	cache := r.Client("us-east-1")
	if list, _ := r.try("home", "list"); list != "all other keys  free\n" {
		t.Error("keys with no rule are not free")
	}
	r.run("home", "set", "", "us-east")
	r.run("home", "set", "count:", "us-west")
	r.killRegion("us-west")
	r.run("region", "retire", "us-west", "--gone")
	if _, err := r.increment(cache, 3*time.Second); err == nil {
		t.Error("a decision was made with its home gone")
	}
	if status, _ := r.try("status"); !strings.Contains(status, "waypoint home resume") {
		t.Error("status does not say what to do")
	}
	r.run("home", "remove", "count:")
	if _, err := r.increment(cache, time.Second); err == nil {
		t.Error("a decision was made once its rule was removed")
	}
	plain := resptest.Dial(t, r.Node("us-east-1").Addr)
	r.await("a plain decision is told of the halt", func(*control.State, control.Present) bool {
		plain.Send("INCR " + counter + "\r\n")
		return strings.Contains(resptest.Text(plain.Reply()), "waypoint home resume")
	})
	r.refuses("waypoint home resume", "status", "--check")
	r.run("home", "resume")
	if count, err := r.increment(cache, giveUpAfter); count != 1 || err != nil {
		t.Errorf("got %d, %v", count, err)
	}
}

func TestASecondRegionNeedsAChoiceOnceThereAreDecisions(t *testing.T) {
	r := small(t, 1)
	cache := r.Client("us-east-1")
	if count, err := r.increment(cache, giveUpAfter); count != 1 || err != nil {
		t.Fatalf("in one region, got %d, %v", count, err)
	}
	r.serve("eu-west", 1, 3)
	r.refuses("--homed", "region", "add", "eu-west")
	r.run("home", "set", "count:", "us-east")
	r.run("region", "add", "eu-west", "--free")
	if count, err := r.increment(cache, giveUpAfter); count != 2 || err != nil {
		t.Errorf("in two, got %d, %v", count, err)
	}
	r.run("home", "free", counter)
	if _, err := r.increment(cache, giveUpAfter); err == nil || !strings.Contains(err.Error(), "waypoint home set") {
		t.Errorf("on a free key, got %v", err)
	}
}

func TestEachRegionKeepsItsOwnCountAsRegionsComeAndGo(t *testing.T) {
	r := small(t, 2)
	expect := func(region string, want int64) {
		t.Helper()
		state, _ := r.survey(region)
		cache, err := client.Dial(r.Context(), client.Options{Addrs: []string{state.Nodes[want-1].Addr}})
		r.must(err)
		defer cache.Close()
		if count, err := r.increment(cache, giveUpAfter); count != want || err != nil {
			t.Fatalf("in %s, got %d, %v, and not %d", region, count, err, want)
		}
	}
	r.refuses("either a region or --each-region", "home", "set", "count:")
	r.run("home", "set", "count:", "--each-region")
	r.refuses("home remove", "home", "set", "count:s", "us-east")
	if list, _ := r.try("home", "list"); !strings.Contains(list, "each region, for itself") {
		t.Errorf("the list is %q", list)
	}
	expect("us-east", 1)
	expect("us-east", 2)
	expect("us-west", 1)
	r.serve("eu-west", 1, 3)
	r.run("region", "add", "eu-west")
	expect("eu-west", 1)
	r.refuses("has keys", "home", "remove", "count:")
	expect("eu-west", 2)
	r.run("region", "retire", "eu-west")
	expect("us-west", 2)
	expect("us-east", 3)

	r.run("home", "set", "rate:", "--each-region")
	r.run("home", "remove", "rate:")
	r.run("home", "set", "rate:", "us-west")
}
