package control_test

import (
	"context"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/admin"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

func (m *member) homeOf(key string) topology.Home {
	out, err := m.do(m.Context(), control.Command{Do: control.DoList})
	m.must(err)
	return out.Map().Scopes.HomeOf([]byte(key), out.Map())
}

func TestAHomeMovesWithANodeDownButNotARegion(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b", "c")
		c.cut(1, list[6:]...)
		move := c.begin(func(ctx context.Context) error { return list[0].admin().SetHome(ctx, "cart:", "b") })
		move.waits()
		c.expect("the home", list[0].homeOf("cart:1").Region, list[0].state().Index)
		c.cut(0, list[7:]...)
		c.must(move.result())
		c.expect("the home", list[8].homeOf("cart:1").Region, list[3].state().Index)
		c.must(list[0].admin().RemoveHome(c.Context(), "cart:"))
		c.expect("the home", list[8].homeOf("cart:1").Region, list[0].state().Index)
	})
}

func TestRetirementMovesHomesBeforeItCloses(t *testing.T) {
	simulate(t, func(c *cluster) {
		heir := c.launch(3, "a", "b")[3]
		a := heir.hooked(control.DoClose, func() { c.expect("the home", heir.homeOf("seat").Region, heir.state().Index) })
		c.must(a.RetireRegion(c.Context(), "a"))
		c.expect("the epoch at which it was given up", heir.homeOf("seat").Since[0], uint64(1))
	})
}

func TestTheHomesOfARegionThatIsGoneWaitForTheOperator(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		heir := list[3]
		c.cut(1, list[:3]...)
		c.must(heir.admin().RetireGone(c.Context(), admin.Gone{Regions: []string{"a"}}))
		c.expect("the rule", heir.homeOf("seat"), topology.Home{Mode: topology.Undeclared})
		c.must(heir.admin().ResumeHomes(c.Context()))
		c.expect("the home", heir.homeOf("seat").Region, heir.state().Index)
	})
}

func TestAMoveBuildsOnOneThatAnEarlierRaftGroupMayHaveMade(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(9, "a")
		c.must(list[8].admin().Drain(c.Context(), []string{"a02"})) // the voters are no longer one replica set
		c.must(list[8].admin().Add(c.Context(), []string{"a02"}))
		c.settle(5 * time.Second)
		c.seeds = []string{list[0].cfg.Self.PeerAddr}
		others := c.launch(3, "b", "c")
		leader := list[0].leader()
		voters := []*member{leader, c.nodes["a05"]}
		if leader == voters[1] {
			voters[1] = c.nodes["a01"]
		}
		ctx, interrupt := context.WithCancel(c.Context())
		defer interrupt()
		first := leader.hooked(control.DoCommitHomes, func() {
			c.cut(1, voters...)
			time.AfterFunc(time.Second, interrupt)
		})
		_ = first.SetHome(ctx, "cart:", "b")
		c.expect("the home behind the cut", leader.homeOf("cart:1").Region, others[0].state().Index)
		time.Sleep(2 * deadAfter)

		rest := others[3]
		c.must(rest.admin().SetHome(c.Context(), "cart:", "c"))
		c.expect("waits for b", rest.homeOf("cart:1").Since[others[0].state().Index], uint64(2))
	})
}

func TestRetirementMovesNoHomeIntoAHalt(t *testing.T) {
	simulate(t, func(c *cluster) {
		heir := c.launch(3, "a", "b")[3]
		c.locked(func() { heir.halted = []keyspace.Shard{0} })
		c.refused(heir.admin().RetireRegion(c.Context(), "a"), "home resume")
		c.expect("the rule", heir.homeOf("seat"), topology.Home{Mode: topology.Undeclared})
		c.locked(func() { heir.halted, heir.haltedAt = nil, 1 }) // as in a region that was restored, and is no home
		c.refused(heir.admin().RetireRegion(c.Context(), "a"), "home resume")
		c.locked(func() { heir.haltedAt = 0 })
		c.must(heir.admin().RetireRegion(c.Context(), "a"))
	})
}
