package sim

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// Stories of a region that dies while its scope is written. The first region is outside the
// scope and nearer, so it has heard of times that the scope's other region never reaches.

// dieWhileWritten cuts the last region off, and returns the sessions that it served last.
func (w *world) dieWhileWritten() (last []session) {
	dying := w.regions[2]
	for i := range 20 {
		w.submitSet(dying[0], [][]byte{fmt.Appendf(nil, "%sfiller%d", w.keys[0].prefix(), i)})
		last = append(last, w.set(dying[0], 1, newSession()))
	}
	w.severLastRegion()
	return last
}

// severLastRegion cuts the third region off, and loses what it has under way.
func (w *world) severLastRegion() {
	for _, p := range pipesBetween(w.regions[2], w.machines[:6]) {
		p.cut()
		p.sever(ms)
	}
}

func TestAWriteAfterAFailoverIsRefusedOrShownAndKept(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider := w.regions[0][0]
		resident, wrote := w.scopeBeyondOutsider()
		sessions := w.dieWhileWritten()
		w.runFor(200 * ms)
		var taken []*call
		for _, s := range sessions {
			if c := w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 2, outsider, s, nil)); c.op.Err == nil {
				taken = append(taken, c)
				w.runFor(100 * ms)
				w.shows(w.get(outsider, 2, newSession()), c.write.number)
				w.shows(w.ask(plainRead(outsider, 2)), c.write.number)
			}
		}
		if len(taken) == 0 {
			w.failf("no session was served")
		}
		w.lostRegion = 1 << 2
		w.retire()
		w.runFor(sealWithin)
		w.shows(w.get(outsider, 0, resident), wrote[0])
		for _, c := range taken {
			w.expect(nil, w.get(outsider, 2, c.session))
		}
	})
}

// The scope's other region hears of the dying one's last times through the outsider, and can never show them.
func TestAWriteAfterAFailoverWithinAScopeIsRefusedOrShown(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		partner := w.regions[1][0]
		w.scopeBeyondOutsider()
		sessions := w.dieWhileWritten()
		w.runFor(2 * second)
		for _, s := range sessions {
			if c := w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 2, partner, s, nil)); c.op.Err == nil {
				w.runFor(300 * ms)
				w.shows(w.get(partner, 2, newSession()), c.write.number)
			}
		}
		w.lostRegion = 1 << 2
		w.retire()
		w.runFor(sealWithin)
	})
}

func (w *world) writeScopeAtomically(writes int) {
	for i := range writes {
		key := func(name string) []byte { return fmt.Appendf(nil, "%s%s%d", w.keys[0].prefix(), name, i) }
		changes := []gateway.Change{{Key: key("a"), Value: []byte("two seats")}, {Key: key("b"), Value: []byte("2")}}
		w.regions[1][i%3].submit(&gateway.Op{Kind: gateway.Atomic, Plain: true, Changes: changes, Done: func(*gateway.Op) {}})
		w.runFor(2 * ms)
	}
}

// The dying region has commit records whose retirement a cut keeps from it.
func TestARegionThatNoClientWroteInLeavesItsScopeWhole(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		resident, wrote := w.scopeBeyondOutsider()
		w.writeScopeAtomically(60)
		w.cutBetween(w.regions[2], w.regions[1])
		w.runFor(3 * second)
		w.keepsItsOwn(resident, wrote)
	})
}

// A scope's horizon takes long steps, and often stops between a commit record and its retirement.
func TestAScopesOtherRegionFinishesNoWriteThatIsFinished(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		w.scopeBeyondOutsider()
		w.tap = func(p *pipe, batch []byte) {
			for reader := new(wire.Reader); p.from.region == 2 && len(batch) > 0; {
				_, m, rest, _ := reader.Next(batch)
				// A replica may pass the other region's entries to a peer that lacks them.
				if passed, ok := m.(*wire.Append); (!ok || passed.Origin == 2) && bytes.Contains(batch[:len(batch)-len(rest)], []byte("two seats")) {
					w.failf("%v sends a value again", p.from)
				}
				batch = rest
			}
		}
		w.writeScopeAtomically(1000)
		w.tap = nil
	})
}
