package sim

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The operator of a run with decisions, and the checks at its end.

func (w *world) homeOf(key []byte) stamp.Region {
	return w.scopes().HomeOf(key, w.control.current).Region
}

// declareDecidedKeys gives the callers' keys homes, or leaves that until they are in use.
func (w *world) declareDecidedKeys() {
	prefixes := []string{"ledger", "mixed"}
	for _, prefix := range prefixes {
		switch {
		case len(w.regions) == 1:
		case prefix == "mixed" && !w.gentle() && !w.lateRegion && w.percent(40):
			w.after(w.between(0, w.length/2), func() { w.changeSomeHome(prefix) })
		default:
			w.changeHomes(topology.HomeChange{Do: topology.SetHome, Prefix: prefix})
		}
	}
	w.teach(w.machines...)
	w.noteHomes(w.scopes())
	for _, key := range w.decidedKeys() {
		prefixes = append(prefixes, string(key))
	}
	if len(w.regions) > 1 {
		w.planChangesOfHomes(prefixes)
	}
}

// homeDecidedKeys gives a home to those that have none, for the last decisions.
func (w *world) homeDecidedKeys() {
	for _, key := range w.decidedKeys() {
		if !w.control.current.Homed(w.scopes().HomeOf(key, w.control.current)) {
			w.changeHomes(w.someHome(string(key)))
		}
	}
	w.awaitReady()
}

func (w *world) resumeEagerly() {
	w.after(w.between(10*ms, 100*ms), func() {
		if !w.healed {
			w.resumeDecisions()
			w.resumeEagerly()
		}
	})
}

// resumeDecisions is `waypoint home resume`.
func (w *world) resumeDecisions() {
	var haltedAt stamp.Time
	for _, m := range w.machines {
		if m.running() {
			haltedAt = max(haltedAt, m.node.Status().Scopes.HaltedAt)
		}
	}
	word, homes := w.control.current.Resumption(haltedAt, w.highest), w.scopes().LatestHomes()
	news := homes.Awaits(word.Accepted)
	for r := range stamp.Region(stamp.MaxRegions) {
		news = news || homes.Unreleasing(r, w.control.current)
	}
	if news && w.changeHomes(word) {
		w.count("decisions resumed")
	}
}

// finalErrand makes a call of a new session on the healed cluster, and returns its last answer.
func (w *world) finalErrand(m *machine, e *errand, within stamp.Time) (last *gateway.Op) {
	if e.judge == nil {
		e.judge = func(*gateway.Op) {}
	}
	for deadline := w.now + within; last == nil || errors.Is(last.Err, gateway.ErrTryAgain) && w.now < deadline; {
		last = nil
		w.sendErrand(e, m, 0, func(op *gateway.Op) { last = op })
		if !w.runUntil(w.now+recoverWithin, func() bool { return last != nil }) {
			w.failf("never answered: %s at %v", e.what, m)
		}
	}
	return last
}

func (w *world) finalDecision(key []byte, words ...string) keycmd.Reply {
	e := &errand{what: "last decision", op: gateway.Op{Kind: gateway.Decide, Plain: true, Keys: [][]byte{key}, Value: keycmd.Command(words...)}}
	op := w.finalErrand(pick(w.dice, w.machines...), e, 2*convergeWithin)
	if op.Err != nil {
		w.failf("stuck: no decision of %s: %v", key, op.Err)
	}
	return op.Results[0].Value
}

// judgeDecisions checks that every key is decided again, that its history has an explanation,
// and that every node comes to show its last value.
func (w *world) judgeDecisions() {
	lossy := w.doomed != 0 || w.lostRegion != 0
	if w.homeDecidedKeys(); lossy {
		w.runFor(convergeWithin)
		w.resumeDecisions()
		w.runFor(max(min(w.highest-w.now-w.offset, second), 0) + nodeview.MaxLead)
	}
	w.awaitSpread(w.now + convergeWithin)
	for range min(len(w.answered), 3) {
		m, e := pick(w.dice, w.machines...), pick(w.dice, w.answered...)
		e.op.Due = 0
		w.finalErrand(m, e, 0)
	}
	for ledger, key := range w.ledgerKeys {
		var value []byte
		paged := w.forms[ledger] != nil
		if paged {
			value = w.lastOfPages(ledger)
		} else {
			value = w.finalDecision(key, "GET").Value().Text
		}
		least := w.ledgers.Told(ledger)
		_, err := w.ledgers.Parse(ledger, value)
		if err == nil && !lossy {
			err = w.ledgers.Read(ledger, value, least, true, new(oracle.Lengths))
		}
		if err != nil {
			w.failf("%v: at the end", err)
		}
		if paged {
			continue
		}
		if w.awaitValue(key, value); w.twinned[ledger] && !lossy {
			w.awaitValue(twinOf(key), value)
		}
	}
	for _, k := range w.mixed {
		if !lossy {
			last := k.begin(&caller{w: w, at: w.machines[0]}, oracle.Decided, true, "GET")
			last.After = 1<<(len(k.Calls)-1) - 1
			w.noteReply(nil, last, w.finalDecision(k.name, "GET"))
		}
		w.keepSoundHistories()
		w.judgeMixed(cmp.Or(k.sound, k))
		if w.finalDecision(k.name, "PTTL").Value().Int < 0 && !w.evict {
			w.awaitValue(k.name, w.finalDecision(k.name, "GET").Value().Text)
		}
	}
	w.judgeLeaks()
}

func (w *world) awaitValue(key, value []byte) {
	deadline := w.now + convergeWithin
	for _, m := range w.machines {
		for {
			op := w.finalErrand(m, &errand{what: "last read", op: gateway.Op{Keys: [][]byte{key}}}, convergeWithin)
			if op.Err == nil && bytes.Equal(op.Results[0].Value, value) {
				break
			}
			if w.now > deadline {
				w.failf("diverged: %s is %q at its home, but %v gives %+v, %v", key, value, m, op.Results, op.Err)
			}
		}
	}
}
