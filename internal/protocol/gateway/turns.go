package gateway

import (
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// A key has room for so many marks, and only a write that succeeds clears them. A burst that
// marked it all at once would fill it before any could. So atomic writes of one key take turns.
// Plain ones need none, since a connection has one at a time.

// maxTurns is how many atomic writes of one key a node has under way.
const maxTurns = 64

var errNoTurn = fmt.Errorf("%w too many atomic writes of one key are in hand; nothing was written", ErrBusy)

type turns struct {
	// underWay counts those writes, by the hashes of their keys.
	underWay map[uint64]int
	// failing says that the last write of a crowded key ran out of time, or its group was out.
	failing bool
}

// takeTurn reports whether a write may begin. One that may not keeps its time while it
// waits, for as long as those ahead of it succeed. One that begins again keeps its turn.
func (g *Gateway) takeTurn(c *atomic) bool {
	if c.Plain || c.hasTurn {
		return true
	}
	for _, change := range c.changes {
		if g.turns.underWay[keyspace.Hash(change.Key)] >= maxTurns {
			if !g.turns.failing {
				c.deadline = min(g.env.Mono, c.since+maxWriteQueueing) + g.writeWait(c.Op)
			}
			return false
		}
	}
	if g.turns.underWay == nil {
		g.turns.underWay = map[uint64]int{}
	}
	for _, change := range c.changes {
		g.turns.underWay[keyspace.Hash(change.Key)]++
	}
	c.hasTurn = true
	return true
}

// endTurn takes an Op that is about to end.
func (g *Gateway) endTurn(c *atomic, err error) {
	if !c.hasTurn {
		return
	}
	for _, change := range c.changes {
		hash := keyspace.Hash(change.Key)
		if g.turns.underWay[hash] >= maxTurns {
			g.turns.failing = errors.Is(err, ErrTryAgain)
		}
		if g.turns.underWay[hash]--; g.turns.underWay[hash] == 0 {
			delete(g.turns.underWay, hash)
		}
	}
}
