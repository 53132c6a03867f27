package server

import (
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Commands about the connection itself.

// redisVersion is the Redis release whose replies these follow. Clients choose
// their features by it.
const redisVersion = "7.2.4"

var errWrongPassword = errors.New("WRONGPASS invalid username-password pair or user is disabled.") //nolint:staticcheck,revive // clients match Redis's words

func (c *conn) ok([][]byte) error {
	c.out = resp.AppendOK(c.out)
	return nil
}

func (c *conn) ping(args [][]byte) error {
	if c.subscribedInRESP2() && len(args) <= 2 {
		c.out = resp.AppendBulk(resp.AppendBulk(resp.AppendArray(c.out, 2), "pong"), slices.Concat(args[1:]...))
		return nil
	}
	switch len(args) {
	case 1:
		c.out = resp.AppendSimple(c.out, "PONG")
		return nil
	case 2:
		return c.echo(args)
	}
	return wrongArity(args[0])
}

func (c *conn) wpReady([][]byte) error {
	answer := "NO"
	if c.host.Status().Ready {
		answer = "YES"
	}
	c.out = resp.AppendSimple(c.out, answer)
	return nil
}

func (c *conn) echo(args [][]byte) error {
	return c.inRoomFor(len(args[1])+framingBytes, func() { c.out = resp.AppendBulk(c.out, args[1]) })
}

func (c *conn) time([][]byte) error {
	now := c.host.Now()
	c.out = resp.AppendBulkInt(resp.AppendBulkInt(resp.AppendArray(c.out, 2), int64(now/stamp.Second)), int64(now%stamp.Second))
	return nil
}

func (c *conn) quit([][]byte) error {
	c.ending = errQuit
	return c.ok(nil)
}

func (c *conn) reset([][]byte) error {
	c.leaveAudience()
	c.version, c.name, c.session = resp.V2, "", token.Token{}
	c.multi, c.watched, c.order.wroteUpTo, c.ownReplicas, c.exact = nil, nil, 0, false, nil
	c.logOut()
	c.relist()
	c.out = resp.AppendSimple(c.out, "RESET")
	return nil
}

func (c *conn) selectDB(args [][]byte) error {
	switch n, ok := resp.ParseInt(args[1]); {
	case !ok:
		return errNotInteger
	case n != 0:
		return errors.New("ERR DB index is out of range: there is only database 0")
	}
	return c.ok(nil)
}

func (c *conn) auth(args [][]byte) error {
	user := []byte("default")
	switch {
	case len(args) > 3:
		return errSyntax
	case len(args) == 3:
		user = args[1]
	case c.server.cfg.Users == nil:
		return errors.New("ERR AUTH <password> called without any password configured for the default user. Are you sure your configuration is correct?")
	}
	if err := c.logIn(user, args[len(args)-1]); err != nil {
		return err
	}
	return c.ok(nil)
}

func (c *conn) hello(args [][]byte) (err error) {
	version, name := c.version, []byte(c.name)
	if len(args) > 1 {
		n, ok := resp.ParseInt(args[1])
		if !ok {
			return errors.New("ERR Protocol version is not an integer or out of range")
		} else if n != 2 && n != 3 {
			return errors.New("NOPROTO unsupported protocol version")
		}
		version = resp.Version(n)
	}
	for rest := args[min(2, len(args)):]; len(rest) > 0 && err == nil; {
		switch {
		case is(rest[0], "AUTH") && len(rest) >= 3:
			err, rest = c.logIn(rest[1], rest[2]), rest[3:]
		case is(rest[0], "SETNAME") && len(rest) >= 2:
			name, rest = rest[1], rest[2:]
		default:
			err = fmt.Errorf("ERR Syntax error in HELLO option %s", quote(rest[0]))
		}
	}
	if err != nil {
		return err
	} else if !c.authenticated() {
		return errNoAuth
	} else if err := c.setName(name); err != nil {
		return err
	}
	if c.ear != nil && version != c.version {
		if err := c.changeEarsVersion(version); err != nil {
			return err
		}
	}
	c.version = version
	c.relist()
	c.out = c.appendFields(c.out, "server", "waypoint", "version", redisVersion, "proto", int(version), "id", int(c.id),
		"mode", "cluster", "role", "master", "modules", encoded(resp.AppendArray(nil, 0)))
	return nil
}

// encoded is a value that is RESP already.
type encoded []byte

// appendFields appends a map of alternating names and values.
func (c *conn) appendFields(dst []byte, fields ...any) []byte {
	dst = c.version.AppendMap(dst, len(fields)/2)
	for _, field := range fields {
		switch v := field.(type) {
		case string:
			dst = resp.AppendBulk(dst, v)
		case int:
			dst = resp.AppendInt(dst, int64(v))
		case encoded:
			dst = append(dst, v...)
		}
	}
	return dst
}

func (c *conn) setName(name []byte) error {
	if len(name) > maxNameBytes {
		return fmt.Errorf("ERR the client's name is over the limit of %d bytes", maxNameBytes)
	}
	if slices.ContainsFunc(name, func(b byte) bool { return b <= ' ' || b > '~' }) {
		return errors.New("ERR Client names cannot contain spaces, newlines or special characters.") //nolint:staticcheck,revive // Redis's words
	}
	c.name = string(name)
	c.relist()
	return nil
}

func (c *conn) client(args [][]byte) error {
	if is(args[1], "CACHING") && len(args) == 3 { // rueidis sends one before each of a run of reads
		return c.clientCaching(args[2])
	}
	c.runHeld()
	switch sub, n := args[1], len(args)-2; {
	case is(sub, "ID") && n == 0:
		c.out = resp.AppendInt(c.out, c.id)
	case is(sub, "GETNAME") && n == 0 && c.name == "":
		c.out = c.version.AppendNull(c.out)
	case is(sub, "GETNAME") && n == 0:
		c.out = resp.AppendBulk(c.out, c.name)
	case is(sub, "INFO") && n == 0:
		c.out = c.version.AppendVerbatim(c.out, string(c.appendListing(nil)))
	case is(sub, "LIST") && n == 0:
		return c.clientList()
	case is(sub, "SETNAME") && n == 1:
		if err := c.setName(args[2]); err != nil {
			return err
		}
		return c.ok(nil)
	case is(sub, "SETINFO") && n == 2 && is(args[2], "LIB-NAME"):
		c.introduce(string(args[3]))
		return c.ok(nil)
	case is(sub, "SETINFO") && n == 2, is(sub, "NO-EVICT") && n == 1, is(sub, "NO-TOUCH") && n == 1:
		return c.ok(nil)
	case is(sub, "CAPA") && n > 0:
		c.tokens.Labels = c.tokens.Labels || slices.ContainsFunc(args[2:], func(name []byte) bool { return is(name, "LABELS") })
		return c.ok(nil)
	case is(sub, "TRACKING") && n > 0:
		return c.clientTracking(args[2:])
	default:
		return unknownSubcommand(args)
	}
	return nil
}
