package server

import (
	"bytes"
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// A run of pipelined decisions is one step of its session, so they share their trips and their poll.
//
// Those of one key are a transaction, which is among the outcomes that deciding in turn could have had. Those of
// different keys are made side by side, and may become visible in any order. So a run of several keys has only
// commands that are keycmd.Alike: the release of a lock, or a push to a queue, follows the other work before it.

// heldDecisions is such a run.
type heldDecisions struct {
	list []heldDecision
	// calls has one for each key, or command of several. ByTag has the place of the last with each hash tag.
	calls []sharedCall
	byTag map[string]int
	// model is the command that the others are like, unless they are mixed.
	model []byte
	mixed bool
}

type heldDecision struct {
	command []byte
	call    int
	// after has the replies that come just before its own.
	after []byte
}

// sharedCall decides the commands of one key, or one command of several.
type sharedCall struct {
	keys [][]byte
	// earlier is the place of the call before it with that tag, or -1. One that reaches other keys has the tag to itself.
	earlier  int
	reaches  bool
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
	// A SET or an EXPIRE has had only its grant to write checked.
	keys, err := c.keysToDecide(key, command)
	if err != nil {
		return err
	}
	h := &c.held
	if len(h.reads)+len(h.writes) > 0 || len(h.keys) >= maxHeldKeys || h.bytes+len(command) > maxDecidedTogetherBytes || !h.decisions.takes(keys, command) {
		c.runHeld()
	}
	c.hold(keys)
	h.decisions.add(keys, command, h.said)
	h.said = nil
	h.bytes += len(command)
	return nil
}

// find returns the place of the call that has just one key, or -1.
func (d *heldDecisions) find(keys [][]byte) int {
	for i := d.lastOfTag(keys[0]); i >= 0 && len(keys) == 1; i = d.calls[i].earlier {
		if call := &d.calls[i]; len(call.keys) == 1 && bytes.Equal(call.keys[0], keys[0]) {
			return i
		}
	}
	return -1
}

// lastOfTag returns the place of the last call with a key's hash tag, or -1. A run of one call needs no map.
func (d *heldDecisions) lastOfTag(key []byte) int {
	tag := keyspace.Tag(key)
	if len(d.calls) == 1 && bytes.Equal(keyspace.Tag(d.calls[0].keys[0]), tag) {
		return 0
	}
	if i, found := d.byTag[string(tag)]; found {
		return i
	}
	return -1
}

// decides reports whether the run has a decision on a key alone.
func (h *held) decides(key []byte) bool { return h.decisions.find([][]byte{key}) >= 0 }

// reaches reports whether a decision may use other keys than its first.
func reaches(keys [][]byte, command []byte) bool { return len(keys) > 1 || keycmd.HasScript(command) }

func (d *heldDecisions) takes(keys [][]byte, command []byte) bool {
	own := d.find(keys)
	if last := d.lastOfTag(keys[0]); last >= 0 && (last != own || d.calls[last].earlier >= 0) && (d.calls[last].reaches || reaches(keys, command)) {
		return false // it may share a key with another call
	}
	switch {
	case len(d.list) == 0:
		return true
	case own < 0:
	case len(d.calls[own].commands) >= maxHeld || d.calls[own].bytes+len(command) > smallBytes:
		return false
	case len(d.calls) == 1 || keycmd.Extends(command):
		return true
	}
	return !d.mixed && keycmd.Alike(d.model, command)
}

func (d *heldDecisions) add(keys [][]byte, command, after []byte) {
	own := d.find(keys)
	switch {
	case d.model == nil:
		d.model = command
	case own >= 0 && len(d.calls) == 1 && !d.mixed:
		d.mixed = !keycmd.Extends(command) && !keycmd.Alike(d.model, command)
	}
	if own < 0 {
		own = d.addCall(keys)
	}
	call := &d.calls[own]
	call.commands, call.bytes, call.reaches = append(call.commands, command), call.bytes+len(command), call.reaches || reaches(keys, command)
	d.list = append(d.list, heldDecision{command, own, after})
}

func (d *heldDecisions) addCall(keys [][]byte) (place int) {
	place, d.calls = len(d.calls), append(d.calls, sharedCall{keys: keys, earlier: d.lastOfTag(keys[0])})
	if place == 1 {
		d.byTag = map[string]int{string(keyspace.Tag(d.calls[0].keys[0])): 0}
	}
	if place > 0 {
		d.byTag[string(keyspace.Tag(keys[0]))] = place
	}
	return place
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
			err = c.decide(call.keys, decision.command, nil, c.answer)
		}
		if err != nil {
			c.failDecision(decision.command, c.plainWriteFailure(err))
		}
		if len(c.out) > smallBytes {
			c.makeRoom()
		}
	}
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
		step[i].AnyKey = c.mayUseAnyKey()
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
	r := plain(gateway.Decide, call.keys...)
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
func (c *plainSession) decide(keys [][]byte, command []byte, watch *wire.Watch, then func(keycmd.Reply)) error {
	r := plain(gateway.Decide, keys...)
	r.Value, r.Watch, r.AnyKey = command, watch, c.mayUseAnyKey()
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
