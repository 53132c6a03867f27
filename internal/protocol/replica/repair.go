package replica

import (
	"cmp"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// repair subscribes to the writes that the replica lacks.
type repair struct {
	repairUses

	// needed is the most that a waiting read needs of each region.
	needed stamp.Vector
}

// repairing is how a replica gets a region's writes when its direct stream fails it: from
// a local peer, or by a detour through a counterpart in a third region.
//
// Whatever it asks for while the direct stream is only slow arrives twice, and direct streams
// are slow when there is no room for that. So it asks only once somebody is
// held up, and only as far as they need.
type repairing struct {
	// direct is the last watermark that the counterpart vouched for.
	direct   stamp.Time
	directAt stamp.Time
	// spacing follows the longer of the recent waits between its messages, and
	// patience is how long the next may take.
	spacing, patience stamp.Time
	// near and detour are the peer and the third region last asked.
	near, detour help
	// peerFedAt is when a local peer last moved the watermark.
	peerFedAt stamp.Time
	// detoured is the highest watermark that a third region was asked at.
	detoured stamp.Time
	// standbyAt is when the direct stream last said that it stands by, if it still does.
	standbyAt stamp.Time
	// outdoneAt is since when a neighbour is ahead of this replica, which is far behind.
	outdoneAt stamp.Time
	// pulled says that the replica yields, and asks near for a little at a time.
	pulled bool
	sourcing
}

type help struct {
	node           topology.NodeID
	askedAt, until stamp.Time
}

// delivered notes entries from the counterpart.
func (f *repairing) delivered(watermark stamp.Time, env *Env) {
	f.direct, f.standbyAt = max(f.direct, watermark), 0
	f.heard(watermark, env)
}

// heard notes any message of the direct stream.
func (f *repairing) heard(watermark stamp.Time, env *Env) {
	f.noteOffer(watermark, env.Mono)
	// One pause must not be taken for the usual wait.
	if wait := min(env.Mono-f.directAt, 4*f.patience, maxPatience); wait > f.spacing {
		f.spacing += (wait - f.spacing) / 4
	} else {
		f.spacing -= (f.spacing - wait) * wait / spacingMemory
	}
	f.directAt = env.Mono
	// A direct stream that had a queue when it last spoke has probably not died.
	f.patience = min(max(2*f.spacing, env.Now-f.offered-maxTrip/2, minPatience), maxPatience)
}

// seek asks neighbours for region r's writes, if its direct stream holds anybody up.
func (s *repair) seek(r stamp.Region) {
	if s.pull(r) || s.spareDirect(r) || s.takeFromCarrier(r) {
		return
	}
	f, mine := &s.origins[r].repairing, s.watermark[r]
	takes := s.neighbours.helpTakes()
	patience := f.patience + takes
	late, waiting, failing := s.env.TickDueAt-f.directAt > patience, s.needed[r] > mine, s.neighbours.failing(r)
	old := s.env.Now-mine > staleAfter
	if !old {
		f.outdoneAt = 0
	}
	if !late && !waiting && !failing && !old {
		if f.direct >= mine-patience {
			s.dismiss(&f.near, r)
			s.dismiss(&f.detour, r)
		}
		return
	}
	helper, best := s.bestPeer(r, 0)
	detour, detoured := s.bestDetour(r, failing)
	if old && s.awaitsBacklog(r, max(best, detoured)) {
		// Its direct stream delivers, and yet the other two leave it behind.
		if f.outdoneAt != 0 && s.env.Cut[r]-mine > staleAfter/2+takes && s.env.Mono-max(f.outdoneAt, f.near.askedAt) > overtakeEvery {
			s.askHelp(Backlog, helper, r, best, 0)
		}
		return
	}
	switch {
	case late && s.neighbours.silent(r) && (best > mine || s.env.Mono-f.peerFedAt < 2*patience && best >= mine-2*patience):
		// A peer that is only level is still needed while it is the one feeding us.
		s.askHelp(StreamSilent, helper, r, max(best, mine)+lease/4, lease/2)
	case best <= mine+patience:
		// The three streams leave at different moments, so one of the peers is nearly always ahead by less than that.
	case waiting:
		s.askHelp(ReadWaits, helper, r, min(s.needed[r], best+2*patience), 0)
	case late && s.neighbours.reach(r) <= mine:
		// The regional cut waits for this replica, since the third is no further.
		s.askHelp(CutWaits, helper, r, best, patience)
	}
	if s.askHelp(Detour, detour, r, stamp.Never, 0) {
		f.detoured = detoured
	}
}

// restartGrace is for a link that has come back. Its backlog is paced, and the shards take
// turns, so this one's first step may be some time in coming.
func (f *repairing) restartGrace(mono stamp.Time) {
	if f.outdoneAt != 0 {
		f.outdoneAt = mono
	}
}

// awaitsBacklog reports whether a replica that is far behind should leave it to its
// direct stream. After a partition or a pause, a neighbour is often seen to be ahead just
// before the direct stream is back, and both would send the whole backlog.
func (s *repair) awaitsBacklog(r stamp.Region, best stamp.Time) bool {
	f := &s.origins[r].repairing
	if best <= s.watermark[r] {
		f.outdoneAt = 0
		return true
	}
	f.outdoneAt = cmp.Or(f.outdoneAt, s.env.Mono)
	return s.env.Mono-max(f.outdoneAt, f.directAt) < backlogGrace || f.directAt > f.outdoneAt && !s.neighbours.silent(r)
}

// bestPeer returns the live peer that holds most of region r's writes, and how
// far. The last one asked is kept while it is nearly as good, or both would send.
// It leaves out those whose direct stream from a region in the mask does not deliver.
func (s *repair) bestPeer(r stamp.Region, mask uint8) (helper topology.NodeID, best stamp.Time) {
	f := &s.origins[r].repairing
	var top stamp.Time
	for _, j := range s.others() {
		node, watermark := s.id.Members[j].Node, s.neighbours.peers[j].progress.Watermark[r]
		score, late := watermark, 2*s.neighbours.peers[j].lateness.by
		if node == f.near.node && f.near.until > s.watermark[r] && s.env.Mono-f.near.askedAt < lease+late {
			score += f.patience/2 + min(late, s.neighbours.helpTakes())
		}
		if s.neighbours.expects(j) && s.neighbours.peers[j].progress.Silent&mask == 0 && watermark != 0 && score > top {
			helper, best, top = node, watermark, score
		}
	}
	return helper, best
}

// bestDetour returns the counterpart in a third region that holds most of region
// r's writes, and how far, if no replica of the group has a working direct stream.
func (s *repair) bestDetour(r stamp.Region, failing bool) (helper topology.NodeID, best stamp.Time) {
	if !failing {
		return 0, 0
	}
	f := &s.origins[r].repairing
	for _, j := range s.others() {
		// Peers that all hang on a detour would each wait for another to renew it.
		if p := &s.neighbours.peers[j]; s.env.TickDueAt-p.heard < f.patience+2*nodeview.IdleBeat+p.lateness.by && p.progress.Silent&(1<<r) == 0 {
			return 0, 0
		}
	}
	// A region that is cut off from everyone leaves no subscription standing,
	// which would bring its whole backlog a second time. While the direct stream still
	// delivers, the way round is slower, and is only kept ready.
	if s.neighbours.silent(r) {
		best = max(f.direct, min(f.detoured, s.watermark[r]))
	}
	return s.bestThird(r, best)
}

// bestThird returns the counterpart in a third region that holds most of region r's writes, and how far, if that
// is past beyond. Their reports come seldom and at different moments, so the one in use is allowed for that.
func (s *repair) bestThird(r stamp.Region, beyond stamp.Time) (helper topology.NodeID, best stamp.Time) {
	var top stamp.Time
	for q := range s.remotes {
		via := &s.origins[q].inboundStream
		watermark := via.far.Watermark[r]
		score := watermark
		if o := &s.origins[r]; o.spared && via.farNode == o.detour.node {
			score += renewEvery
		}
		if q != r && s.env.Mono-via.farAt < silence && watermark > beyond && score > top {
			helper, best, top = via.farNode, watermark, score
		}
	}
	return helper, best
}

// askHelp has node send region r's writes at least as far as need. It asks for
// a margin more, so that it need not ask again at once.
func (s *repair) askHelp(why Cause, node topology.NodeID, r stamp.Region, need, margin stamp.Time) bool {
	h := &s.origins[r].near
	if why == Detour {
		h = &s.origins[r].detour
	}
	age := s.env.Mono - h.askedAt
	covered := node == h.node && need <= h.until && age <= lease/4 && s.origins[r].missed != node
	spacing := s.env.Tuning.Heartbeat
	if node.Region() != s.home {
		spacing = nodeview.IdleBeat
	}
	if node == 0 || covered || age < spacing {
		return false
	}
	if node != h.node || h.until != stamp.Never || age > lease { // or else it only renews
		s.env.Counters.countRepair(why)
	}
	*h = help{node, s.env.Mono, need + margin}
	s.wantUntil(node, r, wire.AllLogs, h.until)
	return true
}

// dismiss ends a subscription that the direct stream has made needless.
func (s *repair) dismiss(h *help, r stamp.Region) {
	if h.until > s.watermark[r] && s.env.Mono-h.askedAt < lease {
		h.until = 0
		s.wantUntil(h.node, r, 0, 0)
	}
}

// stop says that no read waits any more.
func (s *repair) stop() {
	s.needed = stamp.Vector{}
}

func (s *repair) want(node topology.NodeID, r stamp.Region) {
	s.wantUntil(node, r, wire.AllLogs, stamp.Never)
}

func (s *repair) wantUntil(node topology.NodeID, r stamp.Region, logs uint8, until stamp.Time) {
	o, m := &s.origins[r], &s.env.want
	*m = wire.Subscribe{Origin: r, Epoch: o.epoch, Held: o.held(), Logs: logs, Until: until, Rewind: o.missed == node}
	m.Standby = o.toldToStandBy && node.Region() == r && s.phase == wire.Active
	m.Paced = o.pulled && node == o.near.node && until != 0
	m.Watermark, m.Purged, m.Absent, m.Depended = s.watermark[r], s.purged, s.neighbours.absent(), s.env.Restarts.Depended[r]
	for j := range o.logs {
		m.HeldBranches[j] = o.logs[j].branch()
	}
	if m.Rewind {
		o.missed = 0
	}
	s.send(node, m)
}

// takeFromCarrier subscribes to the peer that gets region r's backlog, and
// reports whether this replica's direct stream stands by.
func (s *repair) takeFromCarrier(r stamp.Region) bool {
	f := &s.origins[r].repairing
	if s.env.Mono-f.standbyAt > silence {
		return false
	}
	if helper, best := s.bestPeer(r, 0); best > s.watermark[r] || s.env.Mono-f.peerFedAt < silence {
		s.askHelp(Backlog, helper, r, stamp.Never, 0)
	}
	return true
}

// follow subscribes to all that a peer holds.
func (s *repair) follow(node topology.NodeID) {
	s.want(node, s.home)
	for r := range s.remotes {
		s.want(node, r)
	}
}
