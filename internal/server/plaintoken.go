package server

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// wpToken is WP.TOKEN [token]. It joins a token to the session of the connection's plain commands,
// and replies with that session's.
func (c *conn) wpToken(args [][]byte) error {
	if len(args) > 2 {
		return wrongArity(args[0])
	}
	if len(args) == 2 {
		if err := c.join(string(args[1])); err != nil {
			return err
		}
	}
	session := c.session
	if err := c.host.Admit(&session); err != nil {
		return c.plainFailure(err)
	}
	c.out = c.appendHead(c.out, tokenOnly, 0, &session, nil)
	return nil
}

var errJoinsUnanswered = fmt.Errorf("%w a write of that session got no answer, and may still land", gateway.ErrTryAgain)

// join changes nothing unless this region can serve the token. A pool shares the connection
// among tasks, and one that is cut off from its past must not get the others refused.
func (c *conn) join(given string) error {
	text, marks := token.CutMarks(given)
	if len(marks) > 0 {
		own, _, err := c.splitMarks(text, marks)
		if err != nil {
			return err
		}
		synced, err := c.tokenAfter(gateway.Sync, nil, text, own)
		if err != nil {
			return err
		}
		text = synced.String()
	}
	if c.session.Cluster != 0 {
		if err := c.host.Admit(new(c.session)); err != nil {
			return c.plainFailure(err)
		}
		text += "." + c.session.String()
	}
	joined, err := c.tokenAfter(gateway.Get, anyKey, text, nil)
	if err == nil && joined.Unanswered.Count != 0 {
		return errJoinsUnanswered
	}
	if err == nil {
		c.session, c.order.beats = joined, 0
	}
	return err
}

// tokenAfter makes a call after the connection's earlier ones, and returns the token of its reply.
func (c *conn) tokenAfter(kind gateway.Kind, keys [][]byte, text string, marks token.Marks) (token.Token, error) {
	r := newRequest(awaited)
	r.MaxValue = 1
	if err := c.prepare(r, kind, keys, []byte(text)); err != nil {
		return token.Token{}, err
	}
	if len(r.otherTokens) > 0 { // the connection's session could not keep them
		return token.Token{}, badToken(token.ErrForeign)
	}
	r.Marks = marks
	c.add(r)
	c.submit()
	if !c.await(func() bool { return c.pending.n == 0 }) {
		return token.Token{}, errAbandoned
	}
	defer r.free()
	return r.Token, r.Err
}
