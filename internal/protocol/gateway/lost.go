package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// How LOST names its cause.

func lostBecause(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errLost, fmt.Sprintf(format, args...))
}

func (g *Gateway) lostInShard(shard keyspace.Shard, reply *wire.Reply) error {
	loss := recovery.LossIn(reply)
	return lostBecause("shard %d %s", shard, loss.Describe(g.regionName(loss.Origin)))
}

// lostInRetirement names the first sealed region whose end the past exceeds.
func (g *Gateway) lostInRetirement(past *stamp.Vector) error {
	for r := range stamp.Region(stamp.MaxRegions) {
		if g.env.Sealed&(1<<r) != 0 && past[r] > g.env.Final[r] {
			return lostBecause("region %s was retired, and all shards lost its writes after %s", g.regionName(r), recovery.Date(g.env.Final[r]))
		}
	}
	return errLost
}

func lostInRestore(t *token.Token) error {
	return lostBecause("no node has a record of the token's history, last used at %s; disks were restored from a backup, or a region was retired",
		recovery.Date(t.Now))
}

func lostInOldRestart(t *token.Token) error {
	return lostBecause("the token was last used at %s, before more restarts than the cluster remembers", recovery.Date(t.Now))
}

func (g *Gateway) lostBeforeEra() error {
	return lostBecause("the token is ahead of the clock, which began again with the data loss of %s", recovery.Date(g.env.Era))
}

var errClosed = fmt.Errorf("%w this region is being retired; use another", ErrTryAgain)

// Closed reports whether the gateway's own region is about to be retired. Its tokens
// must then stand still, so that the other regions can come to cover them all.
func (g *Gateway) Closed() bool {
	region := g.env.Map.Regions[g.home]
	return region != nil && region.Closed
}

// checkRetirement refuses a token in a closed region, or past a sealed one's end.
func (g *Gateway) checkRetirement(t *token.Token) error {
	if g.Closed() {
		return errClosed
	}
	if g.env.Sealed == 0 {
		return nil
	}
	past := t.Past()
	if g.env.Exceeded(&past) {
		return g.lostInRetirement(&past)
	}
	return nil
}
