package control_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// replicasBesideTheRaftGroup returns two members of one group that have no vote.
func (m *member) replicasBesideTheRaftGroup() []*member {
	s := m.state()
	for _, g := range s.Groups {
		var found []*member
		for _, n := range s.Nodes {
			if _, _, holds := g.Find(n.ID); holds && !s.Votes(n.Name) {
				found = append(found, m.nodes[n.Name])
			}
		}
		if len(found) >= topology.Replicas-1 {
			return found[:topology.Replicas-1]
		}
	}
	m.Fatal("every group has two voters")
	return nil
}

// For a moment the leader's last reports of the dead still say that they serve.
func TestRecoverJustAfterTheLoss(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Second, 2 * time.Second, 4 * time.Second} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			simulate(t, func(c *cluster) {
				leader := c.launch(9, "a")[0].leader()
				time.Sleep(deadAfter) // until the leader is no longer new
				for _, m := range leader.replicasBesideTheRaftGroup() {
					m.kill()
				}
				time.Sleep(pause)
				ctx, cancel := context.WithTimeout(c.Context(), deadAfter)
				defer cancel()
				c.must(leader.admin().Recover(ctx, "a", true))
				out, err := leader.do(ctx, control.Command{Do: control.DoSurvey, Region: "a"})
				c.must(err)
				s := leader.state()
				c.expect("groups down", len(plan.Down(s.Groups, plan.Index(s.Planned(out.Present)))), 0)
			})
		})
	}
}
