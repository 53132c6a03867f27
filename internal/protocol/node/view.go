package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// How the entry server chooses what a read asks of its replicas.

// requestFor folds what the token need no longer list, and its writes of keys
// that are about to be read, and starts req from it.
func (n *admission) requestFor(t *token.Token, keys [][]byte, req *wire.Request) {
	t.Visited |= 1 << n.home
	req.Restart = 0
	if known := n.env.Restarts.Restarts; known.Knows(t.Restart) && !known.Forgot(t.Restart) {
		req.Restart = t.Restart
	}
	req.Before = n.crossRestart(t)
	if len(t.Recent()) > 0 {
		floor := n.floor()
		t.FoldPassed(&floor)
		t.FoldForeign(n.home) // see arrival.go
	}
	req.Own = wire.Own{}
	for i := 0; i < len(keys) && len(t.Recent()) > 0; i++ {
		before := t.Cut[n.home]
		if w, only := t.FoldKey(keyspace.Hash(keys[i])); only && w.Region == n.home {
			req.Own = wire.Own{Before: before, Log: w.Replica + 1}
		}
	}
	req.Cut, req.Era, req.Visited = t.Cut, 0, t.Visited
	req.Now = max(t.Now, n.env.Now) // the replica's clock may have yet to follow a leap of this one
	if t.Era == n.env.Era {
		req.Era = t.Era
	}
}

// floor is a view that every shard has probably reached.
func (n *admission) floor() stamp.Vector {
	floor := n.env.Floor()
	n.env.Clamp(&floor)
	if len(n.replicas) > 0 && n.replicas[0].LocalFloor() > n.env.Now-2*replica.IdleBeat {
		floor[n.home] = n.replicas[0].LocalFloor()
	} else { // with no replica to go by, allow for idle groups
		floor[n.home] = n.env.Now - replica.IdleBeat - 2*n.env.Tuning.Heartbeat
	}
	return floor
}

// pickView sets req to one view and one time for every shard of a snapshot, and
// returns the furthest that such a snapshot can hold.
func (n *admission) pickView(t *token.Token, req *wire.Request) (until stamp.Vector) {
	floor := n.floor()
	req.Cut.Merge(&floor)
	return n.coverToken(t, req)
}

// coverToken is pickView for a req that has a floor.
func (n *admission) coverToken(t *token.Token, req *wire.Request) (until stamp.Vector) {
	req.TokenCut = t.Cut
	n.env.Clamp(&req.Cut)
	req.Cut.Merge(&t.Cut)
	req.Now = max(req.Now, t.Now, n.env.Now, req.Cut.Max())
	for r := range until {
		until[r] = req.Now
	}
	return until
}

func (n *entry) startSnapshot(op *Op) {
	if op.picked {
		op.until, op.picked = n.coverToken(&op.Token, &op.request), false
	} else {
		op.until = n.pickView(&op.Token, &op.request)
	}
	n.startRound(op, wire.Snapshot)
}
