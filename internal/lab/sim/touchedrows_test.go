package sim

import (
	"bytes"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// readThroughSeat returns the cached row, or else caches one and returns nil.
func (w *world) readThroughSeat(m *machine, row string) []byte {
	read := w.insist(m, gateway.Op{Keys: [][]byte{seat}, ReadsThrough: true, Load: new(wire.LoadOptions)})
	if found := &read.Results[0]; found.Found {
		return found.Value
	}
	w.insist(m, gateway.Op{Kind: gateway.Fill, Keys: [][]byte{seat}, Value: []byte(row), Ticket: read.Results[0].Ticket})
	return nil
}

func TestARowIsCachedAfterADecisionOfItsTTL(t *testing.T) {
	for name, revision := range map[string]mvcc.Revision{"loaded": 0, "hint": 7} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
				m := w.regions[1][0]
				if set := w.seatOp(gateway.Set, []byte("hint")); revision != 0 {
					set.Revision = revision
					w.insist(m, set)
				} else {
					w.readThroughSeat(m, "row")
				}
				w.runFor(second)
				for _, step := range [][2]string{{"EXPIRE 100 NX", "1"}, {"EXPIRE 1 NX", "0"}, {"PERSIST", "1"}, {"PEXPIRE 3000 NX", "1"}} {
					w.expectReply(m, w.seatDecision(strings.Fields(step[0])...), step[1])
				}
				w.runFor(second)
				if got := w.readThroughSeat(m, "row"); (got == nil) != (revision != 0) {
					w.failf("with revision %d, a read-through call gave %q", revision, got)
				}
				w.expectSeat("row")
				if w.runFor(3 * second); revision == 0 {
					w.expectSeat("")
				}
			})
		})
	}
}

// The write is below the delete that the row's miss saw, so only the rule for rivals can end that row.
func TestARowLosesToItsRivalAfterADecisionOfItsTTL(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		home, far := w.regions[0][0], w.regions[1][0]
		w.runFor(second)
		w.part(w.regions[0], w.regions[1], second)
		w.insist(far, w.seatOp(gateway.Del, nil))
		w.runFor(200 * ms)
		w.insist(home, w.seatOp(gateway.Del, nil))
		w.runFor(100 * ms)
		w.readThroughSeat(home, "old row")
		w.runFor(100 * ms)
		w.expectReply(home, w.seatDecision("EXPIRE", "100", "NX"), "1")
		w.runFor(2 * second)
		w.expectSeat("")
	})
}

func TestARowThatIsReadAllTheTimeIsCachedAgainAfterADecisionEndsIt(t *testing.T) {
	const grace = 500 * ms
	direct(t, Chaos, []int{3, 3}, homed(graceOf(grace)), func(w *world) {
		m := w.machines[0]
		w.readThroughSeat(m, "old row")
		w.expectSeat("old row")
		w.expectReply(m, w.seatDecision("GETDEL"), "old row")
		for range 40 {
			w.readThroughSeat(m, "row")
			w.runFor(grace / 4)
		}
		w.expectSeat("row")
		w.expectReply(m, w.seatDecision("APPEND", "s"), "4")
		w.expectSeat("rows")
	})
}

func TestADecidedValueIsStoredCompressed(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m, value := w.machines[0], bytes.Repeat([]byte(`{"fare":399}`), 10_000)
		w.runFor(second)
		before := m.node.CheckpointBytes()
		w.expectReply(m, w.seatDecision("SET", string(value), "NX"), "OK")
		w.expectSeat(string(value))
		if w.runFor(second); m.node.CheckpointBytes()-before > int64(len(value)/2) {
			w.failf("a value of %d bytes takes %d", len(value), m.node.CheckpointBytes()-before)
		}
	})
}

// This is still open; see open_test.go.
func TestARowIsCachedStraightAfterADecisionEndsIt(t *testing.T) {
	expectFailure(t, "no fill after a decision", "not cached", Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.expectReply(m, w.seatDecision("SET", "held", "NX"), "OK")
		w.expectReply(m, w.seatDecision("GETDEL"), "held")
		w.runFor(second)
		w.readThroughSeat(m, "row")
		if w.runFor(second); w.readThroughSeat(m, "row") == nil {
			w.failf("the row was not cached")
		}
	})
}
