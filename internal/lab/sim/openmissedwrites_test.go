package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Open bugs of writes that a home misses, and of a removed scope; see open_test.go.
// Each story also runs without its trigger, and must then pass.

// Replicas drop their notes of crossings at any loss, even one that hides nothing.
func TestAChangeOfTTLThatCrossedADecisionOutlastsAStartFromCopies(t *testing.T) {
	story := func(copied bool) func(*world) {
		return func(w *world) {
			var deadline stamp.Time
			home := w.regions[0]
			w.insist(home[0], w.seatOp(gateway.Set, []byte("5")))
			w.runFor(second)
			w.across(func(home, far *machine) { deadline = w.crossRetiming(home, far) })
			w.runFor(100 * ms)
			stopAll(home[1:])
			w.runFor(second)
			if copied {
				markCopied(home[1:])
				for _, m := range home[1:] {
					m.disk.whole = false
				}
			}
			startAll(home[1:])
			w.awaitReady()
			if w.runFor(second); slices.ContainsFunc(home, (*machine).showsHalt) {
				w.resumeDecisions()
			}
			w.expectSeatUntil("6", deadline)
		}
	}
	t.Run("their own disks", func(t *testing.T) { direct(t, Disaster, []int{3, 3}, crossing(asItIs), story(false)) })
	t.Run("copies, in a home", func(t *testing.T) { direct(t, Disaster, []int{3, 3}, homed(asItIs), story(true)) })
	t.Run("copies", func(t *testing.T) {
		expectFailure(t, "a loss drops a crossing change of TTL", `has "6" until 0,`, Disaster, []int{3, 3}, crossing(asItIs), story(true))
	})
}

// Replicas give up an open crossing at a loss, though the hold has survived it.
func TestAHoldOutlastsAnEarlierDeleteThroughARestoreOfItsHome(t *testing.T) {
	story := func(deleted, restored bool) func(*world) {
		return func(w *world) {
			home := w.regions[0]
			w.runFor(second)
			backUp(home[1:])
			w.runFor(2 * second)
			w.across(func(home, far *machine) {
				if deleted {
					w.insist(far, w.seatOp(gateway.Del, nil))
				}
				w.runFor(50 * ms)
				w.expectReply(home, w.seatDecision("SET", "held", "NX"), "OK")
			})
			w.runFor(100 * ms)
			stopAll(home[1:])
			w.runFor(second)
			if restored {
				w.restoreWhole(home[1:])
			}
			startAll(home[1:])
			w.awaitReady()
			if w.runFor(second); slices.ContainsFunc(home, (*machine).showsHalt) {
				w.resumeDecisions()
			}
			w.expectSeat("held")
		}
	}
	t.Run("their own disks", func(t *testing.T) { direct(t, Disaster, []int{3, 3}, crossing(asItIs), story(true, false)) })
	t.Run("no delete", func(t *testing.T) { direct(t, Disaster, []int{3, 3}, crossing(asItIs), story(false, true)) })
	t.Run("restored disks, in a home", func(t *testing.T) { direct(t, Disaster, []int{3, 3}, homed(asItIs), story(true, true)) })
	t.Run("restored disks", func(t *testing.T) {
		expectFailure(t, "a loss ends a crossing", `and not "held"`, Disaster, []int{3, 3}, crossing(asItIs), story(true, true))
	})
}

// A removed scope's shards stay, but no floor waits for them. Only tidings take them that far, and the outsider forgets those.
func TestTheShardsOfARemovedScopeLoseNothingWithARegion(t *testing.T) {
	story := func(removed bool) func(*world) {
		return func(w *world) {
			w.runFor(second)
			w.propose(0, 1<<1|1<<2)
			w.awaitScopes()
			if removed {
				w.propose(0, topology.Everywhere)
				w.awaitScopes()
			}
			w.runFor(second)
			outside := w.regions[0]
			mend := w.cutBetween(outside, w.regions[1])
			w.cutBetween(w.regions[2], w.machines[:6])
			w.runFor(100 * ms)
			for _, m := range outside {
				m.stop(ms)
				m.start()
				w.runFor(second)
			}
			mend()
			w.awaitReady()
			w.lostRegion = 1 << 2
			w.retire()
			w.runFor(sealWithin)
			w.expectNothingGivenUp(w.machines[:6])
		}
	}
	t.Run("in use", func(t *testing.T) { direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, story(false)) })
	t.Run("removed", func(t *testing.T) {
		expectFailure(t, "a loss in a removed scope", "needless loss", Chaos, []int{3, 3, 3}, nearerOutsider, story(true))
	})
}
