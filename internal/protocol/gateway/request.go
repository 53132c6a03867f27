package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// How the gateway chooses what a read asks of its replicas.

// requestFor folds what the token need no longer list, and its writes of keys
// that are about to be read, and starts req from it.
func (g *Gateway) requestFor(t *token.Token, keys [][]byte, req *wire.Request) {
	t.Visited |= 1 << g.home
	req.Restart = 0
	if known := g.ledger.Restarts.Restarts; known.Knows(t.Restart) && !known.Forgot(t.Restart) {
		req.Restart = t.Restart
	}
	req.Before = g.crossRestart(t)
	if len(t.Recent()) > 0 {
		floor := g.floor()
		t.FoldPassed(&floor)
		t.FoldForeign(g.home) // see arrival.go
	}
	req.Read.Own = wire.Own{}
	for i := 0; i < len(keys) && len(t.Recent()) > 0; i++ {
		if own := usual.FoldKey(t, keyspace.Hash(keys[i]), g.home); len(keys) == 1 {
			req.Read.Own = own
		}
	}
	req.Cut, req.Era, req.Visited = t.Cut, 0, t.Visited
	// The replica's clock may have yet to follow a leap of this one. For the cut, see readrule/expiry.go.
	req.Now = max(t.Cut.Max(), g.env.Now)
	if t.Era == g.env.Era {
		req.Era = t.Era
	}
}

// floor is a view that every shard has probably reached.
func (g *Gateway) floor() stamp.Vector {
	floor := g.env.Floor()
	g.env.Clamp(&floor)
	if at, known := g.local.Floor(); known && at > g.env.Now-2*nodeview.IdleBeat {
		floor[g.home] = at
	} else { // with no replica to go by, allow for idle groups
		floor[g.home] = g.env.Now - nodeview.IdleBeat - 2*g.env.Tuning.Heartbeat
	}
	floor[g.home] = g.env.Trail.Limit(floor[g.home])
	return floor
}

// pickView sets req to one view and one time for every shard of a snapshot, and
// returns the furthest that such a snapshot can hold.
func (g *Gateway) pickView(t *token.Token, req *wire.Request) (until stamp.Vector) {
	floor := g.floor()
	req.Cut.Merge(&floor)
	return g.coverToken(t, req)
}

// coverToken is pickView for a req that has a floor.
func (g *Gateway) coverToken(t *token.Token, req *wire.Request) (until stamp.Vector) {
	req.Read.TokenCut = t.Cut
	g.env.Clamp(&req.Cut)
	req.Cut.Merge(&t.Cut)
	req.Now = max(req.Now, g.env.Now, req.Cut.Max())
	for r := range until {
		until[r] = req.Now
	}
	return until
}

// WriteAfter returns the request of a write that depends on an admitted token's whole past.
func (g *Gateway) WriteAfter(t *token.Token) *wire.Request {
	req := &wire.Request{Verb: wire.Write}
	g.requestFor(t, nil, req)
	req.Cut = t.Past()
	return req
}
