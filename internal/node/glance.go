package node

import (
	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/table"
	"github.com/waypoint-cache/waypoint/internal/token"
	"github.com/waypoint-cache/waypoint/internal/wire"
)

// Glance is a read that this node's own seats answer on the spot. Most reads
// of a client that knows the map are such, and need none of an Op's tracking.
type Glance struct {
	// View asks for a snapshot and its Until, as that Kind does. Otherwise
	// there is one key.
	View  bool
	Keys  [][]byte
	Spots []Spot
	// Token is the session's token, and after success its new token.
	Token, Until token.Token
	// Values are good until the next call on the Node, but for Glance.
	Values []wire.Value
}

// Spot is where a key lives.
type Spot struct {
	Hash  uint64
	Shard keyspace.Shard
}

type glancing struct {
	lookups []table.Lookup
	request wire.Request
}

// minWarm is the fewest lookups that repay warming.
const minWarm = 3

// Warm says that some keys are about to be read, so that their waits for memory
// can overlap.
func (n *Node) Warm(spots []Spot) {
	n.lookups = n.lookups[:0]
	for _, spot := range spots {
		if s := n.seatOf[spot.Shard]; s != nil {
			n.lookups = append(n.lookups, s.Lookup(spot.Hash))
		}
	}
	if len(n.lookups) >= minWarm {
		table.Warm(n.lookups)
	}
}

// Glance reports whether it answered g. If not, g.Token is spoilt, and the read
// should be submitted as an Op.
func (n *Node) Glance(g *Glance) bool {
	t, req := &g.Token, &n.glancing.request
	if n.Admit(t) != nil {
		return false
	}
	n.busyAt = n.env.Mono
	n.requestFor(t, g.Keys, req)
	if req.Verb = wire.Read; g.View {
		until := n.pickView(t, req)
		req.Verb, g.Until = wire.Snapshot, untilToken(t, &until, req.Now)
	}
	g.Values = g.Values[:0]
	for i, spot := range g.Spots {
		s := n.seatOf[spot.Shard]
		if s == nil {
			c := n.copyOf(spot.Shard, spot.Hash, g.Keys[i], &t.Cut, t.Now)
			if c == nil || g.View {
				return false
			}
			t.Saw(&c.past, c.now)
			n.env.Counters.CopyHits++
			g.Values = append(g.Values, wire.Value{Found: true, Bytes: c.value, Expires: c.expires})
			continue
		}
		req.Keys, req.Hash = g.Keys[i:i+1], spot.Hash
		reply := s.Glance(req)
		if reply == nil || reply.Outcome != wire.OK {
			return false
		}
		if t.Saw(&reply.Past, reply.Now); g.View {
			g.Until.Cut.Limit(&reply.Until)
		}
		g.Values = append(g.Values, reply.Values[0])
	}
	n.env.Counters.Reads += uint64(len(g.Keys))
	return true
}
