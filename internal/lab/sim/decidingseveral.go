package sim

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// Decisions on several keys use the same keys as the others. Each of those has a twin, with its hash tag and its home.
//
// Some ledgers are kept in both, by one decision. A read of either is then judged as a read of the ledger, so no
// session may find one behind the other. And some decisions on a mixed key reach it through its twin.

func twinOf(key []byte) []byte { return slices.Concat(key, []byte("{"), key, []byte("}")) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// onBoth returns a decision of one key's command and then another's, whose reply lastReply finds.
// The second key is declared, or else only a script names it.
func (c *caller) onBoth(first []byte, firstWords []string, second []byte, words []string) gateway.Op {
	var later []byte
	declared := c.w.percent(70)
	if declared {
		later = must(keycmd.On(nil, [][]byte{second}, keycmd.Command(words...)))
	} else {
		args := [][]byte{[]byte(words[0]), second}
		for _, word := range words[1:] {
			args = append(args, []byte(word))
		}
		later = must(keycmd.EncodeScript(nil, []byte("return redis.pcall(unpack(ARGV))"), args, false))
	}
	op := c.decision(first, must(keycmd.EncodeTransaction(nil, [][]byte{keycmd.Command(firstWords...), later})))
	if op.AnyKey = !declared; declared {
		op.Keys = append(op.Keys, second)
	}
	return op
}

// lastReply returns the reply to a decision, or to the second command of one from onBoth.
func (w *world) lastReply(op *gateway.Op) keycmd.Reply {
	reply := keycmd.Reply(op.Results[0].Value)
	both, several := reply.Elements()
	if !several {
		return reply
	}
	w.count("decisions on several keys checked")
	_, reply = both.Cut()
	return reply
}

// keysOfLedger returns those that keep it, in some order.
func (w *world) keysOfLedger(ledger int) [][]byte {
	key := w.ledgerKeys[ledger]
	if !w.twinned[ledger] {
		return [][]byte{key}
	}
	return pick(w.dice, [][]byte{key, twinOf(key)}, [][]byte{twinOf(key), key})
}

// appending returns a decision that adds a tag to all the keys of a ledger.
func (c *caller) appending(ledger int, tag string) gateway.Op {
	keys, words := c.w.keysOfLedger(ledger), []string{"APPEND", tag}
	if form := c.w.forms[ledger]; form != nil {
		return c.appendingToPages(form, keys, tag)
	}
	if len(keys) > 1 {
		return c.onBoth(keys[0], words, keys[1], words)
	}
	return c.decision(keys[0], keycmd.Command(words...))
}

// judgeTwins takes a snapshot of a ledger's keys.
func (w *world) judgeTwins(op *gateway.Op) {
	if len(op.Results) < 2 || w.doomed != 0 || w.lostRegion != 0 {
		return
	}
	if w.count("snapshots of keys that change together"); !bytes.Equal(op.Results[0].Value, op.Results[1].Value) {
		w.failf("part of a decision: %s are %q and %q", op.Keys, op.Results[0].Value, op.Results[1].Value)
	}
}
