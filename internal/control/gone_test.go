package control_test

import (
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

func goneRegions(names ...string) admin.Gone { return admin.Gone{Regions: names} }

// retireAcrossACut has each side of a cut retire a region of the other as gone.
func (c *cluster) retireAcrossACut(here, there []*member) {
	c.cut(1, there...)
	c.must(here[0].admin().RetireGone(c.Context(), goneRegions(there[0].cfg.Region)))
	c.must(there[0].admin().RetireGone(c.Context(), goneRegions(here[0].cfg.Region)))
	time.Sleep(2 * time.Second)
	c.cut(0, there...)
}

func TestRegionsThatRetiredEachOtherBothGoOn(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		c.retireAcrossACut(list[:3], list[3:])
		for _, m := range list { // it calls its seeds, which are on both sides
			m.kill()
			start(m)
			time.Sleep(10 * time.Second)
		}
		c.expectRunning(list)
	})
}

// Neither side can tell the other from regions that are gone, so each must retire all of it.
func TestAScopeOutlivesRetirementsOnBothSidesOfACut(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b", "c", "d")
		here, there := list[0].admin(), list[6].admin()
		c.must(here.AddScope(c.Context(), "eu:", []string{"a", "c"}))
		c.cut(1, list[6:]...)
		c.refused(here.RetireGone(c.Context(), goneRegions("c")), `region "d" does not answer`)
		c.refused(there.RetireGone(c.Context(), goneRegions("a")), `region "b" does not answer`)
		c.must(here.RetireGone(c.Context(), goneRegions("c", "d")))
		c.must(there.RetireGone(c.Context(), goneRegions("a", "b")))
		c.cut(0, list[6:]...)
		time.Sleep(30 * time.Second)
		c.expectRunning(list)
	})
}

func TestRegionsThatAreGoneTakeAScopeOnlyIfItIsAbandoned(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b", "c")
		a, gone := list[0].admin(), goneRegions("b", "c")
		c.must(a.AddScope(c.Context(), "eu:", gone.Regions))
		c.refused(a.RetireGone(c.Context(), gone), "--abandon-scopes")
		c.refused(a.RetireGone(c.Context(), goneRegions("b", "z")), `no region "z"`)
		time.Sleep(10 * time.Second)
		c.expectRunning(list)
		gone.AbandonScopes = true
		c.must(a.RetireGone(c.Context(), gone))
		list[3].failsWith("retired")
		list[6].failsWith("retired")
	})
}

func TestALossIsAcceptedAfterTheRetirement(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b", "c")
		gone, index := goneRegions("c"), list[6].state().Index
		for _, gone.AcceptLoss = range []bool{false, true} {
			c.must(list[0].admin().RetireGone(c.Context(), gone))
			c.must(list[3].admin().RetireGone(c.Context(), goneRegions("c"))) // this takes nothing back
			list[4].kill()
			start(list[4])
			time.Sleep(5 * time.Second)
			for _, m := range list[:6] {
				c.expect("the loss is accepted", m.snapshot().view.Regions[index].LossAccepted, gone.AcceptLoss)
			}
		}
	})
}

func TestARetirementSaysWhetherAShardWaits(t *testing.T) {
	for want, lacks := range map[string]bool{"no shard waits": false, "lack the last writes, and wait": true} {
		t.Run(want, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				list := c.launch(3, "a", "b")
				if gone := list[3].state().Index; lacks {
					for _, m := range list[:3] {
						m.mu.Lock()
						m.starved = 1 << gone
						m.mu.Unlock()
					}
				}
				var said strings.Builder
				a := &admin.Admin{Do: list[0].do, Out: &said}
				c.must(a.RetireGone(c.Context(), goneRegions("b")))
				c.expect(said.String(), strings.Contains(said.String(), want), true)
			})
		})
	}
}

// An empty node hears the other side first, and its own a little or much later.
func TestAWipeStopsNoRegionThatAnotherHasRetired(t *testing.T) {
	for _, alone := range []time.Duration{200 * time.Millisecond, 10 * time.Second} {
		t.Run(alone.String(), func(t *testing.T) {
			simulate(t, func(c *cluster) {
				list := c.launch(3, "a", "b")
				c.retireAcrossACut(list[:3], list[3:])
				wiped, peers := list[3], list[4:]
				wiped.wipe()
				c.seeds = append(c.seeds, peers[0].cfg.Self.PeerAddr)
				c.cut(1, peers...)
				start(wiped)
				time.Sleep(alone)
				c.cut(0, peers...)
				if alone > time.Second { // it has given up, and has kept nothing of what it heard
					wiped.kill()
					start(wiped)
				}
				time.Sleep(30 * time.Second)
				c.expectRunning(list)
			})
		})
	}
}

// It may stop itself, and offers that news to its neighbours whenever it starts.
func TestANodeThatMissedARetirementStopsNoNeighbour(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		absent, peers := list[5], list[3:5]
		absent.kill()
		c.retireAcrossACut(list[:3], peers)
		c.cut(1, peers...)
		start(absent)
		time.Sleep(10 * time.Second)
		c.cut(0, peers...)
		absent.kill()
		cfg := absent.cfg
		cfg.Network = port{c.net, c.Context(), cfg.Self.PeerAddr}
		starting, err := control.Start(cfg)
		c.must(err)
		defer starting.Close()
		time.Sleep(10 * time.Second)
		c.expectRunning(list[:5])
	})
}

func (c *cluster) expectRunning(list []*member) {
	for _, m := range list {
		c.expect(m.cfg.Self.Name+" runs", m.running(), true)
	}
}

func TestARetirementOutlastsAKillOfEveryNode(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		for _, m := range list[3:] {
			m.kill()
		}
		time.Sleep(5 * time.Second)
		_, err := list[0].snapshot().agent.Do(c.Context(), control.Command{Do: control.DoRetire, Regions: []string{"b"}})
		c.must(err)
		synctest.Wait()              // for files that are being written
		for _, m := range list[:3] { // a stop here saves what a kill would not
			c.must(os.CopyFS(m.cfg.Dir+"-killed", os.DirFS(m.cfg.Dir)))
		}
		for _, m := range list[:3] {
			m.kill()
			m.cfg.Dir += "-killed"
		}
		start(list[:3]...)
		time.Sleep(10 * time.Second)
		c.expect("b is retired", list[1].snapshot().view.Regions[1].Retired, true)
	})
}
