package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/topology"
	"github.com/waypoint-cache/waypoint/internal/versions"
	"github.com/waypoint-cache/waypoint/internal/wire"
)

// streams is the sending side of replication between regions, and of repair.
// Both are subscriptions: entries, with the watermark that vouches for them,
// are valid whoever delivers them.
type streams struct {
	subs []subscription
	// farDue says that subscribers in other regions are due a message.
	farDue bool
}

type subscription struct {
	node   topology.NodeID
	origin stamp.Region
	logs   uint8
	// acked is what the subscriber last said it holds.
	sent, acked wire.Positions
	vouched     stamp.Time
	renewed     stamp.Time
	backlog     bool
}

// lease is how long a subscription for repair lasts unless it is renewed.
const lease = 400 * ms

// direct reports whether sub is a plane: this region's writes going to the
// same seat of another. A plane outlives a partition, so that it resumes
// without a round trip.
func (s *Seat) direct(sub *subscription) bool {
	if sub.origin != s.home || sub.node.Region() == s.home {
		return false
	}
	seat := s.env.Map.Group(sub.node.Region(), s.shard)[s.id.Seat]
	return seat.Holder.Node == sub.node || seat.Next.Node == sub.node
}

func (s *Seat) onWant(from topology.NodeID, m *wire.Want) {
	o := &s.origins[m.Origin]
	if s.phase == wire.Active && m.Origin == s.home && from.Region() != s.home && m.Epoch > o.epoch {
		s.stepDown() // this epoch is over, or slow clocks dated it before the last
	}
	if s.phase != wire.Active || m.Epoch > o.epoch {
		return
	}
	i := slices.IndexFunc(s.subs, func(sub subscription) bool { return sub.node == from && sub.origin == m.Origin })
	if i < 0 {
		i, s.subs = len(s.subs), append(s.subs, subscription{node: from, origin: m.Origin})
	}
	sub := &s.subs[i]
	if m.Rewind || sub.logs != m.Logs {
		sub.sent, sub.vouched = m.Held, 0
	}
	for j, held := range m.Held {
		sub.sent[j] = max(sub.sent[j], held)
	}
	sub.logs, sub.acked, sub.renewed = m.Logs, m.Held, s.env.Mono
	if m.Epoch < o.epoch || s.gone(sub) {
		s.subs = slices.Delete(s.subs, i, i+1)
		s.send(from, o.goneShip(m))
	}
	s.wake()
}

func (s *Seat) gone(sub *subscription) bool {
	for j, sent := range sub.sent {
		if sub.logs&(1<<j) != 0 && sent < s.origins[sub.origin].logs[j].base {
			return true
		}
	}
	return false
}

func (s *Seat) resumeStreams(node topology.NodeID) {
	for i := range s.subs {
		if sub := &s.subs[i]; sub.node == node {
			sub.sent, sub.vouched, sub.backlog = sub.acked, 0, true
		}
	}
	if node.Region() != s.home {
		s.origins[node.Region()].wantedAt = 0
	}
}

// dropLapsed ends subscriptions that were not renewed, or can no longer be served.
func (s *Seat) dropLapsed() {
	kept := s.subs[:0]
	for i := range s.subs {
		if sub := &s.subs[i]; (s.env.Mono-sub.renewed < lease || s.direct(sub)) && !s.gone(sub) {
			kept = append(kept, *sub)
		}
	}
	s.subs = kept
}

func (s *Seat) flushStreams() (backlog bool) {
	for i := range s.subs {
		if sub := &s.subs[i]; s.farDue || sub.backlog || sub.node.Region() == s.home {
			s.ship(sub)
			backlog = backlog || sub.backlog
		}
	}
	s.farDue = false
	return backlog
}

// ship sends a subscriber what it lacks, as far as its link has room.
func (s *Seat) ship(sub *subscription) {
	o := &s.origins[sub.origin]
	room := s.env.Out.Room(sub.node)
	if sub.backlog = room == 0; room <= 0 || s.gone(sub) {
		return
	}
	m := &s.env.ship
	*m = wire.Ship{Origin: sub.origin, Epoch: o.epoch}
	moved := false
	for j := range o.logs {
		l, run := &o.logs[j], &m.Runs[j]
		if sub.logs&(1<<j) == 0 {
			continue
		}
		*run = wire.Run{Prev: min(sub.sent[j], l.firm), Last: l.firm}
		lacking := l.committed(sub.sent[j])
		var covered int
		if sub.node.Region() != s.home && len(lacking) >= s.env.Tuning.CompactAfter {
			run.Entries, covered = s.compact(lacking, &room)
		} else {
			run.Entries = fitting(lacking, &room)
			covered = len(run.Entries)
		}
		if covered < len(lacking) {
			sub.backlog, run.Last = true, lacking[covered].Seq-1
		}
		if uint64(len(run.Entries)) != run.Last-run.Prev {
			m.Skipped.Merge(&s.store.Horizon)
			m.Skipped.Merge(&s.gap.High)
		}
		moved = moved || run.Last > run.Prev
		sub.sent[j] = max(sub.sent[j], run.Last)
	}
	if !sub.backlog && sub.logs == wire.AllLogs {
		m.Watermark = s.watermark[sub.origin]
	}
	if moved || m.Watermark > sub.vouched {
		sub.vouched = max(sub.vouched, m.Watermark)
		s.send(sub.node, m)
	}
}

// compact leaves out the entries that a settled version has replaced, and
// returns what is left of the first covered entries.
func (s *Seat) compact(entries []*versions.Entry, room *int) (kept []*versions.Entry, covered int) {
	for i, e := range entries {
		if *room <= 0 || s.env.CompactVisits <= 0 {
			return kept, i
		}
		s.env.CompactVisits--
		if !s.store.Replaced(e) {
			kept = append(kept, e)
			*room -= wireBytes(e.Key, e.Value)
		}
	}
	return kept, len(entries)
}
