package replica

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// A replica takes another region's writes from one source at a time.
//
// That is its counterpart, unless a local peer has them well before the counterpart can offer them.
// The counterpart's machine is then starved, or the link is slow, or this machine reads it last. To ask
// the peer as well would bring every write twice, to or from the one machine that can least afford it.
// So the direct stream is told to stand by. It goes on saying how far it could go, and gets its turn
// back once it has kept up for a while, or as soon as the peers do worse. That takes a round trip between
// the regions, so only a stream that has gone on delivering late is told. One that was silent goes on as it is.
//
// Only a peer whose own direct stream works is relied on, so the three cannot wait for each other.
// No promise rests on this. See journal/decisions/repair/late-is-not-lost.md.
type sourcing struct {
	// offered is the furthest that the counterpart has sent, or has said that it could, and offeredAt when that last rose.
	offered, offeredAt stamp.Time
	// spared says that a peer is asked in its place, and outrunAt is when a peer was last well ahead of it.
	spared   bool
	outrunAt stamp.Time
	// toldToStandBy says that it has been late for too long. Its present run of late deliveries is from lateSince to lateTill.
	toldToStandBy       bool
	lateSince, lateTill stamp.Time
}

// sparedFor is how long a direct stream must keep up before it is used again. A starved machine does that for moments.
// It stands by once it has been late for standbyAfter, which is longer than the end of a pause takes.
const sparedFor, standbyAfter = 2 * stamp.Second, stamp.Second

func (o *sourcing) noteOffer(watermark, mono stamp.Time) {
	if watermark <= o.offered {
		return
	}
	if mono-o.offeredAt > standbyAfter {
		o.lateSince = mono
	}
	o.offered, o.offeredAt = watermark, mono
}

// spareDirect takes region r's writes from a peer in place of the direct stream, if it should, and reports whether it does.
func (s *repair) spareDirect(r stamp.Region) bool {
	o, lead := &s.origins[r], silentAfter+s.env.Tuning.Stream
	if !o.spared && (o.offered == 0 || s.env.Now-o.offered < lead) {
		return false
	}
	lead += s.neighbours.helpTakes() // links that are all late are read in any order
	helper, best := s.bestPeer(r, 1<<r)
	// A replica that is far behind has a backlog on its way; see awaitsBacklog.
	if best-o.offered > lead && (o.spared || s.env.Now-s.watermark[r] < staleAfter) {
		if s.env.Mono-o.lateTill > standbyAfter/2 {
			o.lateSince = s.env.Mono
		}
		o.outrunAt, o.lateTill = s.env.Mono, s.env.Mono
	}
	lasts := lateEnds
	if o.toldToStandBy {
		lasts = sparedFor
	}
	spared := o.outrunAt != 0 && s.env.Mono-o.outrunAt < lasts && o.offered-best < lead && s.env.Now-best < 2*staleAfter
	standBy := spared && (o.toldToStandBy || min(o.lateTill, o.offeredAt)-o.lateSince >= standbyAfter)
	if o.spared = spared; standBy != o.toldToStandBy {
		o.toldToStandBy, o.wantedAt = standBy, 0
	}
	if !spared {
		o.outrunAt = 0
		return false
	}
	if helper != o.near.node {
		s.dismiss(&o.near, r)
	}
	s.askHelp(Outrun, helper, r, stamp.Never, 0)
	s.dismiss(&o.detour, r)
	return true
}
