package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The regions have together written more than fits, so some values stay on disk. One is key 1's.
func TestAScopeChangesWhileValuesWaitOnDisk(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, tight, func(w *world) {
		mend := w.isolateRegion(1)
		w.set(w.regions[1][0], 1, newSession())
		for _, region := range w.regions {
			w.offerFillers(region[0], 24, 40*ms)
		}
		mend()
		w.runFor(2 * second)
		for key, want := range []topology.RegionSet{1 << 1, topology.Everywhere} {
			w.propose(key, 1<<1)
			w.awaitScopes()
			if got := w.scopes().Of(w.keys[key].name); got != want {
				w.failf("key %d is kept in %b", key, got)
			}
		}
		w.expectSpilling(w.machines[0])
	})
}

// The token goes by way of the third region, and reaches the scope long before its past.
func TestAFarWriteWaitsForAPastThatTakesALongerWay(t *testing.T) {
	detour := func(p *plan) {
		p.wan = [maxRegions][maxRegions]stamp.Time{{0, 112 * ms, 3 * ms}, {112 * ms, 0, 3 * ms}, {3 * ms, 3 * ms, 0}}
	}
	direct(t, Chaos, []int{3, 3, 3}, detour, func(w *world) {
		w.runFor(second)
		w.propose(0, 1<<0)
		w.awaitScopes()
		w.runFor(second)
		for range 20 {
			s := w.set(w.regions[1][0], 1, newSession())
			w.runFor(3 * ms)
			w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Set, ID: w.idAt(0)}, 0, w.regions[2][0], s, nil)))
		}
	})
}

// The outsider has forgotten its hold, and hears nobody who could tell it.
func TestAFloorThatIsHeldAtNothingHasALag(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		home := w.regions[0]
		w.scopeBeyondOutsider()
		defer w.isolateRegion(0)()
		stopAll(home)
		w.runFor(second)
		startAll(home)
		w.runUntil(w.now+5*second, func() bool { return home[0].node.Status().Cut[2] != 0 })
		status := home[0].node.Status()
		if lag, _ := status.VisibilityLag(2); lag < second || lag > 10*second {
			w.failf("the lag is %v", lag.Duration())
		}
	})
}
