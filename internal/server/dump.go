package server

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

var errJoinedSession = errors.New("WP.SESSION takes one token; make that with WP.SYNC")

// wpSession is WP.SESSION token [OWN] [EXACT]. It replaces the session of the connection's plain commands.
// With OWN, listings and dumps are of this node's replicas. With EXACT, they are of the token's view and no later.
func (c *plainSession) wpSession(args [][]byte) error {
	var own, exact bool
	for _, option := range args[2:] {
		switch {
		case is(option, "OWN") && !own:
			own = true
		case is(option, "EXACT") && !exact:
			exact = true
		default:
			return badOption(option)
		}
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
	if c.session, c.ownReplicas, c.exact = session, own, nil; exact {
		c.exact = &session
	}
	c.out = resp.AppendSimple(c.out, "OK")
	return nil
}

// placeListing gives a request the options of WP.SESSION.
func (c *plainSession) placeListing(r *request) {
	if r.OwnReplica = c.ownReplicas; c.exact != nil {
		r.Exact = &c.exact.Cut
	}
}

// wpDump is MGET with each value's deadline, from the same read. The reply has all
// the deadlines, as PEXPIRETIME gives them, and then all the values.
func (c *plainSession) wpDump(args [][]byte) error { return c.dump(args[1:], false) }

// wpExport is wpDump with a third list between those two, which has each key's kind. A decided value is in its stored form.
// In an EXACT session, the read's verdicts on atomic writes come first.
func (c *plainSession) wpExport(args [][]byte) error { return c.dump(args[1:], true) }

// wpPart is WP.PART key cursor, which gives a part of a collection whose head WP.EXPORT has given.
func (c *plainSession) wpPart(args [][]byte) error {
	command, err := encodePlain(args)
	if err = cmp.Or(err, checkKeys(args[1:2])); err != nil {
		return err
	}
	r := plain(gateway.Get, args[1])
	r.try(args[1], command)
	c.placeListing(r)
	return c.buildFrom(r, c.step(r), func(found []gateway.Result, room int) int {
		return c.answerOutcome(keycmd.Call{Command: command}, stateOf(&found[0]), room)
	})
}

// wpCopied says of each key whether it has a value that PUT NX stored, and no decision has changed.
func (c *plainSession) wpCopied(args [][]byte) error {
	if err := checkKeys(args[1:]); err != nil {
		return err
	}
	r := plain(gateway.Get, args[1:]...)
	r.Outlines, r.MaxValue = true, 1
	return c.run(func(r *request) {
		c.out = resp.AppendArray(c.out, len(r.Results))
		for i := range r.Results {
			var copied int64
			if r.Results[i].Copied() {
				copied = 1
			}
			c.out = resp.AppendInt(c.out, copied)
		}
	}, r)
}

func (c *plainSession) dump(keys [][]byte, withKinds bool) error {
	r := plain(gateway.Get, keys...)
	r.ReadsThrough = withKinds
	c.placeListing(r)
	if r.form.style = asGet; withKinds {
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
		if withKinds {
			lists++
		}
		if withKinds && r.Exact != nil {
			dst = resp.AppendBulk(resp.AppendArray(dst, 1+lists*len(results)), r.Verdicts)
		} else {
			dst = resp.AppendArray(dst, lists*len(results))
		}
		for i := range results {
			dst = resp.AppendInt(dst, c.lapse(&results[i], stamp.Millisecond, false))
		}
		for i := 0; withKinds && i < len(results); i++ {
			dst = appendKind(dst, &results[i])
		}
		return dst
	})
}

// appendKind says what a key holds, so that an import can make the same. A hint that a decision has made is a hint.
func appendKind(dst []byte, r *gateway.Result) []byte {
	switch decided := r.Type != table.String; {
	case r.Found && r.Hint():
		return resp.AppendInt(dst, 1)
	case r.Found && decided:
		return resp.AppendBulk(dst, stateOf(r).Type.String())
	case r.Found && r.Written:
		return resp.AppendBulk(dst, "written")
	case r.Found:
		return resp.AppendBulk(dst, "loaded")
	case decided:
		return resp.AppendBulk(dst, "ended")
	case r.Sought:
		return resp.AppendBulk(dst, "sought")
	}
	return resp.AppendInt(dst, 0)
}
