package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// How the history of a retired region ends. Its last writes are scattered over the
// replicas that happened to get them, and some reached none.
//
//  1. Nodes stop listening to the region, so its writes can only spread.
//  2. Each replica polls all others of its shard, in every surviving region, and
//     fetches from any that has more. When all have the same, the shard is drained.
//  3. An aggregator that has heard this of every shard seals the region. Its final
//     time is the lowest of their watermarks, or the highest cut. Pings spread that.
//  4. A write that is stamped later in that region, or depends on a later time
//     there, is dropped. A token that is past it gets LOST.
//
// Every aggregator finds the same time, since a drained shard no longer changes. No
// regional cut has passed it, so no new session was shown what is dropped. A
// replica that is out of reach delays the seal, and nothing else.

// Seal takes on the final times that an aggregator, a ping or the journal gives.
func (e *Env) Seal(seals *wire.Seals) {
	e.Sealed |= seals.Sealed &^ (1 << e.Self.Region())
	e.Retired |= e.Sealed
	e.Final.Merge(&seals.Final)
	e.Cut.Merge(&e.Final)
	e.Clamp(&e.Cut)
}

const (
	// pollEvery is over the longest round trip, and under a subscription's lease.
	pollEvery = 3 * lease / 4
	// dropTogether bounds the writes that one step of upkeep drops.
	dropTogether = 1024
)

// poll is one round of asking the shard's replicas about a retired region.
type poll struct {
	at stamp.Time
	// mine is what this replica held when it asked.
	mine wire.Holding
	// awaited are those that have yet to answer that they hold the same.
	awaited []topology.NodeID
	// shown is the highest Shown of the answers.
	shown stamp.Time
	// fetching says that one of them has been asked for more, and drained that
	// all have answered, which the node has yet to report.
	fetching, drained bool
}

// holding returns what the replica has of region r, and makes that durable.
func (s *Replica) holding(r stamp.Region) wire.Holding {
	if s.savedWatermark[r] != s.watermark[r] {
		s.saveMeta()
	}
	s.env.Promised = true
	o := &s.origins[r]
	// History cannot end inside a gap, where replaced versions are missing.
	extent := wire.Extent{Watermark: s.watermark[r], Shown: max(s.env.Cut[r], s.store.Horizon[r], s.gap.High[r])}
	return wire.Holding{Origin: r, Epoch: o.epoch, Held: o.held(), Extent: extent}
}

// ended reports whether the replica holds all that is left of region r's history.
func (s *Replica) ended(r stamp.Region, watermark stamp.Time) bool {
	return s.env.Sealed&(1<<r) != 0 && watermark >= s.env.Final[r]
}

// pollRetired begins a round for each retired region that has not ended here.
func (s *Replica) pollRetired() {
	for r := range regionsIn(s.env.Retired) {
		p := &s.origins[r].poll
		if s.ended(r, s.watermark[r]) || s.env.Mono-p.at < pollEvery {
			continue
		}
		*p = poll{at: s.env.Mono, mine: s.holding(r), awaited: slices.Collect(s.witnesses)}
		p.mine.Ask, p.mine.Round = true, s.env.Rand.Uint64()
		p.shown = p.mine.Shown
		for _, node := range p.awaited {
			s.send(node, &p.mine)
		}
	}
}

func (s *Replica) onHolding(from topology.NodeID, m *wire.Holding) {
	r := m.Origin
	if s.phase != wire.Active || s.env.Retired&(1<<r) == 0 {
		return
	}
	if m.Ask {
		answer := s.holding(r)
		answer.Round = m.Round
		s.send(from, &answer)
		return
	}
	p := &s.origins[r].poll
	i := slices.Index(p.awaited, from)
	if i < 0 || m.Round != p.mine.Round {
		return
	}
	switch {
	case holdsMore(m, &p.mine):
		// The nearest answers first, and one source is enough.
		if !p.fetching {
			p.fetching = true
			s.want(from, r)
		}
	case s.env.Sealed&(1<<r) != 0 || !holdsMore(&p.mine, m):
		p.awaited, p.shown = slices.Delete(p.awaited, i, i+1), max(p.shown, m.Shown)
		p.drained = len(p.awaited) == 0
	}
	if p.drained && s.env.Sealed&(1<<r) != 0 && !s.ended(r, s.watermark[r]) {
		s.giveUpRest(r)
	}
}

// giveUpRest records as lost what no replica of the shard has of region r, though
// other shards have shown what came later. The cut passes a group that is out, and
// a restart forgets the last watermarks. Replicas that do this at once do the same.
func (s *Replica) giveUpRest(r stamp.Region) {
	o, final := &s.origins[r], s.env.Final[r]
	loss := wire.Loss{At: max(final+MaxLead, o.loss.At+1), Recovered: s.watermark[r], Epoch: o.epoch, Held: o.held()}
	loss.Hides = loss.At
	if o.loss.At != 0 {
		loss.Recovered = min(loss.Recovered, o.loss.Recovered)
	}
	s.leaveEpoch(r, &loss)
	s.setMark(r, &wire.Mark{Epoch: o.epoch + 1, Watermark: final, Loss: loss})
	s.saveMeta()
}

// holdsMore reports whether a has something that b lacks.
func holdsMore(a, b *wire.Holding) bool {
	if a.Epoch != b.Epoch {
		return a.Epoch > b.Epoch
	}
	return a.Watermark > b.Watermark || !b.Held.Covers(a.Held)
}

// TakeDrained returns the retired regions whose poll has ended since the last call.
func (s *Replica) TakeDrained() (drained []wire.Drained) {
	for r := range regionsIn(s.env.Retired &^ s.env.Sealed) {
		if p := &s.origins[r].poll; p.drained {
			p.drained = false
			drained = append(drained, wire.Drained{Origin: r, Extent: wire.Extent{Watermark: p.mine.Watermark, Shown: p.shown}})
		}
	}
	return drained
}

// doneWith reports whether no write of retired region r is left to settle or to
// commit again. Until then the replica's stable time does not pass that region's.
func (s *Replica) doneWith(r stamp.Region) bool {
	final := s.env.Final[r]
	return s.ended(r, s.watermark[r]) && (s.stable > final || s.store.Horizon[r] >= final && !s.store.WaitsFor(r))
}

// dropBeyondSeals frees the writes that no view will ever show.
func (s *Replica) dropBeyondSeals() {
	if s.env.Sealed == 0 {
		return
	}
	s.env.Clamp(&s.store.Horizon)
	s.env.Clamp(&s.gap.High)
	if s.phase != wire.Active {
		return
	}
	for r := range regionsIn(s.env.Sealed) {
		final := s.env.Final[r]
		for _, e := range s.store.TakeStuck(r, final, dropTogether) {
			if e.Deps[r] > final || e.From > final {
				continue
			}
			// It was made in time and stored late. Reads may have shown it, and
			// no watermark promises that other replicas have it.
			kept := *e
			kept.Safe = final
			s.store.Add(&kept)
			// If not, a restart has replayed it, and others may have purged its rival.
			if s.stable <= final {
				s.commitAgain(&kept)
			}
		}
	}
}
