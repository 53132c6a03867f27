package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Contact is what a node's gateway has from that node's pings and replication. A door's has neither.
type Contact struct {
	// AnsweredAgo is how long ago the latest ping was sent that a neighbour has answered with the time.
	AnsweredAgo stamp.Time
	CutOff      bool
}

// Contact returns it as of now.
func (g *Gateway) Contact() Contact { return Contact{g.env.Mono - g.answeredSince, g.CutOff()} }

// TakeContact takes on that of the node which a door follows, as of a monotonic time.
func (g *Gateway) TakeContact(c Contact, at stamp.Time) {
	g.answeredSince = at - c.AnsweredAgo
	g.inTouch = !c.CutOff
}

// ShardOf returns the shard that holds a key.
func (g *Gateway) ShardOf(key []byte) keyspace.Shard { return g.shardOf(key) }
