package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// LocalRead is a read that is answered on the spot, from the stores at hand. Most reads
// of a client that knows the map are such, and need none of an Op's tracking.
//
// It changes nothing in the Gateway. So while no other method is running, any number of
// goroutines may call ReadLocally.
type LocalRead struct {
	// View asks for a snapshot and its Until, as that Kind does. Otherwise
	// there is one key.
	View bool
	// ReadsThrough is as in an Op.
	ReadsThrough bool
	Keys         [][]byte
	Spots        []Spot
	// MaxValue, unless zero, is the size of the largest value that may be answered with.
	MaxValue int
	// Token is the session's token, and after success its new token.
	Token *token.Token
	Until token.Token
	// Values are good until the stores change.
	Values []wire.Value

	expanded expansions
}

// Spot is where a key lives.
type Spot struct {
	Hash  uint64
	Shard keyspace.Shard
}

// Reader runs one goroutine's LocalReads.
type Reader interface {
	// Warm says that some keys are about to be read, so that their waits for memory can overlap.
	Warm([]Spot)
	// Read reports whether it answered r. If not, r.Token is spoilt, and the read should be submitted as an Op.
	Read(r *LocalRead) bool
}

// Stores are those that a LocalRead looks into.
type Stores interface {
	// Look answers a request for one key, or returns nil if only a replica can. The reply is good until the next call.
	Look(shard keyspace.Shard, req *wire.Request) *wire.Reply
}

// ReadLocally reports whether it answered r, using req as room. If not, r.Token is spoilt, and the read
// should be submitted as an Op.
func (g *Gateway) ReadLocally(r *LocalRead, stores Stores, req *wire.Request) bool {
	t := r.Token
	if g.Admit(t) != nil || g.checkStranding(t) != nil {
		return false
	}
	if _, arrives := g.pastOfNewcomer(t); arrives {
		return false
	}
	g.requestFor(t, r.Keys, req)
	req.Read.ReadsThrough, req.Read.OnlyRows = r.ReadsThrough, r.ReadsThrough && wire.NamesGroup(r.Keys)
	req.Verb = wire.Read
	if r.View {
		until := g.pickView(t, req)
		req.Verb, r.Until = wire.Snapshot, untilToken(t, &until, req.Now)
	}
	r.Values = r.Values[:0]
	r.expanded.reset(keptValueBytes)
	for i, spot := range r.Spots {
		if keyspace.Reserved(r.Keys[i]) {
			return false
		}
		req.Keys, req.Hash = r.Keys[i:i+1], spot.Hash
		reply := stores.Look(spot.Shard, req)
		if reply == nil || reply.Outcome != wire.OK || len(reply.Marks) > 0 {
			return false
		}
		if r.MaxValue > 0 && reply.Values[0].Size() > r.MaxValue || !g.expand(&r.expanded, reply.Values) {
			return false
		}
		t.Saw(&reply.Past, reply.Now)
		t.Values = t.Values || g.env.Mixed.Has(r.Keys[i])
		if r.View {
			r.Until.Cut.Limit(&reply.Until)
			endBefore(&r.Until, reply.Values[0].Expires)
		}
		r.Values = append(r.Values, reply.Values[0])
	}
	return true
}
