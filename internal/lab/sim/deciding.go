package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// In a run with Options.Decisions, most calls are those of callers, who have keys of their own. Ledgers
// get many appends and reads, which are judged as they are answered. Mixed keys get few calls, of every
// kind that meets a decision, and are judged at the end; see decidingmixed.go.

// deciding is that part of a run.
type deciding struct {
	callers    []*caller
	ledgerKeys [][]byte
	// twinned says which are kept in two keys; see decidingseveral.go.
	twinned [oracle.MaxLedgers]bool
	// forms has that of each which is kept in a collection; see decidingpages.go.
	forms    [oracle.MaxLedgers]*pagedForm
	ledgers  oracle.Ledgers
	mixed    []*mixedKey
	locks    []*lock
	regional *regional
	// answered has appends with IDs that were answered, to be sent once more at the end.
	answered []*errand
	// eager says that the operator resumes decisions as soon as they halt, and does not wait for the end.
	eager bool
	// homes has, for each key, a bit for each region to which an operator has moved its home.
	homes map[string]uint8
	// freed has the keys that have been free.
	freed map[string]bool
	// dropped has a bit for each shard that has given up its values after an accepted loss.
	dropped uint
}

// caller makes one call after another.
type caller struct {
	w  *world
	at *machine
	// locks says that most of its work is turns under locks.
	locks bool
	callerSession
}

// callerSession is a token, and the truth about what it stands for.
type callerSession struct {
	token   token.Token
	lengths oracle.Lengths
	// calls has, for each mixed key, a bit for each call in its past.
	// Sent has one for each message's write whose sending is.
	calls, sent [maxMixedKeys]uint64
}

func (s *callerSession) merge(o *callerSession) {
	s.token.Merge(&o.token)
	s.lengths.Merge(o.lengths)
	for k := range s.calls {
		s.calls[k] |= o.calls[k]
		s.sent[k] |= o.sent[k]
	}
}

// errand is a call that may be sent several times.
type errand struct {
	what string
	op   gateway.Op
	// judge takes each copy that succeeds, and refused each other that is answered.
	judge   func(op *gateway.Op)
	refused func(op *gateway.Op)
	// askedAt has when each node first asked for it again. That excuses no refusal of a later copy.
	askedAt map[*machine]stamp.Time
}

func (w *world) planDecisions() {
	if w.percent(80) { // the ordinary clients only trickle
		w.think, w.scouts = w.length, 0
	}
	name := func(kind string, i int) []byte { return fmt.Appendf(nil, "%s%d:%d", kind, i, w.IntN(1000)) }
	for i := range 1 + w.IntN(oracle.MaxLedgers) {
		w.ledgerKeys, w.twinned[i] = append(w.ledgerKeys, name("ledger", i)), w.percent(40)
	}
	for i := range w.IntN(maxMixedKeys + 1) {
		w.mixed = append(w.mixed, w.newMixedKey(i, name("mixed", i)))
	}
	w.planPagedLedgers()
	w.planLocks()
	w.eager = w.percent(30)
	w.declareDecidedKeys()
}

func (w *world) decidedKeys() [][]byte {
	keys := slices.Clone(w.ledgerKeys)
	for _, k := range w.mixed {
		keys = append(keys, k.name)
	}
	for _, l := range w.locks {
		keys = append(keys, l.name)
	}
	return keys
}

func (w *world) startCallers() {
	others := 2 + w.IntN(6)
	for i := range others + pick(w.dice, 0, 3, 5) {
		c := &caller{w: w, at: pick(w.dice, w.machines...), locks: i >= others}
		w.callers = append(w.callers, c)
		c.rest()
	}
	if w.eager {
		w.resumeEagerly()
	}
	if !w.gentle() && w.percent(50) {
		w.stirDuels(w.length / pick[stamp.Time](w.dice, 3, 10, 30))
	}
}

// stirDuels keeps cutting single links for a little longer than gateways wait for a decider, so that they disagree about it.
func (w *world) stirDuels(gap stamp.Time) {
	w.after(w.between(0, 2*gap), func() {
		if w.healed || w.diesAlone() {
			return
		}
		region := w.regions[min(int(w.homeOf(pick(w.dice, w.decidedKeys()...))), len(w.regions)-1)]
		p, d := pick(w.dice, pipesBetween(region, region)...), w.between(15*ms, 120*ms)
		w.strike("one-way cut", p.from, p.to, d.Duration())
		w.cutPipes(d, p)
		w.stirDuels(gap)
	})
}

func (c *caller) rest() {
	w := c.w
	w.after(pick(w.dice, w.between(0, 100), w.between(0, w.length/20)), c.act)
}

func (c *caller) act() {
	w := c.w
	if w.healed {
		return
	}
	if w.percent(w.hops) && !w.gentle() {
		c.at = pick(w.dice, w.machines...)
	} else if w.percent(60) {
		c.at = pick(w.dice, w.regions[c.at.region]...)
	}
	if other := pick(w.dice, w.callers...); w.percent(6) {
		c.callerSession = callerSession{}
	} else if w.percent(w.merges) && !w.rollsBack && (!w.gentle() || other.at.region == c.at.region) {
		c.merge(&other.callerSession)
	}
	switch ledger := w.IntN(len(w.ledgerKeys)); {
	case c.locks && w.percent(70) && c.takeTurn():
	case w.regional != nil && w.percent(30):
		c.useOwnRegion()
	case len(w.mixed) > 0 && w.percent(40) && c.useMixed(pick(w.dice, w.mixed...)):
	case w.setsDeadline(4) && w.hasRoom(ledger):
		c.giveUpAppend(ledger)
	case w.percent(60) && w.hasRoom(ledger):
		c.appendTo(ledger)
	default:
		c.readLedger(ledger, w.percent(30))
	}
}

const maxLedgerBytes = 1200

// decision returns an Op that is plain, or else has an ID.
func (c *caller) decision(key []byte, command []byte) gateway.Op {
	op := gateway.Op{Kind: gateway.Decide, Keys: [][]byte{key}, Value: command}
	c.identify(&op)
	return op
}

func (c *caller) identify(op *gateway.Op) {
	w := c.w
	if op.Plain = w.percent(w.plain); op.Plain {
		return
	}
	op.ID = stamp.Version{Time: w.now + w.offset, Rand: w.Uint64()}
	if w.percent(w.oddIDs) {
		op.ID.Time += pick(w.dice, -w.spread(ms, 300*ms), w.spread(ms, 300*ms))
	}
	if w.setsDeadline(15) {
		op.Due = w.now + w.offset + w.spread(ms, 400*ms)
	}
	w.highest = max(w.highest, op.ID.Time)
}

// appendTo returns the append's number.
func (c *caller) appendTo(ledger int) int {
	w := c.w
	number, tag := w.ledgers.Issue(ledger, c.lengths)
	least, past := w.ledgers.Told(ledger), c.lengths
	e := &errand{what: "append " + tag, op: c.appending(ledger, tag)}
	e.judge = func(op *gateway.Op) {
		w.count("decisions checked")
		w.judgeLedger(e, w.ledgers.Appended(number, int(w.lastReply(op).Value().Int), least, &past))
		if !op.Plain && !w.healed {
			w.answered = append(w.answered, e)
		}
	}
	c.run(e, func(*gateway.Op) {
		c.lengths.Merge(past)
		c.rest()
	})
	return number
}

func (c *caller) readLedger(ledger int, decided bool) {
	w := c.w
	least, sent, past := 0, c.lengths, c.lengths
	keys := w.keysOfLedger(ledger)
	e := &errand{what: "read", op: gateway.Op{Keys: keys[:1+w.IntN(len(keys))], Plain: w.percent(w.plain)}}
	if decided {
		e.what, e.op = "decided read", c.decision(keys[0], keycmd.Command("GET"))
	}
	form := w.forms[ledger]
	if form != nil {
		plain, id := e.op.Plain, e.op.ID
		e.op = pagedRead(form, keys, decided)
		e.op.Plain, e.op.ID = plain, id
	}
	if decided || e.op.Plain && len(w.nodes) == 1 {
		least = w.ledgers.Told(ledger)
	}
	e.judge = func(op *gateway.Op) {
		w.count("reads of decided keys checked")
		value := op.Results[0].Value
		switch {
		case form != nil:
			var whole bool
			if value, whole = w.pagedValue(form, op); !whole {
				return
			}
		case decided:
			value = keycmd.Reply(value).Value().Text
		default:
			w.judgeTwins(op)
		}
		if _, err := w.ledgers.Parse(ledger, value); err != nil {
			w.failf("%v: %s", err, e.what)
		}
		// A loss hides values from readers, who need no operator.
		if decided || w.doomed == 0 && w.lostRegion == 0 {
			past = sent
			w.judgeLedger(e, w.ledgers.Read(ledger, value, least, decided, &past))
		}
	}
	c.run(e, func(*gateway.Op) {
		c.lengths.Merge(past)
		c.rest()
	})
}

func (w *world) judgeLedger(e *errand, err error) {
	if err != nil && !w.mayLoseUnnoticed(e.op.Keys[0]) {
		w.failf("%v: %s of %s", err, e.what, e.op.Keys[0])
	}
}

// run sends an errand with the caller's token, and again if it has an ID and gets no answer. It
// goes on with the first copy that succeeds, or else rests.
func (c *caller) run(e *errand, then func(*gateway.Op)) {
	w := c.w
	e.op.Token = c.token
	tries, over := 0, false
	var try func()
	try = func() {
		if tries++; tries > 4 || tries > 1 && e.op.ID.Time == 0 || w.healed {
			over = true
			c.rest()
			return
		}
		if tries > 1 && e.op.Due != 0 {
			e.op.Due = w.now + w.offset + w.spread(ms, 400*ms)
		}
		this := tries
		again := func() {
			if !over && tries == this {
				c.at = pick(w.dice, w.regions[min(c.at.region, len(w.regions)-1)]...)
				try()
			}
		}
		w.sendErrand(e, c.at, w.between(0, 100), func(op *gateway.Op) {
			switch {
			case over:
			case op.Err == nil:
				over, c.token = true, op.Token
				then(op)
			case errors.Is(op.Err, gateway.ErrLost):
				over, c.callerSession = true, callerSession{}
				c.rest()
			default:
				w.after(w.spread(ms, 20*ms), again)
			}
		})
		w.after(w.spread(5*ms, 300*ms), again)
	}
	try()
	if e.op.ID.Time != 0 && w.percent(15) && !w.gentle() {
		w.count("late copies")
		w.sendErrand(e, pick(w.dice, w.machines...), w.spread(100, w.length), func(*gateway.Op) {})
	}
}

// sendErrand has one copy reach a node after a delay, unless the run has healed by then.
func (w *world) sendErrand(e *errand, m *machine, delay stamp.Time, then func(*gateway.Op)) {
	final := w.healed
	w.ops++
	number, op := w.ops, e.op
	op.Keys, op.Value, op.Changes = slices.Clone(op.Keys), slices.Clone(op.Value), slices.Clone(op.Changes)
	var began, clock stamp.Time
	op.Done = func(*gateway.Op) {
		w.after(0, func() { // its journal has been written by then
			clear(op.Value)
			w.keepSoundHistories()
			if w.wroteAt = w.now; op.Err != nil {
				w.logf("op%d refused: %v", number, op.Err)
				w.judgeRefusedErrand(e, &op, m, began)
			} else {
				op.Results = append(op.Results, gateway.Result{})[:max(len(op.Results), 1)] // a stamp has none
				w.logf("op%d got %q, token %s", number, op.Results[0].Value, w.describeToken(&op.Token))
				w.judgeDue(e, &op, clock)
				e.judge(&op)
				if w.percent(1) {
					w.hit(m)
				}
			}
			then(&op)
		})
	}
	w.after(delay, func() {
		if m.node != nil && op.ID.Time == 0 && op.ArrivedBy == 0 && op.Kind != gateway.Fill && op.Kind != gateway.Get {
			op.ArrivedBy = m.mono()
		}
		m.whenRunning(func() {
			if began = w.now; final || !w.healed {
				w.logf("op%d at %v: %s of %s, plain %t, id %d, token %s", number, m, e.what, op.Keys, op.Plain, max(op.ID.Time-epoch, 0), w.describeToken(&op.Token))
				clock = m.clock()
				m.submit(&op)
			}
		})
	})
}

func (w *world) judgeRefusedErrand(e *errand, op *gateway.Op, m *machine, began stamp.Time) {
	lossy := w.doomed != 0 || w.lostRegion != 0
	switch err := op.Err; {
	case errors.Is(err, gateway.ErrStale) && op.FixedVersion && w.outdated(op):
		w.count("messages refused for a later write")
	case errors.Is(err, gateway.ErrResend) && w.isLate(op, e.op.Value) && began <= cmp.Or(e.askedAt[m], stamp.Never):
		if e.askedAt == nil {
			e.askedAt = map[*machine]stamp.Time{}
		}
		e.askedAt[m] = cmp.Or(e.askedAt[m], w.now)
		w.count("late writes asked for again")
	case errors.Is(err, gateway.ErrAcrossHomes) && w.opts.Homes: // its other key has the default home
	case errors.Is(err, gateway.ErrFree) && w.freed[string(op.Keys[0])]:
		w.count("decisions refused on free keys")
	case w.scenario == Outage && len(w.nodes) == 1 && w.undisturbed(&call{m: m, start: began}):
		w.failf("refused: %s of %s at %v: %v", e.what, op.Keys, m, err)
	case strings.Contains(err.Error(), "home resume"):
		if w.count("decisions refused until the operator's word"); !lossy {
			w.failf("needless halt: %s at %v: %v", e.what, m, err)
		}
	case errors.Is(err, gateway.ErrTryAgain), errors.Is(err, gateway.ErrBadID), errors.Is(err, gateway.ErrLost) && lossy:
	case w.squeezed && (errors.Is(err, gateway.ErrOOM) || errors.Is(err, gateway.ErrBusy)):
	default:
		w.failf("wrong error: %s at %v: %v", e.what, m, err)
	}
	if e.refused != nil {
		e.refused(op)
	}
}

// isLate reports whether a call's ID is over 100 ms old, and it would undo a change of one of its keys since.
// Only a write with an ID of its client's can be that. Only a decision's result can be a blind write's reason.
// It is a decision's only if another call made it, which was sent later and was 100 ms quicker on its way.
func (w *world) isLate(op *gateway.Op, command []byte) bool {
	lateBy := w.now + w.offset + w.tuning.Heartbeat - op.ID.Time - nodeview.ReadWait
	if op.ID.Time == 0 || op.FixedVersion || lateBy <= 0 {
		return false
	}
	version := cmp.Or(op.Version(), op.ID)
	undone := func(ch change) bool { return version.Less(ch.dated) }
	if op.Kind == gateway.Decide {
		undone = func(ch change) bool {
			overtook := ch.made.Rand != op.ID.Rand && op.ID.Time < ch.sent && ch.made.Time-ch.sent < lateBy
			return keycmd.Writes(command) && (version.Less(ch.written) || overtook)
		}
	}
	return slices.ContainsFunc(op.Keys, func(key []byte) bool { return slices.ContainsFunc(w.custody.changes[string(key)], undone) })
}

// outdated reports whether some journal has a write or a decision of one of a call's keys that counts as later.
func (w *world) outdated(op *gateway.Op) bool {
	version := cmp.Or(op.Version(), op.ID)
	later := func(ch change) bool { return version.Less(ch.written) || version.Less(ch.dated) }
	return slices.ContainsFunc(op.Keys, func(key []byte) bool { return slices.ContainsFunc(w.custody.changes[string(key)], later) })
}
