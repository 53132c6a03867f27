package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Stories in which nothing is lost, and a restart once made it seem so.

// The two resume on each other's word, with ceilings that were about to be renewed.
func TestATimeThatTheThirdReplicaStampedAloneIsServed(t *testing.T) {
	for delay := stamp.Time(0); delay < 400*ms; delay += 100 * ms {
		t.Run(delay.Duration().String(), func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				third, pair := w.machines[0], w.machines[1:]
				w.runFor(second + delay)
				stopAll(pair)
				refusedWrite := func() {
					w.expect(gateway.ErrTryAgain, w.ask(w.issue(gateway.Op{Kind: gateway.Set}, fare, third, newSession(), nil)))
				}
				began := w.now
				refusedWrite()
				w.runFor(began + 210*ms - w.now)
				stamped := token.Token{Cluster: third.view.Cluster, Now: third.clock(), Visited: 1}
				stamped.Cut[0] = stamped.Now
				refusedWrite()
				mend := w.cutBetween(pair, w.machines[:1])
				startAll(pair)
				w.runUntil(w.now+recoverWithin, pair[0].ready)
				mend()
				w.runFor(2 * second)
				stamped.Restart = w.get(third, fare, newSession()).op.Token.Restart
				w.expect(nil, w.ask(w.forgedCall(pair[0], &stamped, gateway.Get, fare)))
			})
		})
	}
}

func TestATokenNamesNoRestartThatALossOfPowerCanErase(t *testing.T) {
	direct(t, Chaos, []int{6}, func(p *plan) { p.shards, p.syncAlways = 2, true }, func(w *world) {
		reader := w.machines[0]
		s := w.set(reader, 0, newSession())
		w.runFor(second)
		stopAll(w.machines[3:])
		startAll(w.machines[3:])
		for _, m := range w.machines {
			m.disk.slowTill, m.disk.slowSync = w.now+second, 20*ms
		}
		for named := false; !named; w.runFor(ms) {
			read := w.get(reader, 0, s)
			w.expect(nil, read)
			s, named = read.session, read.op.Token.Restart != 0
		}
		for _, m := range w.machines {
			m.cutPower(0)
		}
		startAll(w.machines)
		w.awaitReady()
		w.runFor(second)
		w.expect(nil, w.get(reader, 0, s))
	})
}

// While one of its replicas waits, the node holds another for a while, and others
// remember how far that came.
func TestANodeThatGaveUpAReplicaHasNoOldDisk(t *testing.T) {
	for name, serves := range map[string]bool{"it only copied": false, "it served, and a checkpoint followed": true} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{6}, twoShards, func(w *world) {
				group, m := w.machines[3:], w.machines[3]
				s := w.set(m, 1, newSession())
				w.set(m, 0, s)
				stopAll(group)
				m.start()
				w.runFor(2 * second)
				moveTo := func(to *machine, grant uint16) {
					w.edit(0, func(region *topology.Region) { region.Groups[0][0].Next = topology.Claim{Node: to.id, Grant: grant} })
					m.learn(w.control.current)
				}
				moveTo(m, 2)
				for m.node.Status().Replicas[0].Keys == 0 || m.node.Status().Replicas[0].Watermark[0] == 0 {
					w.runFor(50)
				}
				if serves {
					w.runFor(second)
				}
				moveTo(w.machines[0], 3)
				w.runFor(2 * second)
				if serves {
					m.checkpoint()
					w.runFor(second)
				}
				m.stop(ms)
				startAll(group[:2])
				w.runFor(3 * second)
				w.expect(nil, w.get(m, 1, s))
				group[2].start()
			})
		})
	}
}

// The survivor's watermark stands still, some way past the last one that it journalled.
func TestATimeThatALoneReplicaGaveOutIsServedAfterARestart(t *testing.T) {
	for delay := stamp.Time(0); delay < 24*ms; delay += 8 * ms {
		t.Run(delay.Duration().String(), func(t *testing.T) {
			direct(t, Chaos, []int{3}, func(p *plan) { p.syncAlways = false }, func(w *world) {
				survivor := w.machines[0]
				w.runFor(second + delay)
				stopAll(w.machines[1:])
				w.runFor(150 * ms)
				read := w.get(survivor, fare, newSession())
				w.expect(nil, read)
				survivor.stop(ms)
				startAll(w.machines)
				w.awaitReady()
				w.runFor(second)
				w.expect(nil, w.get(survivor, fare, read.session))
			})
		})
	}
}
