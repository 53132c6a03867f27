package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// A token that names a restart is refused by nodes that do not know it. So the name must
// outlast any loss of power, and any one disk, before it is announced:
//
//  1. A node proposes it, by journalling it. Once that is synced, its pings offer it.
//  2. A node that hears the offer journals it too. Once that is synced, it announces it.
//
// A node that finds a proposal in its journal offers it again, so either disk is enough.
type proposals []proposal

// proposal is a name that this node has journalled, and has not heard announced.
type proposal struct {
	name stamp.Time
	sync syncNumber
	// seconded says that another node's disk has it.
	seconded bool
}

func (all proposals) index(name stamp.Time) int {
	return slices.IndexFunc(all, func(p proposal) bool { return p.name == name })
}

// proposeSince proposes a restart from time t on, unless one has been.
func (e *Env) proposeSince(t stamp.Time) {
	if slices.ContainsFunc(e.Restarts.proposals, func(p proposal) bool { return p.name >= t }) {
		return
	}
	name := max(e.Now, t)
	// A clock that begins again from the journal shows the same time at each such start.
	if wait := e.replayedCeiling - name; wait > 0 {
		name += stamp.Time(e.Rand.Int64N(int64(wait)))
	}
	e.addProposal(name)
	e.journalProposals()
}

// addProposal reports whether the name is new. It counts as synced after the next sync.
func (e *Env) addProposal(name stamp.Time) bool {
	own := &e.Restarts
	if own.Restarts.Knows(name) || own.proposals.index(name) >= 0 {
		return false
	}
	own.proposals = append(own.proposals, proposal{name: name, sync: e.Syncs.next()})
	e.Syncs.want(e.Syncs.next())
	return true
}

func (e *Env) journalProposals() {
	e.Journal.Put(0, e.Proposed())
	e.Promised = true
}

// Proposed returns the journal's record of the proposals.
func (e *Env) Proposed() *wire.Proposed {
	m := &wire.Proposed{}
	for _, p := range e.Restarts.proposals {
		m.Names = append(m.Names, p.name)
	}
	return m
}

// ReplayProposed applies a frame of the journal.
func (e *Env) ReplayProposed(m *wire.Proposed) {
	for _, name := range m.Names {
		e.addProposal(name)
	}
}

// Offers returns the proposals that are on this node's disk.
func (e *Env) Offers() (m wire.Proposed) {
	for _, p := range e.Restarts.proposals {
		if e.Syncs.done(p.sync) {
			m.Names = append(m.Names, p.name)
		}
	}
	return m
}

// HearOffers takes another node's Offers.
func (e *Env) HearOffers(m *wire.Proposed) {
	for _, name := range m.Names {
		if e.addProposal(name) {
			e.journalProposals()
		}
		if i := e.Restarts.proposals.index(name); i >= 0 {
			e.Restarts.proposals[i].seconded = true
		}
	}
	e.announceSeconded()
}

// SyncedProposals goes on with those that waited for the sync that has just ended.
func (e *Env) SyncedProposals() {
	e.announceSeconded()
	if slices.ContainsFunc(e.Restarts.proposals, func(p proposal) bool { return p.sync == e.Syncs.ended }) {
		e.Restarts.Changes++
	}
}

func (e *Env) announceSeconded() {
	var safe wire.Restarts
	for _, p := range e.Restarts.proposals {
		if p.seconded && e.Syncs.done(p.sync) {
			safe.Merge(wire.Restart{Name: p.name})
		}
	}
	e.HearRestarts(safe)
}

func (r *Restarts) dropAnnounced() {
	r.proposals = slices.DeleteFunc(r.proposals, func(p proposal) bool { return r.Restarts.Knows(p.name) })
}
