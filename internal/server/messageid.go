package server

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A queue may deliver a message twice, and the second handler's session differs from the
// first's. An ordinary ID would then give another version, since that lies above the
// session's token. So a message's ID, <stamp>+<step>, fixes the version by itself. The write
// still depends on the whole past of its session.

// wpStamp is WP.STAMP token.
func (c *conn) wpStamp(args [][]byte) error {
	return c.start(newRequest(tokenStamp), gateway.Stamp, nil, args[1])
}

var errStep = fmt.Errorf("ERR a message's ID is <stamp>+<step from 0 to %d>", gateway.MaxStep)

// takeMessageID gives r the ID of a message's step.
func (c *conn) takeMessageID(r *request, stamps, stepText []byte) error {
	m, found := token.FindMessageStamp(c.host.Map().Cluster, stamps)
	if !found {
		return fmt.Errorf("%w the message has no stamp from this cluster; upgrade its sender to stamp it with WP.STAMP, "+
			"and drain older messages first; server time %d", gateway.ErrBadID, c.host.Now())
	}
	step, ok := resp.ParseInt(stepText)
	if !ok || step < 0 || step > gateway.MaxStep {
		return errStep
	}
	r.SetStep(m, int(step))
	return nil
}
