package admin

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

func TestADeadNodesDrainSaysThatItsSuccessorLacksMemory(t *testing.T) {
	s := &control.State{Target: plan.Target{{1, 2, 4}}}
	s.Groups = make([]topology.Group, 1)
	present := control.Present{}
	for i, name := range []string{"a", "b", "dead", "new"} {
		n := topology.Node{ID: topology.NodeID(i + 1), Name: name, Zone: "abcc"[i : i+1]}
		s.Nodes, present[name] = append(s.Nodes, n), &control.Report{Node: n, Leading: i == 0}
		if i < topology.Replicas {
			s.Groups[0][i].Holder.Node = n.ID
		}
	}
	delete(present, "dead")
	for room, want := range map[int64]string{99: `; "new" has no memory for more replicas`, 100: `; "dead" does not answer`} {
		nodes := plan.Index([]plan.Node{
			{Node: s.Nodes[0], Health: plan.Alive, Replicas: plan.Replicas{Serving: map[keyspace.Shard]uint16{0: 0}, UsedBytes: 100}},
			{Node: s.Nodes[1], Health: plan.Alive},
			{Node: s.Nodes[2]},
			{Node: s.Nodes[3], Health: plan.Alive, Replicas: plan.Replicas{MaxBytes: room}},
		})
		if got := (region{State: s, present: present, nodes: nodes}).obstacle(); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
