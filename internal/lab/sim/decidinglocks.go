package sim

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// Locks guard ordinary values. Every call of a turn is plain, has a session of its own, and goes to any node of the
// holder's region, as those of a client in cluster mode do. The holder must find the note that the last one left.

const locksInRun = 4

type lock struct {
	name []byte
	// note is the key of the last that was written under it, and notes counts them.
	note  []byte
	notes int
	held  bool
	// spoilt says that a grant or a release got no answer, and so may land at any time.
	spoilt bool
}

func (w *world) planLocks() {
	for i := range locksInRun {
		w.locks = append(w.locks, &lock{name: fmt.Appendf(nil, "ledger-turn%d:%d", i, w.IntN(1000))})
	}
}

// takeTurn reports false if no lock is left.
func (c *caller) takeTurn() bool {
	i := slices.IndexFunc(c.w.locks, func(l *lock) bool { return !l.spoilt })
	if i >= 0 {
		c.contend(c.w.locks[i], 1+c.w.IntN(20))
	}
	return i >= 0
}

func (c *caller) contend(l *lock, tries int) {
	w := c.w
	c.callAlone("lock", gateway.Op{Kind: gateway.Decide, Keys: [][]byte{l.name}, Value: keycmd.Command("SETNX", "held")}, func(op *gateway.Op) {
		switch {
		case op.Err != nil || l.spoilt:
			l.spoilt = l.spoilt || op.MayHaveWritten()
			c.rest()
		case keycmd.Reply(op.Results[0].Value).Value().Int == 1:
			c.hold(l)
		case tries > 1:
			c.contend(l, tries-1)
		default:
			w.count("locks refused")
			c.rest()
		}
	})
}

func (c *caller) hold(l *lock) {
	w := c.w
	if l.held && w.keepsValues(l.name) {
		w.failf("lock granted twice: %s", l.name)
	}
	if l.held = true; l.note == nil {
		c.leaveNote(l)
		return
	}
	note := l.note
	c.callAlone("guarded read", gateway.Op{Keys: [][]byte{note}}, func(op *gateway.Op) {
		if op.Err == nil && !l.spoilt && !w.evict && w.keepsValues(l.name) && w.keepsValues(note) {
			if w.count("guarded values checked"); !op.Results[0].Found {
				w.failf("lock ahead of its data: the holder of %s misses %s", l.name, note)
			}
		}
		c.leaveNote(l)
	})
}

func (w *world) keepsValues(key []byte) bool {
	return w.doomed == 0 && w.lostRegion == 0 && !w.mayLoseUnnoticed(key)
}

// leaveNote writes a key that is free, or else has the home of the ledgers or of the mixed keys.
func (c *caller) leaveNote(l *lock) {
	w := c.w
	l.notes++
	note := fmt.Appendf(nil, "%s%d-of-%s", pick(w.dice, "note", "note", "ledger-note", "mixed-note"), l.notes, l.name)
	c.callAlone("guarded write", gateway.Op{Kind: gateway.Set, Keys: [][]byte{note}, Value: []byte("1")}, func(op *gateway.Op) {
		if op.Err == nil {
			l.note = note
		}
		c.release(l)
	})
}

func (c *caller) release(l *lock) {
	w := c.w
	op := gateway.Op{Kind: gateway.Del, Keys: [][]byte{l.name}}
	if w.percent(50) {
		op.Kind, op.Value = gateway.Decide, keycmd.Command("DELIFEQ", "held")
	}
	l.held = false
	c.callAlone("release", op, func(op *gateway.Op) {
		// A free key's delete is no release: nothing orders it with a later grant.
		l.spoilt = l.spoilt || op.Err != nil || w.freed[string(l.name)]
		c.rest()
	})
	l.spoilt = l.spoilt || w.freed[string(l.name)]
}

// callAlone makes a plain call of a new session. A node that is down ends the caller's work.
func (c *caller) callAlone(what string, op gateway.Op, then func(*gateway.Op)) {
	w := c.w
	op.Plain = true
	at := pick(w.dice, w.regions[min(c.at.region, len(w.regions)-1)]...)
	w.sendErrand(&errand{what: what, op: op, judge: func(*gateway.Op) {}}, at, w.between(0, 100), then)
}
