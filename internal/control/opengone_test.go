package control_test

import (
	"testing"
	"time"
)

// This shows a known issue. The node hears the other side first, and so of its own region's retirement.
func TestANodeThatWasDownWhileRegionsRetiredEachOtherGoesOn(t *testing.T) {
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
		start(absent)
		time.Sleep(10 * time.Second)
		if !absent.running() {
			c.Log("expected to fail: the node stops again, though it can reach its own region")
		} else {
			c.Error("this passes now, so make it an ordinary test")
		}
	})
}
