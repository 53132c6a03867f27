package replica

import (
	"cmp"

	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/topology"
	"github.com/waypoint-cache/waypoint/internal/wire"
)

// feed is the receiving side of one other region's writes. They come from the
// counterpart there. A seat that falls behind takes them from any neighbour
// that is ahead: a local peer first, then a counterpart in a third region.
type feed struct {
	// far is the counterpart's last Progress.
	far     wire.Progress
	farNode topology.NodeID
	farAt   stamp.Time
	// direct is the last watermark that the counterpart vouched for.
	direct   stamp.Time
	directAt stamp.Time
	// drainingSince is when it began to deliver a backlog, if it still does.
	drainingSince stamp.Time
	wantedAt      stamp.Time
	// near and relay are the peer and the third region last asked for repair.
	near, relay help
	// peerFedAt is when a local peer last moved the watermark.
	peerFedAt stamp.Time
	// missed is the sender of a run that did not follow what is held.
	missed topology.NodeID
}

type help struct {
	node    topology.NodeID
	askedAt stamp.Time
}

const (
	// renewEvery is how often a plane's subscription is renewed, which also
	// tells the sender where to resume.
	renewEvery = 100 * ms
	// peerLead is how far ahead of the plane a peer must be to be asked.
	peerLead = 30 * ms
	// relayAfter is how long a plane is silent before a third region is asked.
	relayAfter = 120 * ms
)

func (s *Seat) want(node topology.NodeID, r stamp.Region, logs uint8) {
	o := &s.origins[r]
	m := &wire.Want{Origin: r, Epoch: o.epoch, Held: o.held(), Logs: logs, Rewind: o.missed == node}
	if m.Rewind {
		o.missed = 0
	}
	s.send(node, m)
}

// counterparts yields the nodes that may be sitting in this seat in region r.
func (s *Seat) counterparts(r stamp.Region) func(yield func(topology.NodeID) bool) {
	return claimants(s.env.Map.Group(r, s.shard)[s.id.Seat])
}

func claimants(seat topology.Seat) func(yield func(topology.NodeID) bool) {
	return func(yield func(topology.NodeID) bool) {
		if seat.Holder.Node != 0 && !yield(seat.Holder.Node) {
			return
		}
		if seat.Next.Node != 0 && seat.Next.Node != seat.Holder.Node {
			yield(seat.Next.Node)
		}
	}
}

func (s *Seat) tickFeeds(stream bool) {
	for r := range s.remotes {
		s.repair(r)
	}
	if !stream {
		return
	}
	s.farDue = true
	s.dropLapsed()
	m := &s.env.progress
	*m = wire.Progress{Seat: s.id.Seat, Watermark: s.watermark, Gap: s.gap, Stable: s.stable, Full: s.env.Full}
	var silent uint8
	for r := range s.remotes {
		if s.silent(r) {
			silent |= 1 << r
		}
		if s.failing(r) {
			m.Silent |= 1 << r
		}
	}
	for _, j := range s.others() {
		s.send(s.id.Members[j].Node, m)
	}
	m.Stable, m.Full, m.Silent = s.groupStable(), s.groupFull(), silent
	for r := range s.remotes {
		if f := &s.origins[r].feed; s.env.Mono-f.wantedAt >= renewEvery {
			f.wantedAt = s.env.Mono
			for node := range s.counterparts(r) {
				s.send(node, m)
				s.want(node, r, wire.AllLogs)
			}
		}
	}
}

// repair asks neighbours for region r's writes if the plane is not keeping up.
func (s *Seat) repair(r stamp.Region) {
	f := &s.origins[r].feed
	mine, silent := s.watermark[r], s.silent(r)
	var helper topology.NodeID
	var best stamp.Time
	relay := s.failing(r)
	for _, j := range s.others() {
		p := &s.peers[j]
		if s.env.Mono-p.heard >= 2*IdleBeat+peerLead {
			continue
		}
		if p.progress.Watermark[r] > best {
			helper, best = s.id.Members[j].Node, p.progress.Watermark[r]
		}
		// Peers that all hang on a relay would each wait for another to renew it.
		relay = relay && p.progress.Silent&(1<<r) != 0
	}
	// A peer that is only level is still needed while it is the one feeding us.
	urgent := best > mine && (s.needed[r] > mine || silent)
	// A backlog vouches for nothing until its end. Asking meanwhile would only
	// bring the same entries twice.
	lagging := best > f.direct+peerLead && (silent || s.env.Mono-f.drainingSince > stamp.Second)
	if (lagging || urgent) && best >= mine-peerLead && (!silent || best > mine || s.peerFed(r)) {
		s.askHelp(&f.near, helper, r)
	}
	if !relay {
		return
	}
	if helper, best = 0, f.direct; !silent {
		best = 0 // the way round is slower, and is only kept ready
	}
	for q := range s.remotes {
		if via := &s.origins[q].feed; q != r && s.env.Mono-via.farAt < silence && via.far.Watermark[r] > best {
			helper, best = via.farNode, via.far.Watermark[r]
		}
	}
	s.askHelp(&f.relay, helper, r)
}

// silent reports whether region r's plane has stopped delivering.
func (s *Seat) silent(r stamp.Region) bool { return s.env.Mono-s.origins[r].directAt > relayAfter }

// failing reports whether region r's plane has stopped, or soon will: a counterpart
// that hears nothing from here is on a link that is about to time out.
func (s *Seat) failing(r stamp.Region) bool {
	f := &s.origins[r].feed
	return s.silent(r) || f.far.Silent&(1<<s.home) != 0 && f.drainingSince == 0
}

// askHelp starts or renews a subscription for repair, if that is due.
func (s *Seat) askHelp(h *help, node topology.NodeID, r stamp.Region) {
	age := s.env.Mono - h.askedAt
	if node != 0 && age >= IdleBeat && (node != h.node || s.origins[r].missed == node || age > lease/4) {
		*h = help{node, s.env.Mono}
		s.env.Counters.Repairs++
		s.want(node, r, wire.AllLogs)
	}
}

// peerFed reports whether a local peer has lately moved region r's watermark.
func (s *Seat) peerFed(r stamp.Region) bool { return s.env.Mono-s.origins[r].peerFedAt < relayAfter }

func (s *Seat) onProgress(from topology.NodeID, m *wire.Progress) {
	if r := from.Region(); r != s.home && m.Seat == s.id.Seat {
		f := &s.origins[r].feed
		f.far, f.farNode, f.farAt = *m, from, s.env.Mono
	} else if m.Seat != s.id.Seat && s.id.Members[m.Seat].Node == from {
		s.peers[m.Seat].progress = *m
	}
}

func (s *Seat) onShip(from topology.NodeID, m *wire.Ship) {
	r, o := m.Origin, &s.origins[m.Origin]
	near := from.Region() == s.home
	if m.Epoch < o.epoch || r == s.home && !near {
		return
	}
	if m.Gone || m.Epoch > o.epoch {
		s.copyFor(from, m)
		return
	}
	if m.Skipped != (stamp.Vector{}) {
		s.openGap(r, &m.Skipped)
	}
	whole := true
	for j := range m.Runs {
		run := &m.Runs[j]
		if r == s.home && j == s.id.Seat && s.phase == wire.Active || !committed(run) {
			whole = false
			continue
		}
		if r == s.home && run.Last > o.logs[j].firm {
			// Holding these counts as acknowledging them, and it starts now.
			s.peers[j].late, s.env.Promised = s.closed+1, true
		}
		if !s.take(r, j, run) {
			whole, o.missed = false, from
		}
	}
	if from.Region() == r && !near {
		o.direct, o.directAt = max(o.direct, m.Watermark), s.env.Mono
		if o.drainingSince = cmp.Or(o.drainingSince, s.env.Mono); m.Watermark != 0 {
			o.drainingSince = 0
		}
	}
	if whole && m.Watermark > s.watermark[r] {
		if s.watermark[r] = m.Watermark; near {
			o.peerFedAt = s.env.Mono
		}
	}
	s.progressed()
}

func committed(run *wire.Run) bool {
	for _, e := range run.Entries {
		if e.Safe == 0 {
			return false
		}
	}
	return true
}

// progressed acts on whatever the seat has just come to hold.
func (s *Seat) progressed() {
	if s.phase == wire.Active {
		s.advance()
		s.wakeIfOwing()
	} else {
		s.finishTaking()
	}
}

// openGap notes that some of region r's writes past the watermark are left out,
// because versions within high replaced them.
func (s *Seat) openGap(r stamp.Region, high *stamp.Vector) {
	before, gap := s.gap, wire.Gap{High: *high}
	gap.Low[r] = max(s.watermark[r], 1)
	if s.gap.Merge(&gap); s.gap != before {
		s.saveMeta()
	}
}

// Reach returns how far two seats of the group hold each region's writes, and
// the gaps that any of the three has.
func (s *Seat) Reach() (reach stamp.Vector, gap wire.Gap) {
	others := s.others()
	a, b := &s.peers[others[0]], &s.peers[others[1]]
	for r, mine := range s.watermark {
		x, y := a.progress.Watermark[r], b.progress.Watermark[r]
		reach[r] = max(min(mine, x), min(max(mine, x), y))
	}
	gap = s.gap
	gap.Merge(&a.progress.Gap)
	gap.Merge(&b.progress.Gap)
	return reach, gap
}
