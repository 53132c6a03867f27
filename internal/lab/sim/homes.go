package sim

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The operator gives keys homes, moves those and frees the keys again, beside their writers and under the faults.
// With Options.Decisions those are the callers' keys, and with Options.Homes the ordinary clients'. The oracle
// knows nothing of homes: every answer is owed what it would be without them.

// startHomes gives some of the ordinary keys homes, and plans the later changes.
func (w *world) startHomes() {
	if !w.opts.Homes {
		return
	}
	var prefixes []string
	if !w.squeezes { // the fillers' IDs would lapse on their way, in a run with a short Grace
		if prefixes = append(prefixes, ""); w.percent(15) {
			w.changeHomes(w.someHome(""))
		}
	}
	for k := range w.keys {
		prefixes = append(prefixes, w.keys[k].prefix())
		if k == 0 || w.percent(35) {
			w.changeHomes(w.someHome(w.keys[k].prefix()))
		}
	}
	w.planChangesOfHomes(prefixes)
}

func (w *world) someHome(prefix string) topology.HomeChange {
	regions := slices.Collect(w.control.current.LiveIn(w.scopes().Of([]byte(prefix))))
	return topology.HomeChange{Do: topology.SetHome, Prefix: prefix, Region: pick(w.dice, regions...)}
}

func (w *world) planChangesOfHomes(prefixes []string) {
	if w.gentle() { // a change refuses calls
		w.awaitReady()
		w.runFor(convergeWithin)
		return
	}
	for range pick(w.dice, 0, 1, 2, 6) {
		w.after(w.between(0, w.length), func() { w.changeSomeHome(pick(w.dice, prefixes...)) })
	}
}

func (w *world) changeSomeHome(prefix string) {
	if w.healed || w.control.current.Abandoned(w.scopes().Of([]byte(prefix))) {
		return
	}
	if m := pick(w.dice, w.machines...); w.percent(50) {
		m.mapsFrom = w.now + w.faultSpan()
	}
	change := w.someHome(prefix)
	switch was := w.scopes().IsHomed([]byte(prefix), w.control.current); {
	case w.percent(25):
		if change.Do = pick(w.dice, topology.FreeKeys, topology.RemoveHome); w.lateRegion {
			change.Do = topology.FreeKeys // no region is added to a cluster that decides keys without a rule
		}
		if w.proposeHomes(change) {
			w.count("homes taken away")
			w.after(w.between(0, w.length/3), func() { w.changeSomeHome(prefix) })
		}
	case !w.proposeHomes(change):
	case was:
		w.count("homes moved")
	default:
		w.count("homes given to keys in use")
	}
}

// proposeHomes reports whether the change was allowed.
func (w *world) proposeHomes(change topology.HomeChange) bool {
	next, err := w.scopes().ProposeHomes(change, w.control.current)
	if err != nil || next == nil {
		return false
	}
	if next != w.scopes() {
		w.publishScopes(next)
	}
	return true
}

// changeHomes is proposeHomes, but puts the change into effect at once unless it builds on another.
func (w *world) changeHomes(change topology.HomeChange) bool {
	builds := w.scopes().MovingHomes()
	next, err := w.scopes().ProposeHomes(change, w.control.current)
	if err != nil || next == nil {
		return false
	}
	if next.MovingHomes() && !builds {
		next = next.CommitHomes()
	}
	w.publishScopes(next)
	return true
}

// tendHomes is the operator's command, which puts a proposal into effect once two replicas of each group have it on their disks.
func (w *world) tendHomes() {
	table := w.scopes()
	if !table.MovingHomes() || table.Changing() {
		return
	}
	for r := range w.regions {
		for _, g := range w.groups(r) {
			agreed := 0
			for _, seat := range g {
				if m := w.machine(seat.Holder.Node); m.running() {
					if status := m.node.Status().Scopes; status.Version == table.Version && status.Durable {
						agreed++
					}
				}
			}
			if agreed < topology.Replicas-1 {
				return
			}
		}
	}
	w.publishScopes(table.CommitHomes())
}

// awaitHomes waits until no change is proposed and the last has spread, and reports whether there has been any.
// It first gives the homes of a region that is gone to another, since their keys take no writes until then.
func (w *world) awaitHomes() bool {
	if !w.opts.Homes && !w.opts.Decisions {
		return false
	}
	if w.opts.Homes && (w.doomed != 0 || w.lostRegion != 0) {
		w.resumeDecisions()
	}
	if !w.runUntil(w.now+recoverWithin, func() bool { return !w.scopes().MovingHomes() }) {
		w.failf("stuck: the homes have not changed after %v", recoverWithin.Duration())
	}
	w.awaitReady()
	return w.scopes().HasHomes()
}

// noteHomes records where a table lets each key be written.
func (w *world) noteHomes(table *topology.Scopes) {
	for _, key := range w.decidedKeys() {
		w.homes[string(key)] |= 1 << table.HomeOf(key, w.control.current).Region
		w.freed[string(key)] = w.freed[string(key)] || !table.IsHomed(key, w.control.current)
		w.homes[string(twinOf(key))], w.freed[string(twinOf(key))] = w.homes[string(key)], w.freed[string(key)]
	}
	for k := range w.keys {
		if r, homed := table.WrittenIn(w.keys[k].name); homed {
			w.keys[k].homes |= 1 << r
			w.noteNewHome(k, r)
		}
	}
}

// noteNewHome allows for the writes under way, which may yet be sent to a key's new home.
func (w *world) noteNewHome(key int, r stamp.Region) {
	for _, wr := range w.writes {
		if wr.Key == key {
			for _, part := range wr.parts() {
				part.Past.Regions |= 1 << r
			}
		}
	}
}

// homesOf returns a bit for each region to which a write of some keys may go.
func (w *world) homesOf(keys ...int) (regions uint8) {
	for _, k := range keys {
		regions |= w.keys[k].homes
	}
	return regions
}

// ofOneHome leaves out most of the keys that an atomic write could not have with the others.
func (w *world) ofOneHome(keys []int) []int {
	var homes uint8
	return slices.DeleteFunc(keys, func(k int) bool {
		r, homed := w.scopes().WrittenIn(w.keys[k].name)
		if homed && homes == 0 {
			homes = 1 << r
		}
		return homed && homes != 1<<r && w.percent(95)
	})
}

// rightlyAcrossHomes reports whether a call was refused for keys with different homes, and may have had them.
func (w *world) rightlyAcrossHomes(c *call) bool {
	return errors.Is(c.op.Err, gateway.ErrAcrossHomes) && bits.OnesCount8(w.homesOf(c.keys...)) > 1
}

// teach gives machines the latest map at once, as the operator's command does at its end.
func (w *world) teach(machines ...*machine) {
	for _, m := range machines {
		if m.running() {
			m.learn(w.control.current)
		}
	}
}
