package control

import (
	"context"
	"slices"
	"time"
)

// search is the state of a member that knows no leader.
type search struct {
	*Agent
	// senior is the last node found that ranks above this one, and aloneSince
	// when the last of those stopped answering.
	senior     address
	aloneSince time.Time
	// next is when the next round is due.
	next time.Time
}

// round asks a few nodes for the leader. If there is none, the running member that comes
// first in the State's list bootstraps a Raft group, and the others leave that to it.
func (s *search) round(home *State) {
	if time.Now().Before(s.next) {
		return
	}
	defer func() { s.next = time.Now().Add(home.reportEvery() / 6) }()
	rank := home.find(s.cfg.Self.Name)
	if rank < 0 {
		rank = len(home.Nodes)
		s.explain("the leader of region %q to admit this node", home.Name)
	}
	var seniors []address
	if rank > 0 {
		members := home.addresses()
		seniors = append(seniors, pick(members[:rank]))
		if s.senior.Name != "" {
			seniors = slices.Compact(append(seniors, s.senior))
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, probeTimeout)
	defer cancel()
	answers, _ := s.exchangeAll(ctx, seniors, message{})
	alone := !s.defers(home, rank, answers)
	if !alone || s.aloneSince.IsZero() {
		s.aloneSince = time.Now()
	}
	due := alone && time.Since(s.aloneSince) >= time.Duration(rank)*rankWait

	// A seed knows where members have moved to, and another region knows if
	// this one is retired. Both may be far away, so nothing waits for them.
	s.tasks.Go(func() { s.callSeed(message{Lost: true, WantContacts: due}) })
	all, _ := s.watch()
	if other := pick(all[:]); other != nil && other.Index != home.Index && !other.Retired {
		s.tasks.Go(func() { _, _ = s.exchange(s.ctx, pick(other.addresses()), message{}) })
	}
	if due {
		if present := s.survey(s.ctx, home, surveyTimeout, message{WantVitals: true}); s.defers(home, rank, present.list()) {
			s.aloneSince = time.Now()
		} else {
			s.bootstrapIfSafe(present)
		}
	}
}

// defers reports whether one of the answers comes from a leader, or from a member that is
// listed before this one.
func (s *search) defers(home *State, rank int, answers []*Report) bool {
	for _, r := range answers {
		if r == nil || !r.Vetted {
			continue
		}
		if i := home.find(r.Name); r.Leading || i >= 0 && i < rank {
			s.senior = r.address()
			return true
		}
	}
	return false
}
