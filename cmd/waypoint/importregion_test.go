package main

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

func TestAnImportPrefersARegionThatDoesNotEvict(t *testing.T) {
	keeps, evicts := &survey.Report{Status: node.Status{Ready: true}}, &survey.Report{Status: node.Status{Ready: true, Evicts: true}}
	for name, c := range map[string]struct {
		asked, other *survey.Report
		closed       bool
		want         string
	}{
		"neither evicts":      {keeps, keeps, false, "asked"},
		"it evicts":           {evicts, keeps, false, "other"},
		"both evict":          {evicts, evicts, false, "asked"},
		"the other is silent": {evicts, nil, false, "asked"},
		"the other is closed": {evicts, keeps, true, "asked"},
	} {
		m := new(topology.Map)
		m.Regions[0] = &topology.Region{Name: "other", Nodes: []topology.Node{{ID: 1}}, Closed: c.closed}
		m.Regions[1] = &topology.Region{Name: "asked", Nodes: []topology.Node{{ID: 2}}}
		s := &survey.Survey{Map: m, Reports: map[topology.NodeID]*survey.Report{1: c.other, 2: c.asked}}
		if got := fullestRegion(s, m.Regions[1]).Name; got != c.want {
			t.Errorf("%s: got %s", name, got)
		}
	}
}
