package control_test

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
)

// retireAcrossACut has each side of a cut retire a region of the other as gone.
func (c *cluster) retireAcrossACut(here, there []*member) {
	c.cut(1, there...)
	c.must(here[0].admin().RetireRegion(c.Context(), there[0].cfg.Region, true))
	c.must(there[0].admin().RetireRegion(c.Context(), here[0].cfg.Region, true))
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

// This shows a known issue. Neither side can tell the other from regions that are gone.
func TestAScopeOutlivesRetirementsOnBothSidesOfACut(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b", "c", "d")
		c.must(list[0].admin().AddScope(c.Context(), "eu:", []string{"a", "c"}))
		c.retireAcrossACut(list[:6], list[6:])
		time.Sleep(30 * time.Second)
		if !list[0].running() && !list[6].running() {
			c.Log("expected to fail: both regions of the scope have stopped")
		}
	})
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
		_, err := list[0].snapshot().agent.Do(c.Context(), control.Command{Do: control.DoRetire, Region: "b"})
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
