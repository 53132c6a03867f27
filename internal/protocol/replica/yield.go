package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A replica whose machine is starved puts its own group first.
//
// Most of its work is other regions' writes, which its peers have too. Pushed at it, they would queue for
// seconds in front of its peers' entries and reports, and after a crash the group needs those for every call.
// So it yields: it has its direct streams stand by, and pulls those writes from one peer, pullSpan of them
// in each round trip. The slower it runs, the fewer it gets, and no more than that ever wait for it.
// It falls behind meanwhile, leaves reads to its peers, and catches up once it has the time.
//
// Only a replica that is far worse off than both its peers yields, so a group that is all busy goes on as it is.
// No promise rests on this. See journal/decisions/repair/a-starved-replica-yields.md.
type hunger struct {
	// feeder is one more than the peer that it pulls from, or zero.
	feeder int
	// It has been the starved one of its group from starvedSince to starvedAt.
	starvedSince, starvedAt stamp.Time
}

const (
	// A replica is starved once its ticks have been leastStrain late, and strainRatio times as late as any peer's, for starvedAfter.
	leastStrain, strainRatio, starvedAfter = 8 * ms, 3, 250 * ms
	// A pull brings pullSpan of a region's writes, or leastPull entries if those are more.
	pullSpan, leastPull = 128 * ms, 16
)

func (s *neighbours) yields() bool { return s.feeder != 0 }

// starved reports whether it has just been far worse off than its live peers.
func (s *neighbours) starved() bool { return s.starvedAt != 0 && s.env.Mono-s.starvedAt < starvedAfter }

// starvedAlone reports whether it has two peers too, which can do without it.
func (s *neighbours) starvedAlone() bool { return s.starved() && s.LivePeers() == 2 }

// judgeHunger runs at each tick.
func (s *neighbours) judgeHunger() {
	if s.env.Strain < leastStrain && !s.yields() {
		return
	}
	mono, feeder, worst := s.env.Mono, 0, stamp.Time(0)
	for _, j := range s.others() {
		p := &s.peers[j]
		if !p.reported || !s.expects(j) {
			continue
		}
		if p.progress.Yields && p.progress.Strain >= s.env.Strain { // the cut needs one of the two
			s.hunger = hunger{}
			return
		}
		if worst = max(worst, p.progress.Strain); s.mayFeed(j) && (feeder == 0 || s.prefers(j, feeder-1)) {
			feeder = j + 1
		}
	}
	if s.env.Strain >= max(leastStrain, strainRatio*worst) {
		if s.env.TickDueAt-s.starvedAt > starvedAfter {
			s.starvedSince = mono
		}
		s.starvedAt = mono
	}
	switch {
	case s.yields() && mono-s.starvedAt > leastProbation && !s.trails(s.feeder-1):
		s.hunger = hunger{}
	case s.yields() || s.starvedAt == mono && mono-s.starvedSince >= starvedAfter:
		s.feeder = feeder
	}
}

func (s *neighbours) mayFeed(j int) bool { return s.expects(j) && !s.peers[j].progress.Yields }

// prefers reports whether peer j is to feed the replica, and not the other. The shards take them in turn.
func (s *neighbours) prefers(j, other int) bool {
	return s.feeder == j+1 || s.feeder != other+1 && s.shard%2 == 1
}

// trails reports whether peer j has more of some region's writes than one pull would bring.
func (s *neighbours) trails(j int) bool {
	for r := range s.remotes {
		if s.peers[j].progress.Watermark[r]-s.watermark[r] > pullSpan {
			return true
		}
	}
	return false
}

// pull asks the feeder for the next of region r's writes, and reports whether they come that way. Those of
// a region that the feeder does not hear, or of which this replica carries the backlog, are sought as usual.
func (s *repair) pull(r stamp.Region) bool {
	o, j, mono := &s.origins[r], s.neighbours.feeder-1, s.env.Mono
	if j < 0 || s.neighbours.peers[j].progress.Watermark[r] < max(s.env.Now-2*staleAfter, s.watermark[r]-standbyAfter) {
		if o.pulled {
			o.pulled = false
			s.dismiss(&o.near, r)
		}
		return false
	}
	s.dismiss(&o.detour, r)
	o.spared, o.outrunAt = true, mono
	o.tell(true, mono)
	// Whatever another source has sent would come twice.
	if o.standbyAt == 0 && !s.neighbours.silent(r) {
		s.dismiss(&o.near, r)
		return true
	}
	for _, other := range s.others() {
		if s.id.Members[other].Node == o.near.node && mono-o.near.askedAt < longestQueue && s.neighbours.mayFeed(other) {
			j = other
		}
	}
	node, mine := s.id.Members[j].Node, s.watermark[r]
	fresh := !o.pulled || node != o.near.node
	o.pulled = true
	if fresh {
		s.env.Counters.countRepair(Outrun)
	}
	span := pullSpan
	if s.neighbours.LivePeers() < 2 && s.neighbours.starved() { // every call of the group waits for this replica
		span /= 8
	}
	if fresh || o.near.until-mine < span/2 || mono-o.near.askedAt > lease/4 || o.missed == node {
		o.near = help{node, mono, mine + span}
		s.wantUntil(node, r, wire.AllLogs, o.near.until)
	}
	return true
}

// passYielder lets the regional cut go by the one sound replica that a crash has left beside one that yields.
// The whole region would otherwise fall behind with that one, and refuse every session that came from another.
func (s *neighbours) passYielder(reach, mine *stamp.Vector) {
	if s.LivePeers() != 1 {
		return
	}
	for _, j := range s.others() {
		if p := &s.peers[j].progress; s.hears(j) && (s.yields() || p.Yields) {
			for r := range s.remotes {
				reach.Raise(r, max(mine[r], p.Watermark[r])-silence)
			}
		}
	}
}

// unacked returns how many entries are on their way to a subscriber, as far as it has said.
func (sub *subscription) unacked() (n int) {
	for j, sent := range sub.sent {
		n += int(sent - min(sent, sub.acked[j]))
	}
	return n
}
