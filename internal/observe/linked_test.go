package observe

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// answering stands for every other node.
type answering survey.Report

func (a *answering) RoundTrip(*http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	writeJSON(w, (*survey.Report)(a))
	return w.Result(), nil
}

func oneGroup() *topology.Map {
	region := &topology.Region{Groups: make([]topology.Group, 1)}
	for i := range topology.Replicas {
		region.Nodes = append(region.Nodes, topology.Node{ID: topology.MakeID(0, i+1), HTTPAddr: "node.test:1"})
		region.Groups[0][i].Holder.Node = region.Nodes[i].ID
	}
	m := &topology.Map{Shards: 1}
	m.Regions[0] = region
	return m
}

func TestOneEndOfABrokenLinkIsNotReady(t *testing.T) {
	m := oneGroup()
	for name, c := range map[string]struct{ self, unheard, thirdsPeers, want int }{
		"the later end":      {2, 0, 2, http.StatusServiceUnavailable},
		"the earlier end":    {0, 2, 2, http.StatusOK},
		"beside a dead node": {2, 0, 1, http.StatusOK},
	} {
		third := &answering{Status: node.Status{Replicas: []node.ReplicaStatus{{Replica: 1, Peers: c.thirdsPeers}}}}
		mux, w := http.NewServeMux(), httptest.NewRecorder()
		New(Source{
			ID: m.Regions[0].Nodes[c.self].ID, Map: func() *topology.Map { return m }, Asker: survey.Asker{Transport: third, Scheme: "http"},
			Status: func() node.Status {
				return node.Status{Ready: true, Replicas: []node.ReplicaStatus{{Replica: c.self, Peers: 1, Unheard: 1 << c.unheard}}}
			},
		}).Mount(mux)
		if mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, survey.ReadyPath, nil)); w.Code != c.want {
			t.Errorf("%s: got %d, %s", name, w.Code, w.Body)
		}
	}
}
