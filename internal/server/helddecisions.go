package server

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// A run of pipelined decisions is one step of its session, so they share their trips and their poll.
//
// Those of one key are a transaction, which is among the outcomes that deciding in turn could have had. Those of
// different keys are made side by side, and may become visible in any order. So a run of several keys has only
// commands that are keycmd.Alike: the release of a lock, or a push to a queue, follows the other work before it.

// heldDecisions is such a run.
type heldDecisions struct {
	list []heldDecision
	// calls has one for each key, and byKey its place there.
	calls []sharedCall
	byKey map[string]int
	// model is the command that the others are like, unless they are mixed.
	model []byte
	mixed bool
	// said has the replies of the MULTI and QUEUED that follow the last.
	said []byte
}

type heldDecision struct {
	command []byte
	call    int
	// after has the replies that come just before its own.
	after []byte
}

// sharedCall decides the commands of one key.
type sharedCall struct {
	key      []byte
	commands [][]byte
	bytes    int
	request  *request
	// long says that its reply had no room beside the others'.
	long bool
	// Its commands are answered by err, or else by replies in turn. With neither, none has run.
	replies keycmd.Reply
	err     error
}

func (c *plainSession) holdDecision(key, command []byte) error {
	keys := [][]byte{key}
	// A SET or an EXPIRE has had only its grant to write checked.
	if err := cmp.Or(checkKeys(keys), authorizeUse(c.user.Load(), keys, true, true)); err != nil {
		return err
	}
	h := &c.held
	if len(h.reads)+len(h.writes) > 0 || len(h.keys) >= maxHeldKeys || h.bytes+len(command) > maxDecidedTogetherBytes || !h.decisions.takes(key, command) {
		c.runHeld()
	}
	c.hold(keys)
	h.decisions.add(key, command)
	h.bytes += len(command)
	return nil
}

// find returns the call that has a key, or nil.
func (d *heldDecisions) find(key []byte) *sharedCall {
	if len(d.calls) == 1 && bytes.Equal(d.calls[0].key, key) {
		return &d.calls[0]
	}
	if i, found := d.byKey[string(key)]; found {
		return &d.calls[i]
	}
	return nil
}

// decides reports whether the run has a decision on a key.
func (h *held) decides(key []byte) bool { return h.decisions.find(key) != nil }

func (d *heldDecisions) takes(key, command []byte) bool {
	call := d.find(key)
	switch {
	case len(d.list) == 0:
		return true
	case call == nil:
	case len(call.commands) >= maxHeld || call.bytes+len(command) > smallBytes:
		return false
	case len(d.calls) == 1 || keycmd.Extends(command):
		return true
	}
	return !d.mixed && keycmd.Alike(d.model, command)
}

func (d *heldDecisions) add(key, command []byte) {
	call := d.find(key)
	switch {
	case d.model == nil:
		d.model = command
	case call != nil && len(d.calls) == 1 && !d.mixed:
		d.mixed = !keycmd.Extends(command) && !keycmd.Alike(d.model, command)
	}
	if call == nil {
		call = d.addCall(key)
	}
	call.commands, call.bytes = append(call.commands, command), call.bytes+len(command)
	d.list, d.said = append(d.list, heldDecision{command, d.byKey[string(key)], d.said}), nil
}

// addCall spares a run of one key the map, in which its place reads as zero.
func (d *heldDecisions) addCall(key []byte) *sharedCall {
	if len(d.calls) == 1 {
		d.byKey = map[string]int{string(d.calls[0].key): 0}
	}
	if len(d.calls) > 0 {
		d.byKey[string(key)] = len(d.calls)
	}
	d.calls = append(d.calls, sharedCall{key: key})
	return &d.calls[len(d.calls)-1]
}

// say gives a reply that needs no node, behind those of any decisions that are held.
func (c *plainSession) say(reply string) {
	if d := &c.held.decisions; len(d.list) > 0 {
		d.said = append(d.said, reply...)
	} else {
		c.runHeld()
		c.out = append(c.out, reply...)
	}
}

func (c *plainSession) runDecisions() {
	d := &c.held.decisions
	if len(d.list) > 1 {
		c.decideSideBySide(d.calls)
	}
	for _, decision := range d.list {
		c.out = append(c.out, decision.after...)
		call := &d.calls[decision.call]
		err := call.err
		if len(call.replies) > 0 {
			var reply keycmd.Reply
			reply, call.replies = call.replies.Cut()
			c.answer(reply)
		} else if err == nil {
			err = c.decide(call.key, decision.command, nil, c.answer)
		}
		if err != nil {
			c.failDecision(decision.command, c.plainWriteFailure(err))
		}
		if len(c.out) > smallBytes {
			c.makeRoom()
		}
	}
	c.out = append(c.out, d.said...)
	for i := range d.calls {
		if call := &d.calls[i]; call.request != nil && call.err == nil {
			call.request.free()
		}
	}
}

// decideSideBySide leaves out the calls that are over some limit, whose commands may do better by themselves.
func (c *plainSession) decideSideBySide(calls []sharedCall) {
	step := make([]*request, len(calls))
	for i := range calls {
		step[i] = calls[i].prepare(maxDecidedTogetherBytes / len(calls))
	}
	err := c.step(step...)
	made := err != nil && slices.ContainsFunc(step, func(r *request) bool { return r.Ready() && r.mayStand() })
	for i := range calls {
		switch call, r := &calls[i], step[i]; {
		case !r.Ready():
			call.err = err
		case r.Err == nil && len(call.commands) == 1:
			call.replies = r.Results[0].Value
		case r.Err == nil:
			if replies, ran := keycmd.Reply(r.Results[0].Value).Elements(); ran {
				call.replies = replies
			}
		case call.long && errors.Is(r.Err, gateway.ErrBusy):
		case len(call.commands) > 1 && (errors.Is(r.Err, gateway.ErrOOM) || errors.Is(r.Err, gateway.ErrLongReply)):
		case made && !r.mayStand() && !errors.Is(r.Err, gateway.ErrLost):
			call.err = r.Err // its client must not be moved to send the others again
		default:
			call.err = c.stepFailure(step[i:i+1], r.Err)
		}
	}
}

// prepare returns the call's request, whose reply may have so many bytes.
func (call *sharedCall) prepare(room int) *request {
	r := plain(gateway.Decide, call.key)
	if r.Value = call.commands[0]; len(call.commands) > 1 {
		r.buf, _ = keycmd.EncodeTransaction(r.buf, call.commands) // they are far from its limit
		r.Value = r.buf
	}
	r.MaxValue, r.MakeRoom = room, func(int) gateway.Room {
		call.long = true
		return gateway.ClientGone
	}
	call.request = r
	return r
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
