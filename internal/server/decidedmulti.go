package server

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Transactions that are one decision, and WATCH.

// oneTag is a transaction as a decision would run it, on the first of its keys.
type oneTag struct {
	keys     [][]byte
	commands [][]byte
	bytes    int
	// obstacle, unless nil, is why it cannot be one.
	obstacle error
}

// add takes a command, whose keys it may keep.
func (o *oneTag) add(keys [][]byte, encode func() ([]byte, error)) {
	if o.obstacle != nil {
		return
	}
	var command []byte
	var err error
	if o.keys, err = keycmd.AddKeys(o.keys, keys...); err == nil {
		command, err = encode()
	}
	if err == nil && !bytes.Equal(keys[0], o.keys[0]) {
		command, err = keycmd.On(nil, keys[:1], command)
	}
	if o.bytes += len(command); err == nil && o.bytes > keycmd.MaxCommandBytes {
		err = keycmd.ErrLargeCommand
	}
	if o.commands = append(o.commands, command); err != nil {
		*o = oneTag{obstacle: err}
	}
}

// watched has the keys of a connection's WATCHes, and the conditions that they are as those found them.
type watched struct {
	keys       [][]byte
	conditions *wire.Watch
	// failure is why the last WATCH has failed. A client that has not waited for it must not have EXEC run unguarded.
	failure error
	// failed has the keys of all that have, unless they are countless.
	failed    [][]byte
	countless bool
}

// missed reports whether an earlier WATCH failed, and was not made again. It and the later ones may be one task's,
// or those of two that share a pool. So EXEC answers as it does after a conflict, which both will retry.
func (w *watched) missed() bool {
	all, err := keycmd.AddKeys(slices.Clip(w.keys), w.failed...)
	return w.countless || err != nil || len(all) > len(w.keys)
}

func (c *plainSession) watch(args [][]byte) error {
	if c.multi != nil {
		return errors.New("ERR Command 'watch' not allowed inside a transaction")
	}
	w := cmp.Or(c.watched, new(watched))
	if w.failure != nil && w.conditions != nil {
		return w.failure
	}
	keys, err := keycmd.AddKeys(slices.Clip(w.keys), args[1:]...)
	if err = cmp.Or(checkKeys(args[1:]), err); err != nil {
		return err
	}
	if fresh := keys[len(w.keys):]; len(fresh) > 0 {
		r := plain(gateway.Get, fresh...)
		r.Outlines, r.MaxValue = true, 1
		if err := c.run(w.add, r); err != nil {
			return err
		}
	}
	c.watched, w.failure, c.out = w, nil, resp.AppendOK(c.out)
	return nil
}

// add takes the read of further keys.
func (w *watched) add(r *request) {
	for i, key := range r.Keys {
		key, condition := append([]byte{}, key...), r.Watched(i)
		if len(w.keys) > 0 {
			condition.Key = key
		}
		w.keys, w.conditions, condition.Next = append(w.keys, key), condition, w.conditions
	}
}

// noteFailedWatch follows every WATCH that is refused outside a transaction, for any reason.
func (c *plainSession) noteFailedWatch(args [][]byte, err error) {
	c.watched = cmp.Or(c.watched, new(watched))
	w, known := c.watched, len(c.watched.failed)
	failed, countless := keycmd.AddKeys(slices.Clip(w.failed), args[1:]...)
	if w.failure = err; countless != nil || len(args) == 1 || checkKeys(args[1:]) != nil {
		w.countless = true
		return
	}
	for _, key := range failed[known:] {
		w.failed = append(w.failed, bytes.Clone(key))
	}
}

func (c *plainSession) unwatch([][]byte) error {
	c.watched, c.out = nil, resp.AppendOK(c.out)
	return nil
}

// holdTransaction adds one with no WATCH to the run of decisions.
func (c *plainSession) holdTransaction(o *oneTag) error {
	command, err := keycmd.EncodeTransaction(nil, o.commands)
	if err != nil {
		return err
	}
	return c.holdDecision(o.keys[0], command)
}

func (c *plainSession) execDecision(m *multi, w *watched) error {
	o := &m.oneTag
	w = cmp.Or(w, &watched{})
	command, err := keycmd.EncodeTransaction(nil, o.commands)
	if err = cmp.Or(authorizeUse(c.user.Load(), o.keys, true, true), err); err != nil {
		return err
	}
	if w.missed() {
		c.answer(keycmd.Reply{}.NullArray())
		return nil
	}
	return c.decide(o.keys, command, w.conditions, c.answerAround(m.queue))
}
