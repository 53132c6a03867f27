package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Open bugs that come of dating a message's calls by its stamp; see open_test.go. Each story
// also runs without its trigger, and must then pass.

// The writer has not heard of the sending, so only its clock dates its write.
func TestAMessageLosesToALaterWriterWithASlowClock(t *testing.T) {
	story := func(slow bool) func(*world) {
		return func(w *world) {
			m := w.machines[0]
			w.runFor(second)
			message := w.stampAt(m)
			w.runFor(20 * ms)
			later := w.seatOp(gateway.Set, []byte("later"))
			if slow {
				later.ID.Time -= 50 * ms
			}
			w.insist(m, later)
			w.attempt(m, asStep(blindWrites["a set"], message, 0))
			w.expectSeat("later")
		}
	}
	t.Run("a right clock", func(t *testing.T) { direct(t, Chaos, []int{3}, asItIs, story(false)) })
	t.Run("a slow clock", func(t *testing.T) {
		expectFailure(t, "a message against a slow clock", `has "blind"`, Chaos, []int{3}, asItIs, story(true))
	})
}

// A group of another region loses its disks behind a cut, and the home hears of that only after its decision.
func TestARecoveryKeepsTheLaterDecisionOfAnEarlierMessage(t *testing.T) {
	story := func(ofMessage bool) func(*world) {
		return func(w *world) {
			home := w.regions[0][0]
			w.runFor(second)
			message := w.stampAt(home)
			mend := w.isolateRegion(1)
			shard := keyspace.ShardOf(seat, w.shards)
			group, victims := w.groups(1)[shard], w.regions[1][3*shard:][:3]
			w.set(victims[0], int(1-shard), w.set(victims[0], int(shard), newSession())) // it depends on a lost write
			restore(victims)
			w.destroyed(1, group)
			w.rebuiltFrom = w.now
			w.giveUp(1, group, victims)
			startAll(victims)
			w.runFor(10 * second)
			hold := w.seatDecision("SET", "held", "NX")
			if ofMessage {
				hold = asStep(hold, message, 0)
			}
			w.expectReply(home, hold, "OK")
			mend()
			w.awaitReady()
			w.runFor(verdictWithin)
			w.expectSeat("held")
		}
	}
	t.Run("an ordinary decision", func(t *testing.T) { direct(t, Disaster, []int{3, 6}, crossing(twoShards), story(false)) })
	t.Run("a message's", func(t *testing.T) {
		expectFailure(t, "a recovery drops a later decision", `has ""`, Disaster, []int{3, 6}, crossing(twoShards), story(true))
	})
}

// The result is lifted above the start, so the write just loses to it. BADID would be wrong too, since a message takes no new ID.
func TestAMessageHearsOfALaterDecisionAfterAStartFromCopies(t *testing.T) {
	story := func(moved bool) func(*world) {
		return func(w *world) {
			m := w.machines[0]
			message := w.stampAt(m)
			w.runFor(2 * second)
			if moved {
				stopAll(w.machines)
				markCopied(w.machines)
				startAll(w.machines)
				w.resumeOnceReady()
			}
			w.expectReply(m, w.seatDecision("INCR"), "1")
			answer := w.attempt(m, asStep(blindWrites["a set"], message, 0))
			w.expectSeat("1")
			w.expectError(answer, gateway.ErrStale)
		}
	}
	t.Run("no start", func(t *testing.T) { direct(t, Disaster, []int{3, 3}, homed(asItIs), story(false)) })
	t.Run("a start", func(t *testing.T) {
		expectFailure(t, "a message that is not told STALE", "got <nil>", Disaster, []int{3, 3}, homed(asItIs), story(true))
	})
}
