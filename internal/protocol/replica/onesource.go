package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A replica takes another region's writes from one source at a time.
//
// That is its counterpart, unless a neighbour has them well before the counterpart can offer them. If that is a
// local peer, the counterpart's machine is starved, or this machine reads it last. If it is a third region, the
// link is slow. To ask the neighbour as well would bring every write twice, just where there is no room for that.
// So the direct stream is told to stand by. It goes on saying how far it could go, and gets its turn
// back once it has kept up for a while, or as soon as the neighbours do worse. That takes a round trip between
// the regions, so only a stream that has gone on delivering late is told. One that was silent goes on as it is.
//
// A slow link may have room for one of the three streams, and is then still the shortest way. So one of them
// stands by later than the others, whose replicas take its writes if it recovers.
//
// Only a peer whose own direct stream works is relied on, so the three cannot wait for each other.
// No promise rests on this. See journal/decisions/repair/late-is-not-lost.md and a-slow-link.md.
type sourcing struct {
	// offered is the furthest that the counterpart has sent, or has said that it could, and offeredAt when that last rose.
	offered, offeredAt stamp.Time
	// spared says that a neighbour is asked in its place, and outrunAt is when one was last well ahead of it.
	spared   bool
	outrunAt stamp.Time
	// toldToStandBy says that it has been late for too long. Its present run of late deliveries is from lateSince to lateTill.
	toldToStandBy       bool
	lateSince, lateTill stamp.Time
	// probation is how long it must then keep up, and returnedAt when it last got its turn back.
	probation, returnedAt stamp.Time
	// detourFailed says that this was because a third region did no better.
	detourFailed bool
}

const (
	// A direct stream stands by once it has been late for standbyAfter, which is longer than the end of a pause takes.
	// Two of the three that are late on a slow link do so after makeWayAfter, and so does one that has only just come back.
	standbyAfter, makeWayAfter = 750 * ms, 125 * ms
	// A starved machine keeps up for moments, and a slow link for as long as it is spared. So the probation
	// begins at leastProbation, and grows by probationGrowth whenever a stream is soon late again.
	leastProbation, mostProbation, probationGrowth = 2 * stamp.Second, 128 * stamp.Second, 4
)

func (o *sourcing) noteOffer(watermark, mono stamp.Time) {
	if watermark <= o.offered {
		return
	}
	if mono-o.offeredAt > standbyAfter {
		o.lateSince = mono
	}
	o.offered, o.offeredAt = watermark, mono
}

func (o *sourcing) noteOutrun(mono stamp.Time) {
	if mono-o.lateTill > leastProbation {
		o.lateSince = mono
	}
	o.outrunAt, o.lateTill = mono, mono
}

// onProbation reports whether the stream has lately got its turn back.
func (o *sourcing) onProbation(mono stamp.Time) bool { return mono-o.returnedAt < 2*o.probation }

// tell has the direct stream stand by, or take its turn back.
func (o *inboundStream) tell(standBy bool, mono stamp.Time) {
	switch {
	case standBy == o.toldToStandBy:
		return
	case !standBy:
		o.returnedAt, o.lateTill = mono, 0
	case o.onProbation(mono):
		o.probation = min(probationGrowth*o.probation, mostProbation)
	default:
		o.probation = leastProbation
	}
	o.toldToStandBy, o.wantedAt = standBy, 0
}

// spareDirect takes region r's writes from a neighbour in place of the direct stream, if it should, and reports whether it does.
func (s *repair) spareDirect(r stamp.Region) bool {
	o, mono, lead := &s.origins[r], s.env.Mono, silentAfter+s.env.Tuning.Stream
	if !o.spared && (o.offered == 0 || s.env.Now-o.offered < lead) {
		return false
	}
	lead += s.neighbours.helpTakes() // links that are all late are read in any order
	helper, best := s.bestSource(r, lead)
	why, mayTrail, patience := Outrun, lead, standbyAfter
	if helper != 0 && helper.Region() != s.home {
		why, mayTrail = Detour, lead+maxTrip
		if s.id.Replica != int(s.shard)%topology.Replicas {
			patience = makeWayAfter
		}
	}
	if o.onProbation(mono) {
		patience = makeWayAfter
	}
	if o.toldToStandBy { // or one that is late by about the lead would come and go
		lead /= 2
	}
	// A replica that is far behind has a backlog on its way; see awaitsBacklog.
	if best-o.offered > lead && (o.spared || s.env.Now-s.watermark[r] < staleAfter) {
		o.noteOutrun(mono)
	}
	lasts := lateEnds
	if o.toldToStandBy {
		lasts = o.probation
	}
	keepsUp := o.offered-best < mayTrail && s.env.Now-best < 2*staleAfter
	if o.toldToStandBy {
		o.detourFailed = why == Detour && !keepsUp
	}
	o.spared = o.outrunAt != 0 && mono-o.outrunAt < lasts && keepsUp
	o.tell(o.spared && (o.toldToStandBy || min(o.lateTill, o.offeredAt)-o.lateSince >= patience), mono)
	if !o.spared {
		o.outrunAt = 0
		return false
	}
	for _, h := range [...]*help{&o.near, &o.detour} {
		if h.node != helper {
			s.dismiss(h, r)
		}
	}
	s.askHelp(why, helper, r, stamp.Never, 0)
	return true
}

// bestSource returns the neighbour that could best stand in for region r's direct stream, and how far it has come.
// A third region must lead the local peers too, since reports of a busy machine are seldom fresh. It is left once one is level.
func (s *repair) bestSource(r stamp.Region, lead stamp.Time) (helper topology.NodeID, best stamp.Time) {
	o := &s.origins[r]
	helper, best = s.bestPeer(r, 1<<r)
	// A stream that has stopped is left to bestDetour.
	if !o.spared && s.neighbours.silent(r) || o.detourFailed && o.onProbation(s.env.Mono) {
		return helper, best
	}
	if o.spared && o.detour.until == stamp.Never {
		lead = 0
	}
	if third, far := s.bestThird(r, best+lead); third != 0 {
		return third, far
	}
	return helper, best
}

// bypassed reports whether region r's writes come to the whole group sooner by a detour. All that r says is then out of date.
func (s *neighbours) bypassed(r stamp.Region) bool {
	for _, j := range s.others() {
		if s.hears(j) && s.peers[j].progress.Silent&(1<<r) == 0 {
			return false
		}
	}
	o := &s.origins[r]
	return (o.spared || s.silent(r)) && s.watermark[r]-o.offered > silentAfter && s.env.Now-s.watermark[r] < strainedAt
}
