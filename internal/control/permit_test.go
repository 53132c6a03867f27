package control_test

import (
	"os"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// With no seed in another region, the nodes have the settings, disks and messages of a cluster's first start.
func TestAWipedRegionThatIsCutOffFoundsNoSecondCluster(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		wiped, cluster := list[:3], list[0].snapshot().view.Cluster
		for _, m := range wiped {
			m.wipe()
		}
		c.cut(1, wiped...)
		start(wiped...)
		time.Sleep(time.Minute)
		for _, m := range wiped {
			c.expect("map", m.snapshot().view, (*topology.Map)(nil))
		}
		c.cut(0, wiped...)
		c.settle(20 * time.Second)
		c.expect("cluster", wiped[0].snapshot().view.Cluster, cluster)
	})
}

// beginFounding starts a region whose groups do not come to serve.
func (c *cluster) beginFounding() []*member {
	list := c.define("a", 1, 3, 3)
	for _, m := range list {
		m.empty = true
	}
	start(list...)
	list[0].permit()
	time.Sleep(10 * time.Second)
	c.expectFounding(true, list)
	return list
}

func (c *cluster) expectFounding(want bool, list []*member) {
	c.Helper()
	for _, m := range list {
		c.expect(m.cfg.Self.Name+" may found groups", m.snapshot().view.Regions[0].Founding, want)
	}
}

// Their directories are from the region's first moments, when it had no other nodes.
func TestRestoredFoundersAreNotToldToFound(t *testing.T) {
	simulate(t, func(c *cluster) {
		founders := c.beginFounding()
		for _, m := range founders {
			c.must(os.CopyFS(m.cfg.Dir+"-backup", os.DirFS(m.cfg.Dir)))
			m.locked(func() { m.empty = false })
		}
		start(c.define("a", 4, 6, 3)...)
		c.settle(time.Minute)
		for _, m := range founders {
			m.kill()
			m.cfg.Dir, m.empty = m.cfg.Dir+"-backup", true
		}
		c.cut(1, founders...)
		start(founders...)
		for range 600 {
			time.Sleep(50 * time.Millisecond)
			c.expectFounding(false, founders)
		}
		c.expect("the stored map says to found", founders[0].state().Founding, true)
	})
}

func TestAFoundingOutlastsARestartOfSomeNodesButNotOfAll(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.beginFounding()
		for _, m := range list {
			m.kill()
			start(m)
			time.Sleep(10 * time.Second)
		}
		c.expectFounding(true, list)
		for _, m := range list {
			m.kill()
		}
		start(list...)
		time.Sleep(10 * time.Second)
		c.expectFounding(false, list)
		list[1].permit()
		time.Sleep(time.Second)
		c.expectFounding(true, list)
	})
}

func TestInitWaitsForThreeZonesAndMayBeRepeated(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.define("a", 1, 3, 3)
		start(list[:2]...)
		time.Sleep(time.Second)
		founding := c.begin(list[1].admin().Init)
		founding.waits()
		start(list[2])
		c.must(founding.result())
		c.settle(5 * time.Second)
		before := list[0].snapshot().view
		c.must(list[2].admin().Init(c.Context()))
		c.expect("map", list[0].snapshot().view, before)
	})
}

func TestTheInitSettingStopsOnlyANodeThatItWouldHaveMadeAFounder(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.define("a", 1, 3, 3)
		m := list[0]
		m.cfg.InitSetting = true
		start(list...)
		m.failsWith(`run "waypoint init"`)

		start(m)
		m.permit()
		c.settle(10 * time.Second)
		for _, stop := range []func(){m.kill, m.wipe} {
			stop()
			start(m)
			time.Sleep(time.Minute)
			c.expectRunning(list)
		}

		added := c.define("b", 1, 3, 3)
		added[0].cfg.InitSetting = true
		start(added...)
		added[0].failsWith(`"waypoint region add"`)
	})
}
