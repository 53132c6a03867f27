package recovery

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/disk"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A token that names a restart is refused by nodes that do not know it. So the name must
// outlast any loss of power, and any one disk, before it is announced:
//
//  1. A node proposes it, by journalling it. Once that is synced, its pings offer it.
//  2. A node that hears the offer journals it too. Once that is synced, it announces it.
//
// A node that finds a proposal in its journal offers it again, so either disk is enough.
//
// One is dropped once another name will do. A slow disk would otherwise add a second name
// after the group has resumed, and a token keeps its times apart across only one.
type proposals []proposal

// proposal is a name that this node has journalled, and has not heard announced.
type proposal struct {
	wire.Offer
	sync disk.SyncNumber
	// seconded says that another node's disk has it.
	seconded bool
}

func (all proposals) index(name stamp.Time) int {
	return slices.IndexFunc(all, func(p proposal) bool { return p.Name == name })
}

// proposeSince proposes a restart from time t on, unless one has been.
func (l *Ledger) proposeSince(t stamp.Time) {
	if slices.ContainsFunc(l.Restarts.proposals, func(p proposal) bool { return p.Name >= t }) {
		return
	}
	name := max(l.view.Now, t)
	// A clock that begins again from the journal shows the same time at each such start.
	if wait := l.ReplayedCeiling - name; wait > 0 {
		name += stamp.Time(l.dice.Int64N(int64(wait)))
	}
	l.addProposal(wire.Offer{Name: name, Since: t})
	l.journalProposals()
}

// addProposal reports whether the name is new. It counts as synced after the next sync.
func (l *Ledger) addProposal(offer wire.Offer) bool {
	own := &l.Restarts
	if own.needless(offer) || own.proposals.index(offer.Name) >= 0 {
		return false
	}
	own.proposals = append(own.proposals, proposal{Offer: offer, sync: l.out.Syncs.Ask()})
	return true
}

func (l *Ledger) journalProposals() {
	l.out.Promise(l.Proposed())
}

// Proposed returns the journal's record of the proposals.
func (l *Ledger) Proposed() *wire.Proposed {
	m := &wire.Proposed{}
	for _, p := range l.Restarts.proposals {
		m.Names = append(m.Names, p.Name)
	}
	return m
}

// ReplayProposed applies a frame of the journal. Tokens may have been given these names,
// so no other will do.
func (l *Ledger) ReplayProposed(m *wire.Proposed) {
	l.Restarts.proposals = nil
	for _, name := range m.Names {
		l.addProposal(wire.Offer{Name: name, Since: stamp.Never})
	}
}

// LastNamed returns the latest name that the node has journalled, announced or not. Groups
// wait for the clock to pass it, so that must not start again far behind.
func (l *Ledger) LastNamed() stamp.Time {
	last := l.view.Restart
	for _, p := range l.Restarts.proposals {
		last = max(last, p.Name)
	}
	return last
}

// Offers returns the proposals that are on this node's disk.
func (l *Ledger) Offers() (offers []wire.Offer) {
	for _, p := range l.Restarts.proposals {
		if l.out.Syncs.Done(p.sync) {
			offers = append(offers, p.Offer)
		}
	}
	return offers
}

// HearOffers takes another node's Offers.
func (l *Ledger) HearOffers(offers []wire.Offer) {
	for _, offer := range offers {
		if l.addProposal(offer) {
			l.journalProposals()
		}
		if i := l.Restarts.proposals.index(offer.Name); i >= 0 {
			p := &l.Restarts.proposals[i]
			p.seconded, p.Since = true, max(p.Since, offer.Since)
		}
	}
	l.announceSeconded()
}

// SyncedProposals goes on with those that waited for the sync that has just ended.
func (l *Ledger) SyncedProposals() {
	l.announceSeconded()
	if slices.ContainsFunc(l.Restarts.proposals, func(p proposal) bool { return p.sync == l.out.Syncs.Last() }) {
		l.Restarts.Changes++
	}
}

func (l *Ledger) announceSeconded() {
	var safe wire.Restarts
	for _, p := range l.Restarts.proposals {
		if p.seconded && l.out.Syncs.Done(p.sync) {
			safe.Merge(wire.Restart{Name: p.Name})
		}
	}
	l.HearRestarts(safe)
}

func (r *Restarts) needless(offer wire.Offer) bool {
	return r.Restarts.Knows(offer.Name) || r.Restarts.Last() >= offer.Since
}

// dropNeedless reports whether it has dropped any proposal.
func (r *Restarts) dropNeedless() bool {
	before := len(r.proposals)
	r.proposals = slices.DeleteFunc(r.proposals, func(p proposal) bool { return r.needless(p.Offer) })
	return len(r.proposals) < before
}
