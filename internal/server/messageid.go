package server

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A queue may deliver a message twice, and the second handler's session differs from the
// first's. An ordinary ID would then give another version, since that lies above the
// session's token. So a message's ID, <unix microseconds>+<step>[:<stamp>]@<the message's token>,
// fixes the version by itself. The write still depends on the whole past of its session.
//
// Messages often share a timestamp and a token. So their senders add a stamp,
// <unix microseconds>-<count>, which tells them apart and orders them.

var errMessageID = errors.New("ERR a message's ID is <unix microseconds>+<step from 0 to 999>[:<unix microseconds>-<count>]@<the message's token>")

// parseMessageID gives r a message's ID.
func (c *conn) parseMessageID(r *request, when, tokenText []byte) error {
	when, stampText, stamped := bytes.Cut(when, []byte{':'})
	sent, step, ok := parseTimeAndNumber(when, '+')
	m := node.Message{Sent: sent, Step: int(step)}
	if ok && stamped {
		m.Stamped, m.Count, ok = parseTimeAndNumber(stampText, '-')
	}
	if !ok || step > node.MaxStep {
		return errMessageID
	}
	sender, _, err := token.ParseFor(c.host.Map().Cluster, append([]byte(token.Among), tokenText...))
	if err != nil {
		return badToken(err)
	}
	m.SenderNow = sender.Now
	r.SetMessage(m)
	return nil
}

func parseTimeAndNumber(text []byte, between byte) (at stamp.Time, number uint64, ok bool) {
	timeText, numberText, _ := bytes.Cut(text, []byte{between})
	micros, okTime := resp.ParseInt(timeText)
	n, okNumber := resp.ParseInt(numberText)
	return stamp.Time(micros), uint64(n), okTime && micros > 0 && stamp.Time(micros) < stamp.Never/2 && okNumber && n >= 0
}

// wpStamp is WP.STAMP token.
func (c *conn) wpStamp(args [][]byte) error {
	return c.start(newRequest(tokenStamp), node.Stamp, nil, args[1])
}

var errStep = fmt.Errorf("ERR a message's ID is <stamp>+<step from 0 to %d>", node.MaxStep)

// takeMessageID gives r the ID of a message's step.
func (c *conn) takeMessageID(r *request, stamps, stepText []byte) error {
	m, found := token.FindMessageStamp(c.host.Map().Cluster, stamps)
	if !found {
		return fmt.Errorf("%w the message has no stamp from this cluster; upgrade its sender to stamp it with WP.STAMP, "+
			"and drain older messages first; server time %d", node.ErrBadID, c.host.Now())
	}
	step, ok := resp.ParseInt(stepText)
	if !ok || step < 0 || step > node.MaxStep {
		return errStep
	}
	r.SetStep(m, int(step))
	return nil
}
