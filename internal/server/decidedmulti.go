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
	// failure is why the last WATCH has failed. A client that has not waited for it must not have EXEC run unguarded.
	failure error
	// missed says that an earlier one failed, of another key. The two may be one task's, or those of
	// two that share a pool. So EXEC answers as it does after a conflict, which both will retry.
	missed bool
}

func (c *plainSession) watch(args [][]byte) error {
	if c.multi != nil {
		return errors.New("ERR Command 'watch' not allowed inside a transaction")
	}
	w := c.watched
	if w == nil || w.condition == nil {
		w = &watched{key: append([]byte{}, args[1]...), missed: w != nil && (w.missed || !bytes.Equal(w.key, args[1]) || w.key == nil)}
		c.watched = w
	}
	if len(args) > 2 || !bytes.Equal(w.key, args[1]) || w.failure != nil {
		return keycmd.ErrSeveralKeys
	}
	err := checkKeys(args[1:])
	if err == nil && w.condition == nil {
		r := plain(gateway.Get, w.key)
		r.Outlines, r.MaxValue = true, 1
		err = c.run(func(r *request) { w.condition = r.Watched(0) }, r)
	}
	if err == nil {
		c.out = resp.AppendOK(c.out)
	}
	return err
}

// noteFailedWatch follows every WATCH that is refused outside a transaction, for any reason.
func (c *plainSession) noteFailedWatch(args [][]byte, err error) {
	if c.watched == nil {
		c.watched = new(watched)
	}
	w := c.watched
	if w.failure = err; len(args) != 2 || !bytes.Equal(w.key, args[1]) {
		w.key = nil
	}
}

func (c *plainSession) unwatch([][]byte) error {
	c.watched, c.out = nil, resp.AppendOK(c.out)
	return nil
}

// holdTransaction adds one with no WATCH to the run of decisions.
func (c *plainSession) holdTransaction(o *oneKey) error {
	command, err := keycmd.EncodeTransaction(nil, o.commands)
	if err != nil {
		return err
	}
	return c.holdDecision(o.key, command)
}

func (c *plainSession) execDecision(o *oneKey, w *watched) error {
	w = cmp.Or(w, &watched{})
	command, err := keycmd.EncodeTransaction(nil, o.commands)
	if err = cmp.Or(authorizeUse(c.user.Load(), [][]byte{o.key}, true, true), err); err != nil {
		return err
	}
	if w.missed {
		c.answer(keycmd.Reply{}.NullArray())
		return nil
	}
	return c.decide(o.key, command, w.condition, c.answer)
}
