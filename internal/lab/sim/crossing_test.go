package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// cutWithin is how long the regional cut of idle nodes may trail the network.
const cutWithin = nodeview.IdleBeat + 10*ms

// The last node of the second region has no replica.
func TestAWriteIsNotTakenAcrossACut(t *testing.T) {
	direct(t, Chaos, []int{3, 4, 3}, asItIs, func(w *world) {
		east, west := w.regions[0], w.regions[1]
		w.runFor(second)
		arrivesWithin := func(m *machine) stamp.Time {
			if m == west[3] {
				return 3 * nodeview.IdleBeat
			}
			return cutWithin
		}
		hop := func(to *machine, within stamp.Time, want error) {
			s := w.set(east[0], 0, newSession())
			w.runFor(w.wan[0][1])
			w.expectWithin(within, want, w.issue(gateway.Op{Kind: gateway.Set}, 1, to, s, nil))
		}
		for _, m := range west {
			hop(m, arrivesWithin(m), nil)
		}
		mend := w.isolateRegion(0)
		for range 10 { // the third region's last news comes meanwhile
			for _, m := range west {
				hop(m, readWithin, gateway.ErrTryAgain)
			}
		}
		mend()
		w.runFor(second)
		for _, m := range west {
			hop(m, arrivesWithin(m), nil)
		}
	})
}

// A session that leaves at any moment of a cut can go on in one region or the other.
func TestNoSessionIsStrandedByCrossingACut(t *testing.T) {
	for name, kind := range map[string]gateway.Kind{"it reads first": gateway.Get, "it writes first": gateway.Set} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
				east, west := w.regions[0][0], w.regions[1][0]
				w.set(west, 1, newSession())
				w.runFor(second)
				var sessions []session
				cross := func(left *call) {
					first := &call{m: west, keys: []int{1}, session: left.session}
					if kind == gateway.Set {
						first = w.issue(gateway.Op{Kind: kind}, 2, west, left.session, nil)
					}
					first.then = func(c *call) { sessions = append(sessions, c.session) }
					w.send(first, w.wan[0][1])
				}
				var mend func()
				for i := range 60 {
					if i == 20 {
						mend = w.isolateRegion(0)
					}
					leave := w.issue(gateway.Op{Kind: gateway.Set}, 0, east, newSession(), nil)
					leave.then = cross
					w.send(leave, 0)
					w.runFor(2 * ms)
				}
				w.runFor(300 * ms)
				for _, s := range sessions {
					if w.ask(&call{m: west, keys: []int{0, 2}, session: s}).op.Err != nil {
						w.expect(nil, w.ask(&call{m: east, keys: []int{0, 2}, session: s}))
					}
				}
				if len(sessions) != 60 {
					w.failf("%d of 60 sessions were answered", len(sessions))
				}
				mend()
			})
		})
	}
}

func TestAnOutageEndsWithTheFirstAnswer(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		entry, out := w.machines[3], w.machines[:2]
		w.runFor(second)
		for _, m := range out {
			m.pause()
		}
		w.runFor(2 * second)
		w.expect(gateway.ErrTryAgain, w.get(entry, 0, newSession()))
		w.send(&call{m: entry, keys: []int{0}, session: newSession(), then: func(*call) {}}, 0) // the trial
		w.runFor(10 * ms)
		w.expectWithin(ms, gateway.ErrTryAgain, &call{m: entry, keys: []int{0}, session: newSession()})
		for _, m := range out {
			m.resume()
		}
		w.runFor(30 * ms)
		w.expect(nil, w.get(entry, 0, newSession()))
	})
}

// The entry node has no replica, and all three hold its read without a word. The wait ends at
// many moments between two of its regular pings.
func TestAReadThatWaitsInVainIsNoOutage(t *testing.T) {
	direct(t, Chaos, []int{4}, func(p *plan) { p.lan = 1500 }, func(w *world) {
		entry := w.machines[3]
		for i := range stamp.Time(20) {
			w.runFor(300*ms + i*3*ms)
			now := entry.node.Status().Now
			unknown := token.Token{Cluster: entry.view.Cluster, Now: now, Cut: stamp.Vector{5: now}}
			w.expect(gateway.ErrTryAgain, w.ask(w.forgedCall(entry, &unknown, gateway.Get, 0)))
			var reads []*call
			for range 5 {
				w.runFor(ms)
				read := &call{m: entry, keys: []int{0}, session: newSession(), then: func(*call) {}}
				reads = append(reads, read)
				w.send(read, 0)
			}
			w.runFor(50 * ms)
			for _, read := range reads {
				w.expect(nil, read)
			}
		}
	})
}
