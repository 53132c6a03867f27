package server

import (
	"bytes"
	"errors"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

var errJoinedSession = errors.New("WP.SESSION takes one token; make that with WP.SYNC")

// wpSession is WP.SESSION token [OWN]. It replaces the session of the connection's plain commands.
// With OWN, listings and dumps are of this node's replicas.
func (c *plainSession) wpSession(args [][]byte) error {
	own := len(args) == 3 && is(args[2], "OWN")
	if len(args) > 2 && !own {
		return badOption(args[len(args)-1])
	}
	if bytes.ContainsRune(args[1], '.') {
		return badToken(errJoinedSession)
	}
	session, err := token.Parse(args[1])
	if err == nil && session.Cluster != 0 && session.Cluster != c.host.Map().Cluster {
		err = token.ErrForeign
	}
	if err != nil {
		return badToken(err)
	}
	c.session, c.ownReplicas = session, own
	c.out = resp.AppendSimple(c.out, "OK")
	return nil
}

// wpDump is MGET with each value's deadline, from the same read. The reply has all
// the deadlines, as PEXPIRETIME gives them, and then all the values.
func (c *plainSession) wpDump(args [][]byte) error { return c.dump(args[1:], false) }

// wpExport is wpDump with a third list between those two. It has 1 for each value that is
// a hint, and that read-through calls must not trust once it has been imported. For a decided
// value it has the type, and the value is in its stored form.
func (c *plainSession) wpExport(args [][]byte) error { return c.dump(args[1:], true) }

func (c *plainSession) dump(keys [][]byte, withHints bool) error {
	r := plain(gateway.Get, keys...)
	r.ReadsThrough, r.OwnReplica = withHints, c.ownReplicas
	if r.form.style = asGet; withHints {
		r.form.style = asStored
	}
	err := checkKeys(keys)
	if err == nil {
		err = c.step(r)
	}
	if err != nil {
		return err
	}
	return c.replyWithValues(r, func(dst []byte, results []gateway.Result) []byte {
		lists := 2
		if withHints {
			lists++
		}
		dst = resp.AppendArray(dst, lists*len(results))
		for i := range results {
			dst = resp.AppendInt(dst, c.lapse(&results[i], stamp.Millisecond, false))
		}
		for i := 0; withHints && i < len(results); i++ {
			switch r := &results[i]; {
			case r.Found && r.Type != table.String:
				dst = resp.AppendBulk(dst, stateOf(r).Type.String())
			case r.Found && r.Hint():
				dst = resp.AppendInt(dst, 1)
			default:
				dst = resp.AppendInt(dst, 0)
			}
		}
		return dst
	})
}
