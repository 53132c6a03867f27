package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// A replica set is put back to a moment when its map said Founding, and hears from nobody
// who knows that its replicas have moved since.
func TestAStaleMapThatSaysFoundingStartsNoSecondGroup(t *testing.T) {
	for name, recovered := range map[string]bool{"the first map": false, "a map from a recovery": true} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{6}, func(p *plan) { p.shards = 2 }, func(w *world) {
				former, present := w.machines[:3], w.machines[3:]
				stale := w.control.firstMap()
				if recovered {
					stale = w.giveUpAndRecover(0, former)
				}
				w.moveGroup(present)
				wrote := w.set(present[0], 0, newSession())
				w.runFor(100 * ms) // no map is on its way any more
				restore(former)
				defer w.cutBetween(former, present)()
				for _, m := range former {
					m.view, m.mapsFrom = stale, w.now+hour
					m.start()
				}
				for range 15 {
					w.runFor(200 * ms)
					w.get(pick(w.dice, former...), 0, wrote)
					w.expect(gateway.ErrTryAgain, w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 0, pick(w.dice, former...), newSession(), nil)))
				}
			})
		})
	}
}

// Their map is from when the region had no other nodes. It lacks Founding, as every stored map
// does; see TestRestoredFoundersAreNotToldToFound in package control.
func TestRestoredFoundersStartNoSecondGroup(t *testing.T) {
	direct(t, Chaos, []int{6}, asItIs, func(w *world) {
		former, present := w.machines[:3], w.machines[3:]
		stored, region := *w.control.firstMap(), *w.control.firstMap().Regions[0]
		region.Nodes, region.Founding, stored.Regions[0] = region.Nodes[:3], false, &region
		w.moveGroup(present)
		w.runFor(100 * ms)
		restore(former)
		defer w.cutBetween(former, present)()
		for _, m := range former {
			m.view, m.mapsFrom = &stored, w.now+hour
			m.start()
		}
		w.runFor(3 * second)
		w.expect(gateway.ErrTryAgain, w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 0, former[0], newSession(), nil)))
	})
}

// The second scope reaches the former holders by their links, and the moves before it do not.
// All nodes had agreed with the founder's map a moment ago, for the first.
func TestFormerHoldersFoundNoGroupForANewScope(t *testing.T) {
	direct(t, Chaos, []int{6, 3}, asItIs, func(w *world) {
		former, present := w.machines[:3], w.machines[3:6]
		w.runFor(second)
		w.propose(1, 3)
		w.awaitScopes()
		for _, m := range former {
			m.mapsFrom = w.now + 3*second
		}
		defer w.cutBetween(former[:1], present)()
		w.moveGroup(present)
		w.propose(0, 1)
		w.runFor(second)
		for _, m := range former {
			for _, s := range m.node.Status().Replicas {
				if s.State == replica.Active {
					w.failf("%v has a second group of shard %d", m, s.Shard)
				}
			}
		}
	})
}

func TestARecoveryNeedsNoMajorityOfNodes(t *testing.T) {
	direct(t, Disaster, []int{9}, func(p *plan) { p.shards = 2 }, func(w *world) {
		heirs, gone := w.machines[:3], w.machines[3:]
		w.destroyed(0, w.groups(0)[1])
		restore(gone)
		w.rebuiltFrom = w.now
		w.edit(0, func(region *topology.Region) {
			region.Founding = true
			for replica, m := range heirs {
				region.Groups[1][replica].Holder = topology.Claim{Node: m.id, Grant: 2}
			}
		})
		if !w.runUntil(w.now+recoverWithin, func() bool { return !slices.ContainsFunc(heirs, (*machine).rebuilding) }) {
			w.failf("the group has not been founded again")
		}
		w.set(heirs[0], 1, newSession())
		for _, m := range gone {
			m.view = w.control.current
			m.start()
		}
	})
}

func (c *control) firstMap() *topology.Map {
	for m, serial := range c.serial {
		if serial == 1 {
			return m
		}
	}
	return nil
}

// moveGroup moves the replicas of the first shard to other machines, one at a time.
func (w *world) moveGroup(to []*machine) {
	for replica, m := range to {
		w.moveSeat(replica, m)
	}
}

func (w *world) moveSeat(replica int, m *machine) {
	claim := topology.Claim{Node: m.id, Grant: w.groups(m.region)[0][replica].Holder.Grant + 1}
	w.edit(m.region, func(region *topology.Region) { region.Groups[0][replica].Next = claim })
	if !w.runUntil(w.now+recoverWithin, func() bool { return w.groups(m.region)[0][replica].Holder.Node == m.id }) {
		w.failf("seat %d has not moved", replica)
	}
}
