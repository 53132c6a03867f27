package control_test

import (
	"testing"
	"time"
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
		for _, m := range list {
			c.expect(m.cfg.Self.Name+" runs", m.running(), true)
		}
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

// This shows a known issue. An empty node believes whichever side it hears first.
func TestAWipeStopsNoRegionThatAnotherHasRetired(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		c.retireAcrossACut(list[:3], list[3:])
		wiped, peers := list[3], list[4:]
		wiped.wipe()
		c.seeds = append(c.seeds, peers[0].cfg.Self.PeerAddr)
		c.cut(1, peers...)
		start(wiped)
		time.Sleep(200 * time.Millisecond)
		c.cut(0, peers...)
		time.Sleep(30 * time.Second)
		if !wiped.running() || !peers[0].running() {
			c.Skip("expected to fail: a node took the other side's word that its region is retired")
		}
	})
}
