package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// With Options.Collections, a few entries make a collection large, and ledgers are kept in collections. Each tag is an
// entry with its place, and another entry has the length. Those lie in different pages, so a read that mixes two
// states, or misses a page's change, does not add up. One that does is judged as any read of the ledger.
//
// Some appends build the collection anew, which leaves orphans. A twinned one is renamed to and fro.

// pagedForm is how a ledger is kept in one type. Its Lua has the key as k, the tag as ARGV[1], and the new length as n.
type pagedForm struct {
	add, rebuild string
	read         []string
}

// Entries that begin with x come and go, so that pages are merged and freed.
var pagedForms = []*pagedForm{
	{
		`n = redis.call('HINCRBY', k, 'length', 4) redis.call('HSET', k, ARGV[1], n, 'x' .. n, 0) redis.call('HDEL', k, 'x' .. n - 12)`,
		`local all = redis.call('HGETALL', k) redis.call('DEL', k) redis.call('HSET', k, unpack(all))`,
		[]string{"HGETALL"},
	},
	{
		`n = tonumber(redis.call('ZINCRBY', k, 4, 'length')) redis.call('ZADD', k, n, ARGV[1], n % 28, 'x' .. n) redis.call('ZREM', k, 'x' .. n - 12)`,
		`local all = redis.call('ZRANGE', k, 0, -1, 'WITHSCORES') redis.call('DEL', k)
		for i = 1, #all, 2 do all[i], all[i + 1] = all[i + 1], all[i] end redis.call('ZADD', k, unpack(all))`,
		[]string{"ZRANGE", "0", "-1", "WITHSCORES"},
	},
	{
		`n = 4 + (redis.call('LINDEX', k, 1) or 0) redis.call('LPOP', k, 2) redis.call('LPUSH', k, n, 'length') redis.call('RPUSH', k, ARGV[1], n)`,
		`local all = redis.call('LRANGE', k, 0, -1) redis.call('DEL', k) redis.call('RPUSH', k, unpack(all))`,
		[]string{"LRANGE", "0", "-1"},
	},
}

const maxPagedLedgerBytes = 240

func (w *world) planPagedLedgers() {
	for i := range w.ledgerKeys {
		if w.opts.Collections && (i == 0 || w.percent(70)) {
			w.forms[i] = pick(w.dice, pagedForms...)
		}
	}
}

func (w *world) hasRoom(ledger int) bool {
	return w.ledgers.Told(ledger) < maxLedgerBytes && (w.forms[ledger] == nil || w.ledgers.Told(ledger) < maxPagedLedgerBytes)
}

// appendingToPages is appending for such a ledger.
func (c *caller) appendingToPages(form *pagedForm, keys [][]byte, tag string) gateway.Op {
	script := `local k, other, n = KEYS[1], KEYS[2], 0 if other and redis.call('EXISTS', other) == 1 then k, other = other, k end ` + form.add
	if c.w.percent(8) {
		script += " " + form.rebuild
	}
	if len(keys) > 1 && c.w.percent(30) {
		script += ` redis.call('RENAME', k, other)`
	}
	op := c.decision(keys[0], must(keycmd.On(nil, keys, must(keycmd.EncodeScript(nil, []byte(script+" return n"), [][]byte{[]byte(tag)}, false)))))
	op.Keys = keys
	return op
}

// pagedRead returns a decision, or else a Get, that reads all the keys of such a ledger.
func pagedRead(form *pagedForm, keys [][]byte, decided bool) gateway.Op {
	op := gateway.Op{Keys: keys, Excerpts: true}
	var commands [][]byte
	for _, key := range keys {
		commands = append(commands, must(keycmd.On(nil, [][]byte{key}, keycmd.Command(form.read...))))
		op.Value = keycmd.AppendTrial(op.Value, key, keycmd.Command(form.read...))
	}
	if decided {
		return gateway.Op{Kind: gateway.Decide, Keys: keys, Value: must(keycmd.EncodeTransaction(nil, commands))}
	}
	return op
}

// pagedValue returns the ledger that such a call has found.
func (w *world) pagedValue(form *pagedForm, op *gateway.Op) (value []byte, whole bool) {
	var replies []resp.Value
	if op.Kind == gateway.Decide {
		reply := keycmd.Reply(op.Results[0].Value).Value()
		if replies = reply.Elems; reply.Kind == resp.Error {
			replies = []resp.Value{reply}
		}
	} else {
		for _, found := range op.Results {
			state := keycmd.State{Found: found.Found, Type: decider.TypeOf(found.Type), Value: found.Value}
			if state.Paged() {
				w.count("reads of pages checked")
			}
			reply, _, _ := new(keycmd.Runner).Run(nil, keycmd.Call{Command: keycmd.Command(form.read...)}, state)
			replies = append(replies, reply.Value())
		}
	}
	for _, reply := range replies {
		ledger, err := ledgerIn(reply)
		if err != nil && w.mayFork(op.Keys[0]) {
			w.count("collections of two histories")
			return nil, false
		}
		if err == nil && len(ledger) > 0 && len(value) > 0 && w.doomed == 0 && w.lostRegion == 0 {
			err = errors.New("it has both its names")
		}
		if err != nil {
			w.failf("part of a change: %s: %v", op.Keys, err)
		}
		if len(ledger) > len(value) {
			value = ledger
		}
	}
	return value, true
}

// mayFork reports whether a key's home may have gone on from a backup, while another region has what came after that.
// The pages of the two histories then meet. That is a known issue.
func (w *world) mayFork(key []byte) bool {
	return w.rollsBack && len(w.regions) > 1 && w.mayLoseUnnoticed(key)
}

// ledgerIn takes the names and values of a collection.
func ledgerIn(reply resp.Value) ([]byte, error) {
	if reply.Kind == resp.Error {
		return nil, errors.New(string(reply.Text))
	}
	tags, length := map[int][]byte{}, 0
	for pair := range slices.Chunk(reply.Elems, 2) {
		switch n, _ := strconv.Atoi(string(pair[len(pair)-1].Text)); {
		case string(pair[0].Text) == "length":
			length = n
		case bytes.HasPrefix(pair[0].Text, []byte("x")):
		case tags[n] != nil:
			return nil, fmt.Errorf("two tags end at %d", n)
		default:
			tags[n] = pair[0].Text
		}
	}
	var value []byte
	for end := oracle.TagBytes; tags[end] != nil; end += oracle.TagBytes {
		value = append(value, tags[end]...)
	}
	if len(value) != length || len(tags)*oracle.TagBytes != length {
		return nil, fmt.Errorf("its length is %d, and it has %d tags, of which %d are in a row", length, len(tags), len(value)/oracle.TagBytes)
	}
	return value, nil
}

// lastErrand is finalErrand for a call that must succeed. Where Grace is shorter than a trip to the home and a queue, its ID may lapse.
func (w *world) lastErrand(m *machine, e *errand) *gateway.Op {
	op := w.finalErrand(m, e, 2*convergeWithin)
	if errors.Is(op.Err, gateway.ErrBadID) && w.tuning.Grace < second {
		op = w.finalErrand(w.regions[w.homeOf(e.op.Keys[0])][0], e, 2*convergeWithin)
	}
	if op.Err != nil {
		w.failf("stuck: %s of %s at %v: %v", e.what, e.op.Keys, m, op.Err)
	}
	return op
}

// lastOfPages returns such a ledger's last value, which every node must come to show.
func (w *world) lastOfPages(ledger int) []byte {
	form, keys := w.forms[ledger], w.keysOfLedger(ledger)
	read := func(m *machine, decided bool) ([]byte, bool) {
		e := &errand{what: "last read of pages", op: pagedRead(form, keys, decided)}
		e.op.Plain = decided
		return w.pagedValue(form, w.lastErrand(m, e))
	}
	value, whole := read(pick(w.dice, w.machines...), true)
	for deadline, i := w.now+convergeWithin, 0; whole && i < len(w.machines); {
		if got, _ := read(w.machines[i], false); bytes.Equal(got, value) {
			i++
		} else if w.now > deadline {
			w.failf("diverged: %s is %q at its home, but %v gives %q", keys, value, w.machines[i], got)
		}
	}
	return value
}

// judgeLeaks ends those ledgers in the ways that a value can, and requires that all pages go. If it first
// waits for the orphans to go, the ledgers must have kept their own.
func (w *world) judgeLeaks() {
	if !w.opts.Collections {
		return
	}
	await := func(what string, left func(node.ReplicaStatus) bool) {
		holds := func(m *machine) bool { return slices.ContainsFunc(m.node.Status().Replicas, left) }
		for deadline := w.now + recoverWithin; slices.ContainsFunc(w.machines, holds); w.runFor(50 * ms) {
			if w.now > deadline {
				w.failf("leak: %s are left", what)
			}
		}
	}
	await("orphans", func(s node.ReplicaStatus) bool { return s.Orphans > 0 })
	for ledger, form := range w.forms {
		if form == nil {
			continue
		}
		w.lastOfPages(ledger)
		for _, key := range w.keysOfLedger(ledger) {
			end := pick(w.dice, gateway.Op{Kind: gateway.Set, Value: []byte("v")}, gateway.Op{Kind: gateway.Del},
				gateway.Op{Kind: gateway.Decide, Value: keycmd.Command("PEXPIRE", "5")})
			end.Keys, end.Plain = [][]byte{key}, true
			w.lastErrand(pick(w.dice, w.machines...), &errand{what: "end", op: end})
		}
	}
	await("pages", func(s node.ReplicaStatus) bool { return s.Pages > 0 })
}
