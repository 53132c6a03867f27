package server

import (
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// The commands that fill the cache from a database.

var (
	errRevision     = errors.New("ERR REV takes a whole number from 0 to 9223372036854775807")
	errAbsent       = errors.New("ERR ABSENT takes an empty value, the ticket that WP.LOAD gave, and no option but PX, with which the value may be a group's prefix")
	errWritten      = errors.New("ERR WRITTEN takes the token new, and the ticket of a key that has never been written; see WP.LOAD's UNUSED")
	errRetainOption = errors.New("ERR WP.RETAIN takes no option but VERSIONS token; in place of STANDBY, send WP.LOAD before you read each row")
	errPrefix       = fmt.Errorf("ERR PREFIX is over the limit of %d bytes", keyspace.MaxKeyBytes)
)

func (c *conn) wpRows(args [][]byte) error {
	last := len(args) - 1
	return c.wpRead(tokenRows, args[1:last], args[last])
}

func (c *conn) wpLoad(args [][]byte) (err error) {
	r := newRequest(tokenTicket)
	r.ReadsThrough = true
	r.Load, err = parseLoadOptions(args[3:])
	if err != nil {
		return err
	}
	r.Plain = r.Load.Unused
	return c.start(r, gateway.Get, args[1:2], args[2])
}

func parseLoadOptions(args [][]byte) (*wire.LoadOptions, error) {
	if len(args) > 0 && is(args[0], "UNUSED") {
		return parseUnused(args[1:])
	}
	options := new(wire.LoadOptions)
	for ; len(args) > 0; args = args[2:] {
		switch {
		case len(args) == 1 && is(args[0], "ABSENT"):
			options.Absences = true
			return options, nil
		case len(args) > 1 && (is(args[0], "PREFIX") || is(args[0], "GROUP")) && options.Prefix == nil:
			if len(args[1]) > keyspace.MaxKeyBytes {
				return nil, errPrefix
			}
			options.Prefix, options.Group = append([]byte{}, args[1]...), is(args[0], "GROUP")
		case len(args) > 1 && (is(args[0], "LEASE") || is(args[0], "RENEW") || is(args[0], "RELEASE")) && options.Loader == 0:
			options.Loader = xxhash.Sum64(args[1]) | 1
			options.Renew, options.Release = is(args[0], "RENEW"), is(args[0], "RELEASE")
		default:
			return nil, badOption(args[0])
		}
	}
	return options, nil
}

func parseUnused(args [][]byte) (options *wire.LoadOptions, err error) {
	options = &wire.LoadOptions{Unused: true}
	if len(args) == 2 && is(args[0], "REV") {
		options.Revision, err = parseRevision(args[1])
	} else if len(args) > 0 {
		err = badOption(args[0])
	}
	return options, err
}

func (c *conn) wpFill(args [][]byte) (err error) {
	r := newRequest(tokenOnly)
	r.Ticket, err = parseTicket(args[4], c.host.Map().Cluster, args[1])
	if err != nil {
		return err
	}
	rest, takes := args[5:], takesTTL|takesRevision
	absent := len(rest) > 0 && is(rest[0], "ABSENT")
	if absent {
		rest = rest[1:]
		cached := len(rest) == 2 && is(rest[0], "PX") && len(keyspace.GenerationOf(args[2])) == len(args[2])
		if !cached && len(rest)+len(args[2]) > 0 {
			return errAbsent
		}
	}
	if r.Ticket.Written = !absent && len(rest) > 0 && is(rest[0], "WRITTEN"); r.Ticket.Written {
		if rest, takes = rest[1:], takesTTL; string(args[3]) != token.New || r.Ticket.Miss.Seen.Max() != 0 {
			return errWritten
		}
	} else if r.Ticket.Hint = len(rest) > 0 && is(rest[0], "HINT"); r.Ticket.Hint {
		rest = rest[1:]
	}
	if r.Ticket.Miss.OldRow = len(rest) > 0 && is(rest[0], "OLD"); r.Ticket.Miss.OldRow {
		rest = rest[1:]
	}
	if len(rest) > 1 && is(rest[0], "PXAT") {
		r.Deadline, err = keycmd.ParseDeadline(rest[1], stamp.Millisecond, args[0])
		if err != nil {
			return err
		}
		rest, takes = rest[2:], takes&^takesTTL
	}
	err = c.parseOptions(r, args[0], rest, takes)
	if err != nil {
		return err
	}
	r.Value, r.Ticket.Absent = r.keep(args[2]), absent
	return c.start(r, gateway.Fill, args[1:2], args[3])
}

// wpRetain is WP.RETAIN [VERSIONS token].
func (c *conn) wpRetain(args [][]byte) error {
	if len(args) == 3 && is(args[1], "VERSIONS") {
		return c.start(newRequest(tokenOnly), gateway.Freeze, nil, args[2])
	}
	if len(args) > 1 {
		return errRetainOption
	}
	return c.run(func(*request) { c.out = resp.AppendOK(c.out) }, plain(gateway.Retain))
}

func parseRevision(text []byte) (mvcc.Revision, error) {
	n, ok := resp.ParseInt(text)
	if !ok || n < 0 {
		return 0, errRevision
	}
	return mvcc.Revision(n) + 1, nil
}
