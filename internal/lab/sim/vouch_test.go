package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// forwardedGroup returns an entry node, and the first key's replicas with the one that it asks in front. Its trips to its peers take so much longer.
func (w *world) forwardedGroup(trip stamp.Time) (entry *machine, group []*machine) {
	entry, first := w.forwarder()
	group = []*machine{first}
	for _, replica := range w.groups(0)[w.shardAt(entry, 0)] {
		if m := w.machine(replica.Holder.Node); m != first {
			group, m.pipeTo(first.id).lag = append(group, m), trip
		}
	}
	for range 20 { // so that the group knows its trips
		w.made(w.usualWrite(gateway.Set, entry, newSession()))
	}
	return entry, group
}

// writeExpectingVouches makes a usual write, of which so many end on the word of peers.
func (w *world) writeExpectingVouches(entry *machine, want uint64) *call {
	before := entry.node.Status().Counters.Vouched
	c := w.usualWrite(gateway.Set, entry, newSession())
	w.askWithin(90*ms, c)
	if got := entry.node.Status().Counters.Vouched - before; got != want {
		w.failf("peers ended %d writes, not %d", got, want)
	}
	return c
}

// writeUnknownToItsCoordinator makes one that is acknowledged while that hears nothing from its peers.
func (w *world) writeUnknownToItsCoordinator() (c *call, group []*machine, mend func()) {
	entry, group := w.forwardedGroup(ms)
	mendOne, mendOther := group[1].pipeTo(group[0].id).cut(), group[2].pipeTo(group[0].id).cut()
	return w.writeExpectingVouches(entry, 1), group, func() { mendOne(); mendOther() }
}

func quickLinks(p *plan) { twoShards(p); p.lan = 50 }

func TestVouchesEndAWriteThatEveryLaterReadShows(t *testing.T) {
	direct(t, Chaos, []int{6}, quickLinks, func(w *world) {
		c, group, mend := w.writeUnknownToItsCoordinator()
		w.after(5*ms, mend)
		plain := w.percent(50)
		for _, m := range group {
			if plain {
				w.shows(w.ask(&call{m: m, keys: c.keys, session: newSession(), op: gateway.Op{Plain: true}}), c.write.number)
			}
			w.shows(w.get(m, 0, c.session), c.write.number)
		}
	})
}

func TestVouchesOutliveALossOfPowerToAnyTwoReplicas(t *testing.T) {
	for survivor := range 3 {
		for _, crashes := range []bool{false, true} {
			t.Run(fmt.Sprintf("replica %d keeps its power, and crashes: %t", survivor, crashes), func(t *testing.T) {
				direct(t, Disaster, []int{6}, quickLinks, func(w *world) {
					c, group, mend := w.writeUnknownToItsCoordinator()
					pair := slices.Delete(slices.Clone(group), survivor, survivor+1)
					for _, peer := range group[1:] {
						peer.pipeTo(group[0].id).sever(ms) // their acknowledgements never come
					}
					if w.cutPowerTo(pair); crashes {
						w.crashFor(group[survivor], w.between(ms, second))
					}
					w.runFor(w.between(100*ms, second))
					mend()
					startAll(pair)
					w.runFor(10 * second)
					w.expectEverywhere(c)
				})
			})
		}
	}
}

// The coordinator is then the only replica with the write, and has never heard that it was committed.
func TestVouchesOutliveTheDisksOfBothPeers(t *testing.T) {
	for _, fault := range []string{"stays up", "crashes", "syncs, and loses power"} {
		t.Run("the coordinator "+fault, func(t *testing.T) {
			direct(t, Disaster, []int{6}, quickLinks, func(w *world) {
				c, group, mend := w.writeUnknownToItsCoordinator()
				for _, peer := range group[1:] {
					peer.pipeTo(group[0].id).sever(ms)
				}
				w.wipe(group[1:])
				switch fault {
				case "crashes":
					w.crashFor(group[0], w.between(ms, second))
				case "syncs, and loses power":
					group[0].beginSync()
					w.runFor(100 * ms)
					group[0].cutPower(0)
					group[0].start()
				}
				w.runFor(w.between(100*ms, second))
				mend()
				startAll(group[1:])
				w.runFor(10 * second)
				w.endWaits()
				w.readBack(c, 3*second, gateway.ErrTryAgain, gateway.ErrLost)
				w.expectEverywhere(c)
			})
		})
	}
}

func TestVouchesOfOnePeerEndNoWrite(t *testing.T) {
	direct(t, Chaos, []int{6}, quickLinks, func(w *world) {
		entry, group := w.forwardedGroup(ms)
		group[2].pause()
		defer group[2].resume()
		w.writeExpectingVouches(entry, 0)
	})
}

// Both peers have closed the entry's own time before it comes, so only its coordinator knows its stamp.
func TestVouchesLeaveOutAnEntryThatComesLate(t *testing.T) {
	direct(t, Chaos, []int{6}, quickLinks, func(w *world) {
		entry, group := w.forwardedGroup(ms)
		for _, peer := range group[1:] {
			w.after(10*ms, group[0].pipeTo(peer.id).cut())
		}
		w.writeExpectingVouches(entry, 0)
	})
}

func TestVouchesAreNotSentOverAQuickNetwork(t *testing.T) {
	direct(t, Chaos, []int{6}, quickLinks, func(w *world) {
		entry, _ := w.forwardedGroup(0)
		w.writeExpectingVouches(entry, 0)
	})
}

// Nodes take up that setting one by one.
func TestVouchesAreNotAskedForByACoordinatorThatPromisesItsDisk(t *testing.T) {
	direct(t, Chaos, []int{6}, quickLinks, func(w *world) {
		entry, group := w.forwardedGroup(ms)
		group[0].node.SyncAlways()
		w.writeExpectingVouches(entry, 0)
	})
}
