package replica

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// A replica takes another region's writes from one source at a time.
//
// That is its counterpart, unless a local peer has them well before the counterpart can offer them.
// The counterpart's machine is then starved, or the link is slow, or this machine reads it last. To ask
// the peer as well would bring every write twice, to or from the one machine that can least afford it.
// So the direct stream is told to stand by. It goes on saying how far it could go, and gets its turn
// back once it has kept up for a while, or as soon as the peers do worse.
//
// Only a peer whose own direct stream works is relied on, so the three cannot wait for each other.
// No promise rests on this. See journal/decisions/repair/late-is-not-lost.md.
type sourcing struct {
	// offered is the furthest that the counterpart has sent, or has said that it could.
	offered stamp.Time
	// spared says that it has been told to stand by, and outrunAt is when a peer was last well ahead of it.
	spared   bool
	outrunAt stamp.Time
}

// sparedFor is how long a direct stream must keep up before it is used again. A starved machine does that for moments.
const sparedFor = 2 * stamp.Second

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
		o.outrunAt = s.env.Mono
	}
	spared := o.outrunAt != 0 && s.env.Mono-o.outrunAt < sparedFor && o.offered-best < lead && s.env.Now-best < 2*staleAfter
	if spared != o.spared {
		o.spared, o.wantedAt = spared, 0
	}
	if !spared {
		o.outrunAt = 0
		return false
	}
	if helper != o.near.node {
		s.dismiss(&o.near, r)
	}
	s.askHelp(&o.near, helper, r, stamp.Never, 0)
	s.dismiss(&o.detour, r)
	return true
}
