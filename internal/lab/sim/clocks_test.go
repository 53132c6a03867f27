package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func stepClocks(machines []*machine, skew stamp.Time) {
	for _, m := range machines {
		m.skew = skew
	}
}

func stopAll(machines []*machine) {
	for _, m := range machines {
		m.stop(ms)
	}
}

// rebootAll stops the nodes, and has their machines forget how long they have been up.
func rebootAll(machines []*machine) {
	stopAll(machines)
	for _, m := range machines {
		m.reboots++
	}
}

func startAll(machines []*machine) {
	for _, m := range machines {
		m.start()
	}
}

// expectTime checks that every node's cluster time is so far ahead of the true time.
func (w *world) expectTime(ahead stamp.Time) {
	for _, m := range w.machines {
		if off := m.clock() - epoch - w.now - ahead; max(off, -off) > maxTTLShift {
			w.failf("the clock of %v is off by %v", m, off.Duration())
		}
	}
}

func farApart(p *plan) { p.wan[0][1], p.wan[1][0] = 112*ms, 112*ms }

func TestARestartedRegionMovesNoOthersTime(t *testing.T) {
	for name, c := range map[string]struct {
		fast              int
		whileDown, cutOff bool
		// late is how long its links to the other region take to come up.
		late stamp.Time
	}{
		"all clocks step while it is down, and its links are slow": {fast: 3, whileDown: true, late: second},
		"two clocks step while it is down, and it is cut off":      {fast: 2, whileDown: true, cutOff: true},
		"all clocks step while it runs, and it is cut off":         {fast: 3, cutOff: true},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, farApart, func(w *world) {
				west := w.regions[1]
				if !c.whileDown {
					stepClocks(west[:c.fast], 8*hour)
					w.runFor(3 * second)
				}
				mend := w.isolateRegion(1)
				rebootAll(west)
				stepClocks(west[:c.fast], 8*hour)
				west[2].trustsClock = c.cutOff
				w.runFor(2 * second)
				startAll(west)
				if w.runFor(c.late); c.cutOff {
					w.endWait(west[0])
					w.awaitReady()
					w.set(west[0], 0, newSession())
				}
				mend()
				w.runFor(3 * second)
				w.expectTime(0)
			})
		})
	}
}

func TestClocksSteppedWhileARegionIsDownAndCutOffMoveNoTime(t *testing.T) {
	for _, by := range []stamp.Time{8 * hour, 2 * second, -8 * hour} {
		for stepped := 1; stepped <= 3; stepped++ {
			// One machine that stayed up is enough, or one wall clock that is right and trusted.
			for _, rebooted := range []int{0, 2, 3} {
				if stepped == 3 && rebooted == 3 {
					continue
				}
				t.Run(fmt.Sprintf("%d by %v, %d rebooted", stepped, by.Duration(), rebooted), func(t *testing.T) {
					direct(t, Chaos, []int{3, 3}, farApart, func(w *world) {
						east, west := w.regions[0][0], w.regions[1]
						w.keys[1].ttls = true
						held := w.ask(w.issue(gateway.Op{Kind: gateway.Set, TTL: hour}, 1, east, newSession(), nil)).session
						w.runFor(second)
						mend := w.isolateRegion(1)
						stopAll(west)
						rebootAll(west[:rebooted])
						stepClocks(west[:stepped], by)
						west[2].trustsClock = rebooted == 3
						for i, pause := range []stamp.Time{2 * second, 5 * second, second} {
							w.runFor(pause)
							west[i].start()
						}
						if rebooted > 0 {
							w.endWait(west[0])
						}
						w.awaitReady()
						w.expectTime(0)
						wrote := w.set(west[0], 0, newSession())
						mend()
						w.runFor(3 * second)
						w.expectTime(0)
						w.expect(nil, w.get(east, 0, wrote))
						w.expect(nil, w.get(west[0], 1, held))
					})
				})
			}
		}
	}
}

// Nothing in the region can tell a long outage from clocks that were set forward.
func TestARebootedRegionWaitsToBeToldTheTime(t *testing.T) {
	for name, nodes := range map[string][]int{"alone": {3, 3}, "with a spare node": {3, 4}, "with another": {3, 3, 3}} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, nodes, farApart, func(w *world) {
				east, rebooted := w.regions[0], w.machines[3:]
				w.keys[1].ttls = true
				held := w.ask(w.issue(gateway.Op{Kind: gateway.Set, TTL: hour}, 1, east[0], newSession(), nil))
				w.runFor(second)
				mend := w.cutBetween(east, rebooted)
				rebootAll(rebooted)
				stepClocks(rebooted, 8*hour)
				startAll(rebooted)
				w.runFor(10 * second)
				for _, m := range rebooted {
					if status := m.node.Status(); status.Ready || !status.Stranded {
						w.failf("%v: ready %t, stranded %t", m, status.Ready, status.Stranded)
					}
				}
				mend()
				w.awaitReady()
				w.runFor(3 * second)
				w.expectTime(0)
				for _, m := range w.machines {
					w.shows(w.get(m, 1, held.session), held.write.number)
				}
			})
		})
	}
}

// The operator has vouched for clocks that are wrong. The other region follows them when
// they meet, and until then must not call the region's tokens bad.
func TestATokenFromARegionThatStartedAheadIsNeverBad(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		east, west := w.regions[0][0], w.regions[1]
		w.awaitSpread(w.now + second)
		mend := w.isolateRegion(1)
		rebootAll(west)
		stepClocks(west, 60*second)
		west[0].trustsClock = true
		startAll(west)
		w.endWait(west[0])
		w.awaitReady()
		wrote := w.set(west[0], 0, newSession())
		for range 30 {
			w.expect(gateway.ErrTryAgain, w.get(east, 0, wrote))
			w.runFor(50 * ms)
		}
		mend()
		for range 100 {
			w.get(east, 0, wrote) // BADTOKEN fails the run
		}
		w.expect(nil, w.get(east, 0, wrote))
	})
}

// A suspension shows as a step of the wall clock that the monotonic clock lacks.
func TestTimeCatchesUpAfterEveryMachineWasSuspended(t *testing.T) {
	for name, c := range map[string]struct {
		nodes   []int
		restart bool
	}{"one region": {nodes: []int{4}}, "three regions": {nodes: []int{3, 4, 3}}, "restarted in turn": {[]int{3, 3}, true}} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, c.nodes, asItIs, func(w *world) {
				stepClocks(w.machines, hour)
				for i := 0; c.restart && i < len(w.machines); i++ {
					w.machines[i].stop(ms)
					w.machines[i].start()
					w.awaitReady()
				}
				w.runFor(2 * second)
				w.expectTime(hour)
			})
		})
	}
}

func TestSomeSteppedClocksMoveNothing(t *testing.T) {
	for name, c := range map[string]struct {
		nodes   []int
		stepped int
	}{"one": {[]int{3}, 1}, "two of three": {[]int{3}, 2}, "a region's": {[]int{3, 3}, 3}, "all but one": {[]int{3, 3}, 5}} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, c.nodes, asItIs, func(w *world) {
				stepClocks(w.machines[:c.stepped], 8*hour)
				w.runFor(3 * second)
				mend := w.isolateRegion(0)
				w.runFor(12 * second)
				mend()
				w.expectTime(0)
			})
		})
	}
}

func TestAWriteThatHasExpiredOnArrivalGetsBADID(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.keys[0].ttls = true
		op := gateway.Op{Kind: gateway.Set, TTL: 20 * second, ID: stamp.Version{Time: m.clock() - 30*second, Rand: 1}}
		w.expect(gateway.ErrBadID, w.ask(w.issue(op, 0, m, newSession(), nil)))
		op.TTL = 40 * second
		w.expect(nil, w.ask(w.issue(op, 0, m, newSession(), nil)))
	})
}

// An entry whose acknowledgement the disk lacks is stamped above the ceiling, which
// leads the clock. No session may take that on.
func TestEntriesRecoveredAfterALossOfPowerPutNoTokenAhead(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { p.syncAlways, p.syncTime, p.shards = true, 200, 2 }, func(w *world) {
		for range 5 {
			w.runFor(w.between(0, second))
			victim := w.machines[1]
			w.set(w.machines[0], 0, newSession())
			victim.cutPower(0)
			victim.start()
			w.awaitReady()
			read := w.askWithin(promptly, &call{m: victim, keys: []int{0}, session: newSession(), op: gateway.Op{Plain: true}})
			w.askWithin(promptly, &call{m: w.machines[0], keys: []int{1}, session: read})
		}
	})
}

func TestAReadIsJudgedByItsEntryServersClockToo(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		w.keys[0].ttls = true
		wrote := w.ask(w.issue(gateway.Op{Kind: gateway.Set, TTL: 60 * second}, 0, w.machines[0], newSession(), nil)).session
		w.runFor(100 * ms)
		// Its monotonic clock leaps, and the replicas hear of that only with a ping.
		entry := w.machines[3]
		entry.monoOrigin += 100 * second
		w.expect(nil, w.get(entry, 0, wrote))
		w.runFor(2 * second)
	})
}
