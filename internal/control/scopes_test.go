package control_test

import (
	"context"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

func (m *member) scopes() topology.Scopes { return m.snapshot().table.Current() }

// step asks for one step of a change of "eu:".
func (m *member) step(verb control.Verb) error {
	change := topology.Scope{Prefix: "eu:", Regions: 1}
	out, _ := m.do(m.Context(), control.Command{Do: control.DoList})
	_, err := m.do(m.Context(), control.Command{Do: verb, Scope: change, Seen: out.Map().Scopes.Current().Version, LeftFormat: topology.LeftLossFormat})
	return err
}

// It would not pass on what the prefix's shards have lost.
func TestAnOlderProgramChangesNoScope(t *testing.T) {
	simulate(t, func(c *cluster) {
		older := control.Command{Do: control.DoProposeScope, Scope: topology.Scope{Prefix: "eu:", Regions: 1}}
		_, err := c.launch(3, "a")[0].do(c.Context(), older)
		c.refused(err, "older than the nodes")
	})
}

func TestAMinorityTakesBackNoScope(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(9, "a")
		rest := list[8]
		c.must(rest.admin().Drain(c.Context(), []string{"a02"})) // the voters are no longer one replica set
		c.must(rest.admin().Add(c.Context(), []string{"a02"}))
		c.settle(5 * time.Second)
		leader := rest.leader()
		few := []*member{leader, c.nodes["a05"]}
		if leader.cfg.Self.Name == "a05" {
			few[1] = c.nodes["a01"]
		}
		c.cut(1, few...)
		// The leader does not miss the others yet.
		for range 3 {
			c.must(leader.step(control.DoProposeScope))
			c.must(leader.step(control.DoWithdrawScope))
		}
		time.Sleep(5 * time.Second)
		c.refused(leader.step(control.DoProposeScope), "over half")
		_, err := leader.do(c.Context(), control.Command{Do: control.DoInvite, Region: "b"})
		c.refused(err, "over half")

		c.must(rest.admin().AddScope(c.Context(), "eu:", []string{"a"}))
		c.cut(0, few...)
		c.settle(time.Minute)
		c.expect("scopes", len(leader.scopes().List), 1)
	})
}

func TestAChangeThatMayBeFinishedIsNotWithdrawn(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(9, "a")
		leader, voters := list[0].leader(), list[0].voters()
		c.must(leader.step(control.DoProposeScope))
		c.must(leader.step(control.DoAdvanceScope))
		time.Sleep(time.Second)
		c.cut(1, voters...)
		c.must(leader.step(control.DoAdvanceScope))
		time.Sleep(2 * deadAfter)

		rest := c.other(voters...)
		removal := c.begin(func(ctx context.Context) error { return rest.admin().RemoveScope(ctx, "eu:") })
		removal.waits()
		c.expect("fenced", rest.scopes().Fenced, true)
		c.cut(0, voters...)
		c.must(removal.result())
	})
}
