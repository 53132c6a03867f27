package control_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

func (m *member) joins(limit time.Duration) {
	m.Helper()
	m.eventually(limit, func() error {
		if m.snapshot().view == nil {
			return errors.New(m.cfg.Self.Name + " has no map")
		}
		return nil
	})
}

func (m *member) failsWith(text string) {
	m.Helper()
	m.eventually(30*time.Second, func() error {
		if err := m.snapshot().err; m.running() || err == nil || !strings.Contains(err.Error(), text) {
			return fmt.Errorf("%s has not stopped with %q: %w", m.cfg.Self.Name, text, err)
		}
		return nil
	})
}

func TestRegionsJoinAtOnce(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b", "c", "d", "e", "f", "g", "h")
		for _, m := range list {
			c.expect("replicas", m.replicas(), shards)
			c.expect("the first placement's grant", m.state().Groups[0][0].Holder.Grant, uint16(1))
		}
		ninth := c.define("i", 1, 3, 3)
		start(ninth...)
		ninth[0].permit()
		ninth[0].failsWith("8 regions")
	})
}

func TestNodesStartOneByOneThroughAChain(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.define("a", 1, 6, 3)
		for i := range list {
			m := list[len(list)-1-i]
			c.seeds = nil
			if m != list[0] {
				c.seeds = []string{list[len(list)-2-i].cfg.Self.PeerAddr}
			}
			start(m)
			time.Sleep(3 * time.Second)
		}
		list[0].permit()
		c.settle(10 * time.Second)
		c.expect("replicas", list[5].replicas(), shards/2)
	})
}

func TestFoundingWaitsForExpected(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.define("a", 1, 9, 3)
		c.seeds = []string{"everyone:1"}
		for _, m := range list {
			m.cfg.Expect = len(list)
			start(m)
			list[0].permit()
			time.Sleep(5 * time.Second)
		}
		c.settle(time.Second)
		for _, g := range list[0].state().Groups {
			c.expect("grant", g[0].Holder.Grant, uint16(1))
		}
	})
}

func TestWipedNodeRejoinsWithoutALeader(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(6, "a")
		m, before := list[0], list[0].snapshot()
		m.leader().kill()
		list[2].kill()
		m.wipe()
		start(m)
		m.joins(100 * time.Millisecond)
		c.expect("identity", m.snapshot().id, before.id)
		c.expect("cluster", m.snapshot().view.Cluster, before.view.Cluster)
	})
}

func TestWipedRegionIsNotFoundedAgain(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		before := list[0].snapshot().view
		// Every seed is among the wiped, and an operator takes them for a new cluster.
		for _, m := range list[:3] {
			m.wipe()
			m.cfg.Expect, m.empty = 3, true
		}
		c.net.sought.Store(list[1].cfg.Self.PeerAddr, true)
		start(list[:3]...)
		list[0].permit()
		time.Sleep(time.Minute)
		c.expect("cluster", list[0].snapshot().view.Cluster, before.Cluster)
		c.expect("founding", list[0].state().Founding, false)
		c.expect("groups", list[0].state().Groups, before.Regions[0].Groups)

		c.must(list[3].admin().Recover(c.Context(), "a", true))
		c.settle(time.Second)
	})
}

func TestCutOffWipedNodesFoundNothing(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(6, "a")
		wiped := list[1:4]
		for _, m := range wiped {
			m.wipe()
			c.net.part(1, m.cfg.Self.PeerAddr)
		}
		start(wiped...)
		wiped[0].permit()
		time.Sleep(time.Minute)
		for _, m := range wiped {
			c.expect("map", m.snapshot().view, (*topology.Map)(nil))
			c.net.part(0, m.cfg.Self.PeerAddr)
		}
		c.settle(20 * time.Second)
	})
}

func TestCacheServesAlone(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		before := list[0].snapshot().view
		for _, m := range list {
			m.kill()
		}
		start(list[0])
		list[0].joins(50 * time.Millisecond)
		c.expect("map", list[0].snapshot().view, before)

		c.must(os.WriteFile(filepath.Join(list[1].cfg.Dir, "region-0.json"), []byte(`{"format":1,"state":{"clu`), 0o600))
		start(list[1:]...)
		c.settle(5 * time.Second)
		c.expect("groups", list[1].state().Groups, before.Regions[0].Groups)
	})
}

func TestOneProcessToAName(t *testing.T) {
	simulate(t, func(c *cluster) {
		m := c.launch(6, "a")[4]
		id := m.snapshot().id
		twin := &member{cluster: c, cfg: m.cfg}
		twin.cfg.Self.PeerAddr, twin.cfg.Dir = "elsewhere:1", c.TempDir()
		defer twin.kill()
		start(twin)
		twin.failsWith("already running")

		// With the first one out of reach, the name passes on, and it stops.
		c.net.part(1, m.cfg.Self.PeerAddr)
		start(twin)
		twin.joins(5 * time.Second)
		c.expect("identity", twin.snapshot().id, id)
		c.net.part(0, m.cfg.Self.PeerAddr)
		m.failsWith("took the name")

		twin.kill()
		twin.cfg.Self.Zone = "another"
		start(twin)
		twin.failsWith("is a member in zone")
	})
}

func TestEveryAddressChanges(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(6, "a", "b", "c")
		before := list[7].state().Groups
		for _, m := range list {
			m.kill()
			m.cfg.Self.PeerAddr += "0"
		}
		c.seeds = []string{list[0].cfg.Self.PeerAddr}
		start(list...)
		c.settle(20 * time.Second)
		c.expect("groups", list[7].state().Groups, before)
	})
}

func TestAddAndRetireRegion(t *testing.T) {
	simulate(t, func(c *cluster) {
		old := c.launch(3, "a", "b")
		added := c.define("c", 1, 3, 3)
		start(added...)
		time.Sleep(10 * time.Second)
		c.expect("map before the invitation", added[0].snapshot().view, (*topology.Map)(nil))
		c.must(old[3].admin().AddRegion(c.Context(), "c", admin.Unchosen))

		// The registrar's work passes on with its region.
		c.must(old[3].admin().RetireRegion(c.Context(), "a"))
		old[2].failsWith("retired")
		c.seeds = []string{added[0].cfg.Self.PeerAddr}
		last := c.launch(3, "d")[0]
		c.expect("index", int(last.state().Index), 3)

		for _, m := range old[3:] {
			m.kill()
		}
		if err := last.admin().RetireRegion(c.Context(), "b"); err == nil {
			c.Error("retired a silent region without the operator's word")
		}
		c.must(last.admin().RetireGone(c.Context(), goneRegions("b")))
		start(old[3])
		old[3].failsWith("retired")
	})
}
