package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

const largeValues = 300

// overfillFirstRegion has the first region evict values that the second keeps.
func (w *world) overfillFirstRegion() {
	stopAll(w.regions[0])
	for _, m := range w.regions[0] {
		m.evictsFrom = 2 << 20
	}
	startAll(w.regions[0])
	w.runFor(3 * second)
	for i := range largeValues {
		value := make([]byte, 10_000)
		for j := range value {
			value[j] = byte(w.IntN(256))
		}
		w.must(w.regions[1][0], string(numberedKey(i)[0]), gateway.Op{Kind: gateway.Set, Value: value})
		w.runFor(10 * ms)
	}
	w.runFor(2 * second)
	if w.machines[0].node.Status().Counters.Evictions == 0 {
		w.failf("nothing was evicted")
	}
}

func (w *world) expectLargeValues(machines []*machine) {
	w.awaitReady()
	w.runFor(2 * second)
	for _, m := range machines {
		if keys := m.node.Status().Replicas[0].Keys; keys < largeValues {
			w.failf("%v has %d keys", m, keys)
		}
		for i := range largeValues {
			if !w.must(m, string(numberedKey(i)[0]), gateway.Op{Kind: gateway.Get}).Results[0].Found {
				w.failf("%v lacks value %d", m, i)
			}
		}
	}
}

func TestANewRegionGetsWhatOnlyAnEvictingOneLacks(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, func(p *plan) { p.lateRegion, p.length = true, 1e6*hour }, func(w *world) {
		w.overfillFirstRegion()
		w.length = second
		w.addRegion(2)
		w.expectLargeValues(w.regions[2])
	})
}

// The evicting region has more of the lost one's writes, so both are needed.
func TestARecoveredRegionGetsWhatOnlyAnEvictingOneLacks(t *testing.T) {
	direct(t, Disaster, []int{3, 3, 3}, asItIs, func(w *world) {
		last := w.regions[2]
		w.overfillFirstRegion()
		mend := w.cutBetween(w.regions[1], w.machines[:3])
		mendLast := w.cutBetween(w.regions[1], last)
		w.runFor(200 * ms)
		w.wipe(last)
		w.giveUp(2, w.groups(2)[0], last)
		w.runFor(second)
		mendLast()
		startAll(last)
		w.runFor(15 * second)
		mend()
		w.expectLargeValues(last)
	})
}

func TestANewRegionWaitsForASilentOneIfAllWhoAnswerEvict(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, func(p *plan) { p.lateRegion, p.length = true, 1e6*hour }, func(w *world) {
		w.overfillFirstRegion()
		w.length = second
		mend := w.cutBetween(w.regions[1], w.regions[2])
		w.addRegion(2)
		w.runFor(5 * second)
		mend()
		w.expectLargeValues(w.regions[2])
	})
}

// The evicting region is the first to be heard from.
func TestANewRegionThatHearsNoOtherWaitsForOneThatKeepsEveryValue(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, func(p *plan) { p.lateRegion, p.length = true, 1e6*hour }, func(w *world) {
		w.overfillFirstRegion()
		w.length = second
		mendFirst, mendSecond := w.cutBetween(w.regions[0], w.regions[2]), w.cutBetween(w.regions[1], w.regions[2])
		w.addRegion(2)
		w.runFor(5 * second)
		mendFirst()
		w.runFor(5 * second)
		mendSecond()
		w.expectLargeValues(w.regions[2])
	})
}
