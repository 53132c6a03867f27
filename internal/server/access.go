package server

import (
	"fmt"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
)

// What a user other than the default one may do. A command is refused unless it is
// known to be harmless or its keys can be checked, so a new one is closed by default.

// keyless has the commands that show nothing of any key, or of another connection.
var keyless = map[string]bool{
	"wp.unordered": true, "wp.waits": true, "wp.ready": true, "wp.region": true, "wp.merge": true,
	"ping": true, "echo": true, "time": true, "hello": true, "auth": true, "quit": true, "reset": true, "select": true,
	"multi": true, "exec": true, "discard": true,
	"readonly": true, "readwrite": true, "command": true, "info": true, "config": true, "cluster": true,
}

// authorize returns why a user may not run a command, whose arity is right.
func authorize(user *access.User, cmd *command, args [][]byte) error {
	switch {
	case cmd.flags&unsupported != 0:
		return nil
	case cmd.lastKey != 0 && cmd.flags&(reads|writes) != 0, cmd.flags&namesKeys != 0:
		return authorizeKeys(user, cmd, args)
	}
	name := strings.ToLower(string(args[0]))
	allowed := keyless[name]
	switch name {
	case "scan", "keys":
		allowed = len(user.Read) > 0 // they leave out the other keys
	case "dbsize":
		allowed = user.Read.CoverAll()
	case "client":
		allowed = !is(args[1], "LIST")
	}
	if !allowed {
		return fmt.Errorf("NOPERM User %s has no permissions to run the '%s' command", user.Name, name)
	}
	return nil
}

func authorizeKeys(user *access.User, cmd *command, args [][]byte) error {
	writing := cmd.flags&writes != 0 || is(args[0], "WP.LOAD") && asksForLease(args[3:])
	return authorizeUse(user, cmd.keys(args), cmd.flags&reads != 0, writing)
}

// authorizeQueued judges a transaction as it is run, since grants may have changed.
func authorizeQueued(user *access.User, queue []queued) error {
	for _, q := range queue {
		if err := authorizeUse(user, keysOf(q.changes), q.verb == existsVerb, q.verb != existsVerb); err != nil {
			return err
		}
	}
	return nil
}

func authorizeUse(user *access.User, keys [][]byte, reading, writing bool) error {
	for _, key := range keys {
		if reading && !user.Read.Cover(key) {
			return fmt.Errorf("NOPERM User %s has no permissions to read the %s key", user.Name, quote(key))
		}
		if writing && !user.Write.Cover(key) {
			return fmt.Errorf("NOPERM User %s has no permissions to write the %s key", user.Name, quote(key))
		}
	}
	return nil
}

// asksForLease reports whether WP.LOAD would keep others waiting for a fill.
func asksForLease(args [][]byte) bool {
	options, err := parseLoadOptions(args)
	return err == nil && options.Loader != 0
}

func (c *conn) authenticated() bool { return c.user.Load() != nil }

// logOut leaves the connection as a new one is.
func (c *conn) logOut() {
	if c.server.cfg.Users == nil {
		c.user.Store(access.Default)
	} else {
		c.user.Store(nil)
	}
}

func (c *conn) logIn(name, password []byte) error {
	var user *access.User
	if users := c.server.cfg.Users; users != nil {
		user = users().LogIn(string(name), password)
	} else if string(name) == access.Default.Name {
		user = access.Default
	}
	if user == nil {
		return errWrongPassword
	}
	c.user.Store(user)
	return nil
}

// followUsers gives open connections their users' present grants, and closes those
// of a user that is gone. It is apart from watch because Users may read a file.
func (s *Server) followUsers() {
	for tick := time.Tick(watchEvery); ; {
		select {
		case <-tick:
		case <-s.abandon:
			return
		}
		// A connection may log in by newer keys than the ones read here, so who it is must be noted first.
		loggedIn := map[*conn]*access.User{}
		s.each(func(c *conn) {
			if user := c.user.Load(); user != nil && user != access.Default {
				loggedIn[c] = user
			}
		})
		users := s.cfg.Users()
		for c, earlier := range loggedIn {
			if now := users.Renew(earlier); now != nil {
				c.user.CompareAndSwap(earlier, now)
			} else if c.user.Load() == earlier {
				c.sock.Abort()
			}
		}
	}
}
