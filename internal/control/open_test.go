package control_test

import (
	"testing"
	"time"
)

// This is a known issue, and expected to fail. With no seed in another region, the nodes
// have the settings, disks and messages of a cluster's first start.
func TestAWipedRegionThatIsCutOffFoundsNoSecondCluster(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		wiped, cluster := list[:3], list[0].snapshot().view.Cluster
		for _, m := range wiped {
			m.wipe()
			c.net.part(1, m.cfg.Self.PeerAddr)
		}
		start(wiped...)
		time.Sleep(time.Minute)
		if view := wiped[0].snapshot().view; view == nil || view.Cluster == cluster {
			c.Error("this passes now, so make it an ordinary test")
		}
	})
}
