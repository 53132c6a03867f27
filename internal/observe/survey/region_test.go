package survey

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

func TestTheMapInForceIsThatOfANodeThatServes(t *testing.T) {
	region := &topology.Region{Name: "us-east"}
	var maps []*topology.Map
	var servers []*httptest.Server
	for i, name := range []string{"cut-off", "serving"} {
		report := Report{Name: name}
		report.Replicas, report.Scopes.Version.Step = []replica.Status{{Serving: name == "serving"}}, uint64(i)
		m := &topology.Map{Cluster: 1, Shards: 1, Scopes: &topology.Scopes{Version: report.Scopes.Version}}
		m.Regions[0] = region
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_ = json.NewEncoder(w).Encode(map[string]any{MapPath: m, ReportPath: report}[r.URL.Path]) // the asker reports a failure
		}))
		defer server.Close()
		maps, servers = append(maps, m), append(servers, server)
		region.Nodes = append(region.Nodes, topology.Node{ID: topology.MakeID(0, i+1), Name: name, HTTPAddr: server.Listener.Addr().String()})
	}
	if m, err := Plain().MapInForce(t.Context(), maps[0], 0); err != nil || !m.Scopes.Newer(maps[0].Scopes) {
		t.Errorf("got %+v, %v", m, err)
	}
	servers[1].Close()
	if m, err := Plain().MapInForce(t.Context(), maps[0], 0); err == nil {
		t.Errorf("with only the cut-off node left, got %+v", m)
	}
}
