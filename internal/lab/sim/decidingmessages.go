package sim

import (
	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// sendMixed has a caller send a message and go on, while workers anywhere make its write of a mixed key.
func (c *caller) sendMixed(k *mixedKey) {
	w := c.w
	c.run(&errand{what: "stamp", op: gateway.Op{Kind: gateway.Stamp}, judge: func(*gateway.Op) {}}, func(sent *gateway.Op) {
		defer c.rest()
		if len(k.Calls) >= mixedCalls {
			return
		}
		w.highest = max(w.highest, sent.Stamp.Time)
		e := &errand{what: "message", op: gateway.Op{Token: sent.Token}}
		e.op.SetStep(sent.Stamp, 0)
		c.sent[k.index] |= 1 << len(k.Calls)
		c.beginBlind(k, e)
		k.notes[len(k.notes)-1].stamp, k.notes[len(k.notes)-1].region = sent.Stamp.Time, elsewhere
		for range 1 + w.IntN(2) {
			m := pick(w.dice, w.machines...)
			if w.gentle() {
				m = pick(w.dice, w.regions[c.at.region]...)
			}
			w.sendErrand(e, m, w.spread(100, 200*ms), func(op *gateway.Op) {
				if op.Err == nil {
					w.count("messages that write decided keys")
				}
			})
		}
	})
}

// orderMessages tells the oracle which calls outdate each message.
//
// A home mends a result that a message has crossed only if no other write has come between them.
// On other keys a message may therefore take effect after a later decision.
func (w *world) orderMessages(k *mixedKey) {
	mends := w.mends(k)
	for i, message := range k.notes {
		if message.stamp == 0 {
			continue
		}
		for j, call := range k.Calls {
			switch note := &k.notes[j]; {
			case j == i, call.Way == oracle.Filled, call.Way == oracle.Retimed:
			case note.sent&(1<<i) != 0 && mends:
				call.Outdates |= 1 << i
			case call.Until > message.stamp:
				call.MayOutdate |= 1 << i
			}
		}
	}
}

func (w *world) mends(k *mixedKey) bool {
	return k.blind == 0 && k.fills == 0 && !w.retires && w.doomed == 0
}

// readAfter has a caller that has changed a key's value read it, and then rest. It must not find a message that it sent before.
func (c *caller) readAfter(k *mixedKey, number int) {
	w, note := c.w, k.notes[number]
	reply := keycmd.Reply(k.Calls[number].Reply)
	if note.sent == 0 || !w.mends(k) || len(reply) == 0 || note.words[0] != "INCR" && string(reply.Value().Text) != "OK" {
		c.rest()
		return
	}
	read := &errand{what: "holder's read", op: gateway.Op{Keys: [][]byte{k.name}, Token: c.token}, judge: func(op *gateway.Op) {
		w.count("reads after a message and a decision")
		for i, message := range k.notes[:number] {
			if found := op.Results[0]; note.sent&(1<<i) != 0 && message.words[0] == "SET" && message.words[1] == string(found.Value) && w.mends(k) {
				w.failf("stale: %s has the message of call %d, after call %d", k.name, i, number)
			}
		}
	}}
	for range 4 {
		m := pick(w.dice, w.machines...)
		if w.gentle() {
			m = c.at
		}
		w.sendErrand(read, m, w.spread(100, 200*ms), func(*gateway.Op) {})
	}
	c.rest()
}

func (w *world) homesMoved() bool {
	return w.result.Counts["homes moved"]+w.result.Counts["homes taken away"]+w.result.Counts["homes given to keys in use"] > 0 || w.retires
}
