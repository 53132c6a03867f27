package server

import (
	"errors"
	"fmt"
	"sync"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
	"github.com/waypoint-cache/waypoint/internal/protocol/feed"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// maxUnheardBytes is how far behind its events a connection may fall before it is closed.
const maxUnheardBytes = 2 * feed.MaxReplayBytes

var errListening = errors.New("ERR this connection has a watch, and takes only PING, RESET and QUIT")

// listener sends a connection the events of its watch. They go straight to the socket, so the
// connection meanwhile takes only commands whose replies are made at once, and leave whole.
type listener struct {
	host.Watch
	conn    *pipeline
	version resp.Version

	mu    sync.Mutex // guards the rest
	ended bool
	// user is the last whose grants were found to cover the topics.
	user *access.User
}

// wpWatch is WP.WATCH token [FROM cursor] [QUICK] KEY key ... | PREFIX prefix.
func (c *conn) wpWatch(args [][]byte) error {
	l := &listener{conn: &c.pipeline, version: c.version, user: c.user.Load()}
	l.Hear = l.hear
	rest := args[2:]
	if is(rest[0], "FROM") {
		l.From, rest = append([]byte{}, rest[1]...), rest[2:]
	}
	if len(rest) > 0 && is(rest[0], "QUICK") {
		l.Quick, rest = true, rest[1:]
	}
	switch {
	case len(rest) == 2 && is(rest[0], "PREFIX"):
		l.Topics = []wire.Topic{{Name: string(rest[1]), Prefix: true}}
	case len(rest) >= 2 && is(rest[0], "KEY"):
		for _, key := range rest[1:] {
			l.Topics = append(l.Topics, wire.Topic{Name: string(key)})
		}
	default:
		return errors.New("ERR syntax error: WP.WATCH takes token [FROM cursor] [QUICK], and then KEY key ... or PREFIX prefix")
	}
	if err := authorizeWatch(l.user, l.Topics); err != nil {
		return err
	}
	if _, err := c.tokens.Parse(c.host.Map().Cluster, args[1], &l.Token); err != nil {
		return badToken(err)
	}
	c.submit() // earlier replies come first
	if !c.await(func() bool { return c.unfinished() == 0 }) {
		return errAbandoned
	}
	if err := c.host.Watch(&l.Watch); err != nil {
		return err
	}
	c.listener = l
	return nil
}

func authorizeWatch(user *access.User, topics []wire.Topic) error {
	for _, t := range topics {
		if name := []byte(t.Name); !user.Read.Cover(name) && t.Prefix {
			return fmt.Errorf("NOPERM User %s has no permissions to read all the keys that begin with %s", user.Name, quote(name))
		} else if err := authorizeUse(user, [][]byte{name}, true, false); err != nil {
			return err
		}
	}
	return nil
}

// listens reports whether the connection has a watch that keeps it from running a command.
func (c *conn) listens(cmd *command) bool {
	l := c.listener
	l.mu.Lock()
	ended := l.ended
	l.mu.Unlock()
	if ended || cmd != nil && (cmd.name == "reset" || cmd.name == "quit") {
		c.stopListening()
		return false
	}
	return cmd == nil || cmd.name != "ping"
}

// stopListening ends the watch, if there is one. No event follows.
func (c *conn) stopListening() {
	if l := c.listener; l != nil {
		l.mu.Lock()
		l.ended = true
		l.mu.Unlock()
		c.host.Unwatch(&l.Watch)
		c.listener = nil
	}
}

func (l *listener) hear(events []feed.Event, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c, user := l.conn, l.conn.user.Load()
	if l.ended {
		return
	}
	if user != l.user {
		if refused := authorizeWatch(user, l.Topics); refused != nil {
			events, err = nil, refused
			c.host.Unwatch(&l.Watch)
		}
		l.user = user
	}
	b := socket.NewBuffer()
	for _, e := range events {
		if e.KeyChange == nil {
			b.B = resp.AppendBulk(resp.AppendBulk(l.version.AppendPush(b.B, 2), "progress"), e.Token)
		} else if user == access.Default || user.Read.Cover([]byte(e.Key)) { // a group's key goes by the group's name
			b.B = resp.AppendBulk(resp.AppendBulk(l.version.AppendPush(b.B, 4), "change"), e.Key)
			b.B = resp.AppendBulk(resp.AppendBulk(b.B, e.Kind.String()), e.Token)
		}
	}
	if l.ended = err != nil; l.ended {
		b.B = c.appendError(b.B, err.Error())
	}
	c.sock.Queue(b)
	c.send()
	if c.backedUp() || c.sock.Queued() > maxUnheardBytes {
		go c.server.cfg.Log.Info("closed a client that fell behind its watch", "addr", c.addr, "unread_bytes", c.sock.Queued())
		c.sock.Abort()
	}
}
