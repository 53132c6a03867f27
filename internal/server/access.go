package server

import (
	"fmt"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
)

// What a user other than the default one may do. Each row of the table of commands names a rule.

// rule returns why a user may not run a command, whose arity is right.
type rule func(user *access.User, cmd *command, args [][]byte) error

// anyone is for the commands that show nothing of any key, or of another connection.
func anyone(*access.User, *command, [][]byte) error { return nil }

// nobody leaves a command to the default user.
func nobody(user *access.User, cmd *command, _ [][]byte) error {
	return fmt.Errorf("NOPERM User %s has no permissions to run the '%s' command", user.Name, cmd.name)
}

// byKeys checks each of a command's keys against the user's grants.
func byKeys(user *access.User, cmd *command, args [][]byte) error {
	return authorizeUse(user, cmd.keys(args), cmd.flags&reads != 0, cmd.flags&writes != 0)
}

// byKeysAndLease counts a lease as a write, since it keeps others waiting.
func byKeysAndLease(user *access.User, cmd *command, args [][]byte) error {
	return authorizeUse(user, cmd.keys(args), true, asksForLease(args[3:]))
}

// mayCountKeys reports whether INFO tells the user how many keys there are.
func mayCountKeys(user *access.User) bool { return user == access.Metrics || user.Read.CoverAll() }

// readsSome is for listings, which leave out the keys that the user may not read.
func readsSome(user *access.User, cmd *command, args [][]byte) error {
	if len(user.Read) == 0 {
		return nobody(user, cmd, args)
	}
	return nil
}

func readsAll(user *access.User, cmd *command, args [][]byte) error {
	if !user.Read.CoverAll() {
		return nobody(user, cmd, args)
	}
	return nil
}

// except keeps a subcommand that shows or affects other connections to the default user.
func except(subcommand string) rule {
	return func(user *access.User, cmd *command, args [][]byte) error {
		if is(args[1], subcommand) {
			return nobody(user, cmd, args)
		}
		return nil
	}
}

// authorizeQueued judges a transaction as it is run, since grants may have changed.
func authorizeQueued(user *access.User, queue []queued) error {
	for _, q := range queue {
		if err := authorizeUse(user, keysOf(q.changes), q.verb.onlyReads(), !q.verb.onlyReads()); err != nil {
			return err
		}
	}
	return nil
}

func authorizeUse(user *access.User, keys [][]byte, reading, writing bool) error {
	for _, key := range keys {
		if channel, isMessage := channelOf(key); isMessage {
			key = channel
		}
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

func (c *pipeline) authenticated() bool { return c.user.Load() != nil }

// logOut leaves the connection as a new one is.
func (c *conn) logOut() {
	if c.server.cfg.Users == nil {
		c.become(access.Default, nil)
	} else {
		c.become(nil, nil)
	}
}

func (c *conn) become(user *access.User, login *access.Login) {
	c.loginMu.Lock()
	defer c.loginMu.Unlock()
	c.user.Store(user)
	c.login.Store(login)
}

func (c *conn) logIn(name, password []byte) error {
	var user *access.User
	login := access.NewLogin(string(name), password)
	if users := c.server.cfg.Users; users != nil {
		user = users().Renew(login)
	} else if string(name) == access.Default.Name {
		user = access.Default
	}
	if user == nil {
		return errWrongPassword
	}
	c.become(user, login)
	return nil
}

// followUsers gives open connections their users' present grants, and closes those
// whose user or password is gone. It is apart from watch because Users may read a file.
func (s *Server) followUsers() {
	for tick := time.Tick(watchEvery); ; {
		select {
		case <-tick:
		case <-s.abandon:
			return
		}
		// A connection may log in by newer keys than the ones read here, so who it is must be noted first.
		loggedIn := map[*conn]*access.Login{}
		s.each(func(c *conn) {
			if login := c.login.Load(); login != nil {
				loggedIn[c] = login
			}
		})
		users := s.cfg.Users()
		for c, login := range loggedIn {
			if !c.renew(login, users) {
				c.sock.Abort()
			}
		}
	}
}

// renew reports false if the connection still rests on a login that is good no more.
func (c *conn) renew(login *access.Login, users access.Users) bool {
	c.loginMu.Lock()
	defer c.loginMu.Unlock()
	if c.login.Load() != login {
		return true
	}
	user := users.Renew(login)
	if user != nil {
		c.user.Store(user)
	}
	return user != nil
}
