package server

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Transactions that are one decision, and WATCH.

// oneKey is a transaction as a decision would run it.
type oneKey struct {
	key      []byte
	commands [][]byte
	bytes    int
	// obstacle, unless nil, is why it cannot be one.
	obstacle error
}

func (o *oneKey) add(key []byte, encode func() ([]byte, error)) {
	if o.obstacle != nil {
		return
	}
	if o.key == nil {
		o.key = append([]byte{}, key...)
	}
	if !bytes.Equal(o.key, key) {
		*o = oneKey{obstacle: keycmd.ErrSeveralKeys}
	} else if command, err := encode(); err != nil {
		*o = oneKey{obstacle: err}
	} else if o.bytes += len(command); o.bytes > keycmd.MaxCommandBytes {
		*o = oneKey{obstacle: keycmd.ErrLargeCommand}
	} else {
		o.commands = append(o.commands, command)
	}
}

// watched is the key of a connection's WATCH.
type watched struct {
	key       []byte
	condition *wire.Watch
	// failure is why a WATCH has failed. A client that has not waited for it must not have EXEC run unguarded.
	failure error
}

func (c *plainSession) watch(args [][]byte) error {
	if c.multi != nil {
		return errors.New("ERR Command 'watch' not allowed inside a transaction")
	}
	if c.watched == nil {
		c.watched = &watched{key: append([]byte{}, args[1]...)}
	}
	w := c.watched
	if len(args) > 2 || !bytes.Equal(w.key, args[1]) || w.key == nil {
		*w = watched{failure: keycmd.ErrSeveralKeys}
	} else if err := checkKeys(args[1:]); err != nil {
		*w = watched{failure: err}
	} else if w.condition == nil {
		r := plain(gateway.Get, w.key)
		r.Outlines, r.MaxValue = true, 1
		w.failure = c.run(func(r *request) { w.condition = r.Watched(0) }, r)
	}
	if w.failure == nil {
		c.out = resp.AppendOK(c.out)
	}
	return w.failure
}

func (c *plainSession) unwatch([][]byte) error {
	c.watched, c.out = nil, resp.AppendOK(c.out)
	return nil
}

func (c *plainSession) execDecision(o *oneKey, w *watched) error {
	w = cmp.Or(w, &watched{})
	command, err := keycmd.EncodeTransaction(nil, o.commands)
	if err = cmp.Or(authorizeUse(c.user.Load(), [][]byte{o.key}, true, true), err); err != nil {
		return err
	}
	return c.decide(o.key, command, w.condition, c.answer)
}
