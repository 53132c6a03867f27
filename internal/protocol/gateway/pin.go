package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// pin is a barrier, and then a write that depends on all that it has covered.
type pin struct{ barrier }

func (c *pin) start(g *Gateway) {
	if c.poll(g) {
		c.write(g)
	}
}

func (c *pin) next(g *Gateway) {
	if c.polled(g) {
		c.write(g)
	}
}

// write turns the Op into the delete of a key that nobody reads. Each node has its own, so
// that pins spread over the shards.
func (c *pin) write(g *Gateway) {
	op := c.Op
	g.unbind(op)
	op.Kind, op.Keys = Del, append(op.Keys[:0], fmt.Appendf(nil, "%spin%d", keyspace.ReservedPrefix, g.env.Self))
	op.ID, op.deadline = g.chosenIDs.next(g.env.Now), g.env.Mono+g.writeWait(op)
	op.since = g.env.Mono - op.Waited // the trip for its marks is no part of the wait for what they found
	g.bind(op).(*set).sentNow = op.Token.Now
	op.beginAgain(nil)
	g.begin(op)
	g.noteWaiting(op)
}
