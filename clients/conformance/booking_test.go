//go:build node

package conformance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

// agency makes bookings, each of which passes through a service of every client.
type agency struct {
	*testing.T
	services []string   // their URLs
	java     string     // the one of those that cannot use the cache while it streams
	regions  [][]string // the addresses of each one's nodes

	hops, refused, booked atomic.Int64
}

func TestABookingThroughEveryClientReadsNothingStaleUnderFaults(t *testing.T) {
	const bookers = 4
	cluster, a := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true}), &agency{T: t}
	for _, start := range drivers {
		a.services = append(a.services, start(t)+"/run")
	}
	if os.Getenv("TEST_MAVEN") != "" { // TestJavaPassesTheStoriesOfItsFeatures says if it is not
		a.java = startJavaDriver(t) + "/run"
		a.services = append(a.services, a.java)
	}
	for _, region := range []string{"us-east", "us-west"} {
		a.regions = append(a.regions, []string{cluster.Node(region + "-1").Addr, cluster.Node(region + "-2").Addr, cluster.Node(region + "-3").Addr})
	}
	var all sync.WaitGroup
	var done atomic.Bool
	defer all.Wait()
	defer done.Store(true)
	for range bookers {
		all.Go(func() {
			for !done.Load() {
				a.book(&done)
			}
		})
	}
	// The second booking of some booker began after the call.
	progress := func(when string) {
		goal := a.booked.Load() + bookers + 1
		for patience := time.Now().Add(3 * time.Minute); a.booked.Load() < goal && !t.Failed(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(patience) {
				t.Fatalf("bookings have stopped after %q", when)
			}
		}
	}
	progress("the start")
	for _, fault := range []string{
		"kill us-east-1", "restart us-east-1", "pause us-west-1", "resume us-west-1", "cut us-east", "heal",
	} {
		cluster.Fault(fault)
		if strings.HasPrefix(fault, "cut") {
			time.Sleep(2 * time.Second) // most bookings cross it, and must wait
		} else {
			progress(fault)
		}
	}
	t.Logf("%d bookings made %d hops, of which %d were refused", a.booked.Load(), a.hops.Load(), a.refused.Load())
}

// book has each service call the next. A hop that is refused is made again, for a new fare.
func (a *agency) book(done *atomic.Bool) {
	ctx, order := client.WithSession(a.Context(), client.NewSession()), rand.Perm(len(a.services))
	var fares []string
	for len(fares) < len(order) {
		if done.Load() {
			return
		}
		caller, callee := a.services[order[len(fares)]], a.services[order[(len(fares)+1)%len(order)]]
		if fare := fmt.Sprint("fare:", a.hops.Add(1)); a.hop(ctx, caller, callee, fare, fares) {
			fares = append(fares, fare)
		}
	}
	a.booked.Add(1)
}

// hop has the callee lower the caller's fare after its response's header has left, so that only a
// barrier tells the caller. Each of the two is in either region, and both read the earlier fares.
func (a *agency) hop(ctx context.Context, caller, callee, fare string, earlier []string) (whole bool) {
	var review []step
	for _, key := range earlier {
		review = append(review, step{Op: "get", Key: key})
	}
	anywhere := func(steps ...step) string {
		return encode(a.regions[rand.IntN(len(a.regions))], slices.Concat(review, steps)...)
	}
	get, reviewed := step{Op: "get", Key: fare}, strings.Repeat("399 ", len(earlier))
	lower := anywhere(get, flush, step{Op: "set", Key: fare, Value: "399"}, flush)
	if callee == a.java {
		lower = anywhere(get, step{Op: "set", Key: fare, Value: "399"})
	}
	program := anywhere(step{Op: "set", Key: fare, Value: "480"}, step{Op: "call", URL: callee, Value: lower}, get)
	want := strings.Fields(reviewed + "ok " + reviewed + "480 ok 399")

	body, err := fetch(ctx, carrying, http.MethodPost, caller, program)
	got, same := strings.Fields(string(body)), 0
	for same < min(len(got), len(want)) && got[same] == want[same] {
		same++
	}
	whole = err == nil && slices.Equal(got, want)
	if same < len(got) && slices.Contains([]string{"nil", "480", "399"}, got[same]) {
		a.Errorf("%s called %s for %s: got %q, want %q", caller, callee, fare, body, want)
	} else if !whole {
		a.refused.Add(1)
		a.Logf("%s was refused: %q, %v", fare, body, err)
	}
	return whole
}
