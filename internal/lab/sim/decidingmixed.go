package sim

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

const (
	maxMixedKeys = 2
	// mixedCalls is few enough that nearly every search ends.
	mixedCalls = 40
)

// mixedKey gets decisions and blind writes, and some of the rest.
type mixedKey struct {
	index int
	name  []byte
	// The shares of its calls, in percent.
	blind, messages, atomic, fills, retimes, watches, ttls, several int
	// A key that gets neither blind writes, messages nor fills may get one of these; see decidinglate.go.
	deletes, delayed int
	delaying         bool

	oracle.KeyHistory
	notes []mixedCall
	// lastValue is the latest that was sent, which conditions ask for.
	lastValue string
	nextAt    stamp.Time
	// sound, if set, is the key as it was when a loss put it at risk.
	sound *mixedKey
}

// mixedCall is what the run knows of a call, besides what the oracle does.
type mixedCall struct {
	words  []string
	region int
	// stamp is set in a message's write, and sent has a bit for each such write whose sending it follows.
	stamp stamp.Time
	sent  uint64
	// acked has one for each blind write that had been acknowledged when it began, in any region.
	acked uint64
	// counted is set in a plain delete that has said that it found a value.
	counted bool
	// loggedBy is set in a delete that has been acknowledged.
	loggedBy stamp.Time
}

func (w *world) newMixedKey(index int, name []byte) *mixedKey {
	some := func(share int) int { return pick(w.dice, 0, share) }
	k := &mixedKey{
		index: index, name: name, blind: pick(w.dice, 0, 10, 30), atomic: some(50), fills: some(20), retimes: some(15),
		messages: some(25), watches: some(15), ttls: some(60), several: some(50), lastValue: "0",
	}
	if w.percent(25) {
		k.blind, k.messages, k.fills, k.atomic = 0, 0, 0, 0
		*pick(w.dice, &k.deletes, &k.delayed) = 25
	}
	return k
}

// useMixed reports whether it has made a call. They are spread over the run, in bursts.
func (c *caller) useMixed(k *mixedKey) bool {
	w := c.w
	if len(k.Calls) >= mixedCalls || w.now < k.nextAt {
		return false
	}
	if w.percent(25) {
		k.nextAt = w.now + w.between(0, w.length/5)
	}
	switch {
	case w.percent(k.blind):
		c.writeBlind(k)
	case w.percent(k.messages):
		c.sendMixed(k)
	case w.percent(k.deletes):
		c.deleteMixed(k)
	case w.percent(k.delayed):
		c.delayMixed(k)
	case w.percent(k.fills):
		c.fillMixed(k)
	case w.percent(k.retimes):
		c.retimeMixed(k)
	case w.percent(k.watches):
		read := &errand{what: "watch", op: gateway.Op{Keys: [][]byte{k.name}, Plain: true, Outlines: true}, judge: func(*gateway.Op) {}}
		c.run(read, func(op *gateway.Op) { c.decideMixed(k, op) })
	default:
		c.decideMixed(k, nil)
	}
	return true
}

func (k *mixedKey) newValue() string {
	k.lastValue = strconv.Itoa(1000 * (len(k.Calls) + 1))
	return k.lastValue
}

func (w *world) someDeadline() stamp.Time {
	return (w.now + w.offset + w.spread(2*ms, w.length/2)) / ms * ms
}

func millis(t stamp.Time) string { return strconv.FormatInt(int64(t/ms), 10) }

// begin tells the oracle of a call. Decisions follow those that were answered, and plain calls all that their region has.
func (k *mixedKey) begin(c *caller, way oracle.Way, plain bool, words ...string) *oracle.Call {
	call := &oracle.Call{Way: way, Command: keycmd.Command(words...), After: c.calls[k.index], Since: c.token.Now, Until: stamp.Never}
	note := mixedCall{words: words, region: c.at.region, sent: c.sent[k.index]}
	for i, earlier := range k.Calls {
		decided := earlier.Way == oracle.Decided
		if earlier.Certain && earlier.Way == oracle.Blind {
			note.acked |= 1 << i
		}
		if earlier.Certain && (decided && way == oracle.Decided || plain && (len(c.w.nodes) == 1 || !decided && k.notes[i].region == c.at.region)) {
			call.After |= 1 << i
		}
	}
	if way == oracle.Filled || way == oracle.Retimed {
		call.After = 0
	}
	k.Calls, k.notes = append(k.Calls, call), append(k.notes, note)
	if c.w.tuning.Has(nodeview.OverlookCuts) { // a plain read may then miss what its region has acknowledged
		k.notes[len(k.notes)-1].region = elsewhere
	}
	return call
}

// finish runs the errand of the key's latest call, and adds that to the caller's past.
func (c *caller) finish(k *mixedKey, e *errand) {
	number := len(k.Calls) - 1
	e.what = fmt.Sprint("call ", number, k.notes[number].words)
	c.run(e, func(*gateway.Op) {
		c.calls[k.index] |= 1 << number
		c.readAfter(k, number)
	})
}

func (w *world) someCommand(k *mixedKey) []string {
	last := k.lastValue
	set := func(options ...string) []string {
		words := append([]string{"SET", k.newValue()}, options...)
		if w.percent(k.ttls) {
			words = append(words, "PXAT", millis(w.someDeadline()))
		}
		return words
	}
	switch n := w.IntN(10); {
	case n < 2:
		return set("NX")
	case n < 4:
		return set(pick(w.dice, []string{"XX"}, []string{"GET"}, []string{"IFEQ", last})...)
	case n < 5:
		return pick(w.dice, []string{"GETDEL"}, []string{"DELIFEQ", last})
	case n < 6 && k.ttls != 0:
		return []string{"PEXPIREAT", millis(w.someDeadline())}
	case n < 8:
		return []string{"INCR"}
	}
	return []string{"GET"}
}

// decideMixed makes a decision, on the condition that the key is as a read found it, unless that is nil.
func (c *caller) decideMixed(k *mixedKey, read *gateway.Op) {
	w := c.w
	words := w.someCommand(k)
	e := &errand{op: c.decision(k.name, keycmd.Command(words...))}
	if w.percent(k.several) {
		e.op = c.onBoth(twinOf(k.name), []string{"INCR"}, k.name, words)
	}
	call := k.begin(c, oracle.Decided, e.op.Plain, words...)
	if read != nil {
		e.op.Watch, call.Watched = read.Watched(0), &keycmd.State{Found: read.Results[0].Found, Value: read.Results[0].Value}
		if !bytes.Equal(e.op.Keys[0], k.name) {
			e.op.Watch.Key, e.op.Keys = k.name, append(e.op.Keys[:1], k.name)
		}
	}
	e.judge = func(op *gateway.Op) {
		w.count("decisions checked")
		if read != nil && op.Results[0].Found {
			w.count("watches that held")
		}
		w.noteReply(e, call, w.lastReply(op))
	}
	if e.op.Plain {
		e.refused = func(op *gateway.Op) {
			if !op.MayHaveWritten() || errors.Is(op.Err, gateway.ErrOOM) {
				call.Command = keycmd.Command("GET")
			}
		}
	}
	c.finish(k, e)
}

func (w *world) noteReply(e *errand, call *oracle.Call, reply []byte) {
	switch {
	case !call.Certain:
		call.Certain, call.Reply, call.Until = true, reply, w.moment().Clock+w.tuning.Heartbeat
	case keycmd.Writes(call.Command) && !bytes.Equal(call.Reply, reply) && !w.mayLoseUnnoticed(e.op.Keys[0]):
		w.failf("decided twice: %s got %q and then %q", e.what, call.Reply, reply)
	}
}

func (c *caller) writeBlind(k *mixedKey) {
	e := new(errand)
	c.identify(&e.op)
	c.beginBlind(k, e)
	c.finish(k, e)
}

// beginBlind makes a set, a delete or an atomic write of an errand that has its ID.
func (c *caller) beginBlind(k *mixedKey, e *errand) {
	w, number := c.w, len(k.Calls)
	e.op.Kind, e.op.Keys = gateway.Del, [][]byte{k.name}
	words := []string{"DEL"}
	if k.deletes == 0 && w.percent(60) {
		words = []string{"SET", k.newValue()}
		e.op.Kind, e.op.Value = gateway.Set, []byte(k.lastValue)
		if deadline := w.someDeadline(); !e.op.Plain && w.percent(k.ttls) && deadline > e.op.ID.Time && !w.gentle() {
			words, e.op.TTL = append(words, "PXAT", millis(deadline)), deadline-e.op.ID.Time
		}
	}
	if w.percent(k.atomic) {
		e.op.Changes = []gateway.Change{
			{Key: k.name, Value: e.op.Value, TTL: e.op.TTL, Delete: e.op.Kind == gateway.Del},
			{Key: fmt.Appendf(nil, "beside:%d", w.IntN(8)), Delete: true},
		}
		e.op.Kind, e.op.Value, e.op.TTL = gateway.Atomic, nil, 0
	}
	call := k.begin(c, oracle.Blind, e.op.Plain, words...)
	e.judge = func(op *gateway.Op) {
		if call.Certain = true; op.Kind == gateway.Del && op.Plain {
			k.notes[number].counted = op.Results[0].Found
		}
	}
}

func (c *caller) fillMixed(k *mixedKey) {
	w := c.w
	read := &errand{what: "load", op: gateway.Op{Keys: [][]byte{k.name}, Load: new(wire.LoadOptions)}, judge: func(*gateway.Op) {}}
	c.run(read, func(op *gateway.Op) {
		if op.Results[0].Ticket.Miss == nil {
			c.rest()
			return
		}
		w.after(w.spread(100, 60*ms), func() {
			k.begin(c, oracle.Filled, false, "SET", k.newValue(), "NX")
			fill := gateway.Op{Kind: gateway.Fill, Keys: [][]byte{k.name}, Value: []byte(k.lastValue), Ticket: op.Results[0].Ticket}
			c.finish(k, &errand{op: fill, judge: func(*gateway.Op) { w.count("fills of decided keys") }})
		})
	})
}

// retimeMixed makes a plain GETEX. Only its answer tells whether that has become a decision.
func (c *caller) retimeMixed(k *mixedKey) {
	w := c.w
	e := &errand{op: gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{k.name}, Deadline: w.someDeadline()}}
	call := k.begin(c, oracle.Decided, true, "GETEX", "PXAT", millis(e.op.Deadline))
	asDecision := *call
	call.Way, call.After = oracle.Retimed, 0
	e.judge = func(op *gateway.Op) {
		found := &op.Results[0]
		if found.Type == table.String {
			call.Watched = &keycmd.State{Found: found.Found, Value: found.Value}
			return
		}
		w.count("changes of TTL that became decisions")
		reply := keycmd.Reply(nil).Null()
		if found.Found {
			reply = keycmd.Reply(nil).Bulk(found.Value)
		}
		*call = asDecision
		w.noteReply(e, call, reply)
	}
	c.finish(k, e)
}

func (w *world) judgeMixed(k *mixedKey) {
	k.Evicting = w.evict
	w.orderMessages(k)
	w.orderDeletes(k)
	for i, c := range k.Calls {
		if c.Way == oracle.Decided && !w.tuning.Has(nodeview.OverlookCuts) && w.doomed|uint(w.lostRegion) == 0 {
			c.After |= k.notes[i].acked
		} else if c.Way == oracle.Decided && !w.homesMoved() && !w.tuning.Has(nodeview.OverlookCuts) && !w.freed[string(k.name)] {
			c.After |= k.notes[i].acked
		}
		c.Counted = k.notes[i].counted && !w.freed[string(k.name)] && !w.homesMoved() && w.doomed == 0 && !w.squeezed
	}
	switch err := k.Linearize(); {
	case errors.Is(err, oracle.ErrTooHard):
		w.count("histories too hard to linearize")
	case err != nil:
		for i, c := range k.Calls {
			w.logf("call %d %v: way %d, certain %t, reply %q, after %b, outdates %b", i, k.notes[i].words, c.Way, c.Certain, c.Reply, c.After, c.Outdates)
		}
		w.failf("%v: %s", err, k.name)
	default:
		w.count("histories linearized")
	}
}
