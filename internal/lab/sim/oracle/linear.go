package oracle

import (
	"bytes"
	"errors"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// MaxCalls is the most calls on one key that Linearize takes.
const MaxCalls = 64

// ErrTooHard says that a search was given up.
var ErrTooHard = errors.New("too many orders to try")

// Way is how a call changes its key.
type Way uint8

// The Ways.
const (
	// Decided runs its command at the key's home.
	Decided Way = iota
	// Blind sets or deletes, whatever the key holds.
	Blind
	// Filled gives a key that has no value one that may vanish.
	Filled
	// Retimed changes the TTL of a value, even one that has just expired.
	Retimed
)

// Call is one call on a key, however often it was sent.
type Call struct {
	Way     Way
	Command []byte
	// Watched, unless nil, is what the key must hold for the command to run. For Retimed it is the value.
	Watched *keycmd.State
	// Certain says that it has taken effect, and a decision has been told Reply, which is empty if it
	// did not run. Any other call takes effect once or never.
	Certain bool
	Reply   []byte
	// Counted says that a delete has said that the key had a value.
	Counted bool
	// After has a bit for each call that must come first, and Since and Until bound the cluster's time.
	After        uint64
	Since, Until stamp.Time
	// Outdates has a bit for each message that must not take effect once this call has changed the
	// key's value. MayOutdate has those that need not, once it has changed anything.
	Outdates, MayOutdate uint64
	// Outlasts has one for each delete that must not take effect once this call has given the key a value where it had none.
	Outlasts uint64
}

// KeyHistory is all that was done to a key, and what it held in the end.
type KeyHistory struct {
	Calls []*Call
	// Evicting says that any value but a decided one may vanish.
	Evicting bool
}

// content is a key's state, in a form that can be compared.
type content struct {
	found, mayVanish bool
	kind             keycmd.Type
	value            string
	deadline         stamp.Time
}

func (c content) state() keycmd.State {
	return keycmd.State{Found: c.found, Type: c.kind, Value: []byte(c.value), Deadline: c.deadline}
}

func (c content) is(s *keycmd.State) bool { return c.found == s.Found && c.value == string(s.Value) }

// Linearize looks for one order of the calls that explains every reply. It knows nothing of versions or batches.
func (h *KeyHistory) Linearize() error {
	const mostPoints = 2_000_000
	type point struct {
		taken, outdated, excused uint64
		content
	}
	var certain uint64
	for i, c := range h.Calls {
		if c.Certain {
			certain |= 1 << i
		}
	}
	tried := map[point]bool{}
	var search func(point) bool
	search = func(p point) bool {
		if p.taken&certain == certain {
			return true
		}
		if tried[p] || len(tried) >= mostPoints {
			return false
		}
		tried[p] = true
		for _, wanted := range [...]bool{true, false} { // most calls that got no answer did nothing
			for i, c := range h.Calls {
				if c.Certain != wanted || p.taken&(1<<i) != 0 || c.After&certain&^p.taken != 0 {
					continue
				}
				next := p
				if next.taken |= 1 << i; c.Certain && p.excused&(1<<i) != 0 && search(next) {
					return true
				}
				if p.outdated&(1<<i) != 0 {
					continue
				}
				for _, o := range h.outcomes(c, p.content) {
					next.content, next.outdated, next.excused = o.left, p.outdated, p.excused
					if o.left.found != o.found.found || o.left.value != o.found.value {
						next.outdated |= c.Outdates &^ next.taken
					}
					if o.left.found && !o.found.found {
						next.outdated, next.excused = next.outdated|c.Outlasts&^next.taken, next.excused|c.Outlasts&^next.taken
					}
					if o.wrote || c.Way == Blind {
						next.excused |= (c.Outdates | c.MayOutdate) &^ next.taken
					}
					if search(next) {
						return true
					}
				}
			}
		}
		return false
	}
	switch {
	case search(point{}):
		return nil
	case len(tried) >= mostPoints:
		return ErrTooHard
	}
	return errors.New("not linearizable: no order of the calls explains their replies")
}

// outcome is one way in which a call can have gone.
type outcome struct {
	found, left content
	wrote       bool
}

// outcomes returns those that fit what a call was told.
func (h *KeyHistory) outcomes(c *Call, old content) (all []outcome) {
	var runner keycmd.Runner
	try := func(found content) {
		if c.Watched != nil && c.Certain && len(c.Reply) == 0 { // a watch may always fail
			all = append(all, outcome{found: found, left: found})
			return
		}
		// Deadlines are absolute, and the caller has chosen whether this one has passed.
		reply, s, changed := runner.Run(nil, keycmd.Call{Command: c.Command, Now: 1}, found.state())
		next := found
		if changed {
			next = content{found: s.Found, kind: s.Type, value: string(s.Value), deadline: s.Deadline}
			next.mayVanish = s.Found && (c.Way == Filled || c.Way == Blind && h.Evicting || c.Way == Retimed && found.mayVanish)
		}
		watched := (c.Watched == nil || found.is(c.Watched)) && (found.found || !c.Counted)
		if watched && (c.Certain && (c.Way != Decided || bytes.Equal(reply, c.Reply)) || !c.Certain && (changed || c.MayOutdate|c.Outdates != 0 && runner.Effects()[0].Deleted)) {
			all = append(all, outcome{found, next, changed || runner.Effects()[0].Deleted})
		}
	}
	if old.deadline == 0 || old.deadline > c.Since || c.Way == Retimed {
		try(old)
	}
	if old.mayVanish || old.deadline != 0 && old.deadline <= c.Until {
		try(content{})
	}
	return all
}
