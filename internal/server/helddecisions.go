package server

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// A session's decisions cannot overlap, any more than its writes. But a run of them on one
// key can be a transaction, which is among the outcomes that deciding in turn could have had.

func (c *plainSession) holdDecision(key, command []byte) error {
	keys := [][]byte{key}
	// A SET or an EXPIRE has had only its grant to write checked.
	if err := cmp.Or(checkKeys(keys), authorizeUse(c.user.Load(), keys, true, true)); err != nil {
		return err
	}
	h := &c.held
	if !h.decides(key) || len(h.decisions) >= maxHeld || h.bytes+len(command) > smallBytes {
		c.runHeld()
	}
	c.hold(keys)
	h.decisions, h.bytes = append(h.decisions, command), h.bytes+len(command)
	return nil
}

// decides reports whether the run is of decisions on a key.
func (h *held) decides(key []byte) bool { return len(h.decisions) > 0 && bytes.Equal(h.keys[0], key) }

func (c *plainSession) runDecisions() {
	key, commands := c.held.keys[0], c.held.decisions
	if len(commands) > 1 && c.decideTogether(key, commands) {
		return
	}
	for _, command := range commands {
		if err := c.decide(key, command, nil, c.answer); err != nil {
			c.failDecision(command, c.plainWriteFailure(err))
		}
		if len(c.out) > smallBytes {
			c.makeRoom()
		}
	}
}

// decideTogether reports false if they are over some limit together, and so none has run.
func (c *plainSession) decideTogether(key []byte, commands [][]byte) (answered bool) {
	all, err := keycmd.EncodeTransaction(nil, commands)
	if err != nil {
		return false
	}
	err = c.decide(key, all, nil, func(reply keycmd.Reply) {
		if reply, answered = reply.Elements(); answered {
			c.out = reply.AppendRESP(c.out, c.version)
		}
	})
	if errors.Is(err, gateway.ErrOOM) || errors.Is(err, gateway.ErrLongReply) {
		return false
	}
	for i := 0; err != nil && i < len(commands); i++ {
		c.failDecision(commands[i], c.plainWriteFailure(err))
	}
	return answered || err != nil
}

// decide takes a decision as the session's next step, and calls then with its reply.
func (c *plainSession) decide(key, command []byte, watch *wire.Watch, then func(keycmd.Reply)) error {
	r := plain(gateway.Decide, key)
	r.Value, r.Watch = command, watch
	err := c.step(r)
	room := r.endReplyRoom()
	defer c.server.decided.Add(-room)
	switch {
	case err != nil:
		return err
	case r.Results[0].Found:
		then(r.Results[0].Value)
	default:
		then(keycmd.Reply{}.NullArray())
	}
	r.free()
	if room > 0 && len(c.out) > smallBytes {
		c.submit() // so that the reply counts as unread
	}
	return nil
}

func (c *pipeline) answer(reply keycmd.Reply) {
	if text := reply.Failure(); bytes.HasPrefix(text, []byte("ERR ")) || bytes.HasPrefix(text, []byte("WRONGTYPE ")) {
		c.fail(string(text)) // which counts it; a script may make up any other prefix
	} else {
		c.out = reply.AppendRESP(c.out, c.version)
	}
}
