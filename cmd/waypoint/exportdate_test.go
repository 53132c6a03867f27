package main

import (
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAnExportIsDatedByAFloorThatAScopeHoldsBack(t *testing.T) {
	const floor, cut, now = 100, 200, 300
	id, m := topology.MakeID(0, 1), new(topology.Map)
	m.Regions[0], m.Regions[1] = &topology.Region{Nodes: []topology.Node{{ID: id}}}, &topology.Region{}
	for want, told := range map[int64]*stamp.Vector{floor: {1: floor}, cut: nil} {
		status := node.Status{Cut: stamp.Vector{1: cut}, Floor: told, Replicas: []node.ReplicaStatus{{Serving: true}}}
		if got := exportDate(m, 0, map[topology.NodeID]*survey.Report{id: {Status: status}}, time.UnixMicro(now)).UnixMicro(); got != want {
			t.Errorf("with the floor %v, the date is %d and not %d", told, got, want)
		}
	}
}
