package usual

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestASummaryAdmitsOnlyUsualTokens(t *testing.T) {
	const ms = stamp.Millisecond
	env := &nodeview.View{Map: &topology.Map{Cluster: 7}, Now: base, Era: base - 900*ms, Restart: base - 800*ms, Tuning: nodeview.Tuning{Heartbeat: 4 * ms}}
	s := Summary{Env: env, Open: true, Floor: stamp.Vector{base - 8*ms, base - 90*ms}}
	usual := token.Token{Cluster: 7, Era: env.Era, Restart: env.Restart, Now: base + IDLead, Cut: stamp.Vector{env.Present(), s.Floor[1]}}
	for name, change := range map[string]func(*token.Token){
		"another cluster":          func(t *token.Token) { t.Cluster++ },
		"an earlier era":           func(t *token.Token) { t.Era-- },
		"an earlier restart":       func(t *token.Token) { t.Restart-- },
		"a restart that it passed": func(t *token.Token) { t.Before[1] = 1 },
		"a bypass":                 func(t *token.Token) { t.Bypass.Keys = 1 },
		"a version that leads":     func(t *token.Token) { t.Now++ },
		"a time still to come":     func(t *token.Token) { t.Cut[0]++ },
		"a time beyond the floor":  func(t *token.Token) { t.Cut[1]++ },
		"an unknown region":        func(t *token.Token) { t.Cut[5] = 1 },
		"a write beyond the floor": func(t *token.Token) { t.Wrote(token.Write{Region: 1, Safe: s.Floor[1] + 1}) },
	} {
		odd := usual
		change(&odd)
		if sent := odd; s.Admits(&odd) || odd != sent {
			t.Errorf("a token with %s was admitted or changed", name)
		}
	}
	var fresh token.Token
	if !s.Admits(&usual) || !s.Admits(&fresh) || fresh != (token.Token{Cluster: 7, Era: env.Era, Restart: env.Restart, Visited: 1}) {
		t.Errorf("a usual token was not admitted, or a new one became %+v", fresh)
	}
	if s.Open = false; s.Admits(&usual) {
		t.Error("a node that is not open admitted one")
	}
}
