package server

import (
	"bytes"
	"fmt"
	"strconv"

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

// stampOfToken begins a stamp that a client makes itself, of 16 random hex digits, a dot and a token. It is for a write that
// cannot leave yet, and whose session goes on. The write counts as made at that token's time.
const stampOfToken = "at-"

func (c *conn) stampAt(text []byte) (token.MessageStamp, bool) {
	cluster := c.host.Map().Cluster
	digits, text, _ := bytes.Cut(text, []byte{'.'})
	name, nameErr := strconv.ParseUint(string(digits), 16, 64)
	t, _, err := token.ParseFor(cluster, text)
	t.PassUnanswered()
	return token.MessageStamp{Cluster: cluster, Time: t.Now, Name: name}, nameErr == nil && err == nil && t.Now != 0
}

var errStep = fmt.Errorf("ERR a message's ID is <stamp>+<step from 0 to %d>", gateway.MaxStep)

// takeMessageID gives r the ID of a message's step.
func (c *conn) takeMessageID(r *request, stamps, stepText []byte) error {
	m, found := token.FindMessageStamp(c.host.Map().Cluster, stamps)
	if text, ofToken := bytes.CutPrefix(stamps, []byte(stampOfToken)); ofToken {
		m, found = c.stampAt(text)
	}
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
