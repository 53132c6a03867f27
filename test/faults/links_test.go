package faults

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

func TestRestartedNodeCallsItsRegionAndFewCallIt(t *testing.T) {
	t.Parallel()
	r := start(t, 1, 12)
	// The group of the first shard is called by every node.
	first := r.holders()("3560")
	victim := r.file.Nodes[slices.IndexFunc(r.file.Nodes, func(n node) bool { return !slices.Contains(first, n.Name) })]
	var m topology.Map
	r.eventually("it gives its map", func() bool { return r.get(victim, survey.MapPath, &m) })
	members := m.Regions[0].Nodes
	id := members[slices.IndexFunc(members, func(n topology.Node) bool { return n.Name == victim.Name })].ID
	r.fault("kill", victim.Name)
	r.eventually("only its two partners call it", func() bool {
		callers := 0
		for _, n := range r.file.Nodes {
			if n != victim && slices.ContainsFunc(r.status(n).Links, func(l link.Status) bool { return l.Peer == id }) {
				callers++
			}
		}
		return callers == 2
	})
	var conns rawresp.Pool
	defer conns.Close()
	for _, n := range slices.DeleteFunc(slices.Clone(r.file.Nodes), func(n node) bool { return n == victim }) {
		var nodes resp.Value
		c, err := conns.Dial(n.Addr, time.Second)
		if err == nil {
			nodes, err = c.Do(5*time.Second, "CLUSTER", "NODES")
		}
		if err != nil || !strings.Contains(string(nodes.Text), victim.Addr+"@0 master,fail?") {
			t.Errorf("%s does not tell cluster clients that it is down: %s, error %v", n.Name, nodes.Text, err)
		}
	}
	r.fault("restart", victim.Name)
	r.ready(victim.Name)
	if links := r.status(victim).Links; len(links) != len(r.file.Nodes)-1 {
		t.Errorf("it serves with these links: %+v", links)
	}
}
