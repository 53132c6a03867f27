package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// neighbours is what the replica has heard from its two peers and from its counterparts in
// other regions, and what follows from that.
type neighbours struct {
	neighboursUses

	peers [topology.Replicas]peer
	hunger
	// keptBack is how far late peers have held the watermark back, as of keptBackAt.
	keptBack, keptBackAt stamp.Time
}

type peer struct {
	// sent and acked are positions in this replica's own log.
	sent, acked uint64
	// late bounds the stamps that this replica gave the peer's entries.
	late stamp.Time
	// closed is from the peer's last report whose entries are all held. Of the
	// reports after it, the first is kept so that a steady lag still makes
	// progress, and the last so that catching up skips the rest.
	closed      stamp.Time
	first, last report
	// told is the closed time last reported to the peer, and ask its last Ask.
	told     stamp.Time
	ask      uint64
	owed     bool // a Sync is due
	rewind   bool // a run from the peer was missed
	heard    stamp.Time
	rewound  stamp.Time
	probed   stamp.Time
	wanted   stamp.Time
	confirms bool // the peer knows this replica's present incarnation
	progress wire.Progress
	reported bool // progress has been set
	lateness lateness
}

type report struct {
	closed stamp.Time
	held   wire.Positions
	echo   uint64
	at     stamp.Time
}

// Listen judges how region r's writes are coming in, by an active replica or by nil.
func (e *Env) Listen(s *Replica, r stamp.Region) nodeview.Hearing {
	if s == nil {
		return e.Hear(r, nil)
	}
	return s.neighbours.listen(r)
}

func (s *neighbours) Serving() bool {
	if !s.current || s.watermark[s.home] < s.env.Now-staleAfter {
		return false
	}
	var short stamp.Time
	for r := range s.watermark {
		short |= s.watermark[r] + staleAfter - s.env.Cut[r]
	}
	return short >= 0 || s.behindOnlyWhereStarved()
}

// heldByAll returns how far both peers have acknowledged the own log.
func (s *neighbours) heldByAll() uint64 {
	others := s.others()
	return min(s.peers[others[0]].acked, s.peers[others[1]].acked)
}

// peerIsAhead reports whether a peer has far more of region r's writes. It gives them much
// sooner than another region can.
func (s *neighbours) peerIsAhead(r stamp.Region) bool {
	for _, j := range s.others() {
		if p := &s.peers[j]; p.progress.Watermark[r] > s.watermark[r]+stamp.Second && s.env.Mono-p.heard < silence {
			return true
		}
	}
	return false
}

// hearsBothPeers reports whether their reports are likely to come before a sync ends.
func (s *neighbours) hearsBothPeers() bool {
	others := s.others()
	return s.env.Mono-min(s.peers[others[0]].heard, s.peers[others[1]].heard) < 2*s.env.Tuning.Heartbeat
}

// reach returns the middle one of the group's three watermarks for region r.
func (s *neighbours) reach(r stamp.Region) stamp.Time { return s.middle(r, s.watermark[r]) }

// pace is reach, but leaves out the slower of two replicas while the third is silent.
func (s *neighbours) pace(r stamp.Region) stamp.Time {
	others := s.others()
	if s.hears(others[0]) && s.hears(others[1]) {
		return s.reach(r)
	}
	return max(s.watermark[r], s.peers[others[0]].progress.Watermark[r], s.peers[others[1]].progress.Watermark[r])
}

func (s *neighbours) middle(r stamp.Region, mine stamp.Time) stamp.Time {
	others := s.others()
	x, y := s.peers[others[0]].progress.Watermark[r], s.peers[others[1]].progress.Watermark[r]
	return max(min(x, y), min(max(x, y), mine))
}

// leavesToPeer reports whether a read at this cut should go to another replica,
// because here it would have to wait for the backlog of a partition, or for a starved machine.
//
// The regional cut goes by two replicas of each shard, so the third is usually a
// little behind it when a partition begins. What that one lacks comes only with its
// backlog or its copy. And the gap of that backlog starts below the cut, so it takes
// in every session of the region. Lifted to the gap's end, they would wait at all
// shards until the whole backlog had come.
func (s *neighbours) leavesToPeer(cut *stamp.Vector) bool {
	entered := s.gap.Entered(cut)
	for r := range topology.RegionsIn(s.env.Sealed) {
		if entered && s.endsInGap(r) {
			return true
		}
	}
	remote := *cut
	remote[s.home] = 0
	awaitsBacklog := s.lacksOld(&remote) || entered && s.gapLifts(cut)
	putsOff := s.yields() && !s.watermark.Covers(&remote) || s.starvedAlone() && !s.watermark.Covers(cut)
	return (awaitsBacklog || putsOff) && s.peerServes(cut)
}

// peerServes reports whether a live peer has said that it holds the other regions'
// writes up to cut, with no gap that would lift it.
func (s *neighbours) peerServes(cut *stamp.Vector) bool {
	remote := *cut
	remote[s.home] = 0
	for _, j := range s.others() {
		p := &s.peers[j]
		high := p.progress.Gap.EndFor(cut)
		high[s.home] = 0
		if s.env.Mono-p.heard < silence && p.progress.Watermark.Covers(&remote) && remote.Covers(&high) {
			return true
		}
	}
	return false
}

func (s *neighbours) LivePeers() (n int) {
	for _, j := range s.others() {
		if s.hears(j) {
			n++
		}
	}
	return n
}

func (s *neighbours) hears(j int) bool {
	heard := s.peers[j].heard
	return s.phase == wire.Active && heard != 0 && s.env.Mono-heard < silence
}

func (s *neighbours) HeardSince(t stamp.Time) bool {
	others := s.others()
	return max(s.peers[others[0]].heard, s.peers[others[1]].heard) > t
}

// shardMemory reports whether any replica of the shard, in any region that is in
// touch, is full, and returns the least headroom of any.
func (s *neighbours) shardMemory() (full bool, headroom int64) {
	full, headroom = s.groupMemory()
	for r := range s.remotes {
		f := &s.origins[r].inboundStream
		full = full || f.far.Full && s.env.Mono-f.farAt < stamp.Second
		// Writes that wait for a region when it is cut off go on before MaxHold.
		if s.env.Mono-f.farAt < stillAfter {
			headroom = min(headroom, f.far.Headroom)
		}
	}
	return full, headroom
}

// groupMemory is shardMemory for this region alone.
func (s *neighbours) groupMemory() (full bool, headroom int64) {
	full, headroom = s.env.Full, s.env.Headroom
	for _, j := range s.others() {
		p := &s.peers[j]
		full = full || p.progress.Full && s.env.Mono-p.heard < stamp.Second
		if p.reported && s.env.Mono-p.heard < silence {
			headroom = min(headroom, p.progress.Headroom)
		}
	}
	return full, headroom
}

func (s *neighbours) Starved() (regions uint8) {
	since := s.env.Now - 2*staleAfter
	for r := range s.remotes {
		if s.watermark[r] >= since {
			continue
		}
		// A replica that has just started has yet to learn what the others have.
		if known := s.knownReach(r); known != 0 && known < min(since, s.watermark[r]+staleAfter) {
			regions |= 1 << r
		}
	}
	return regions
}

// knownReach returns the highest watermark for region r that a neighbour has reported.
func (s *neighbours) knownReach(r stamp.Region) (t stamp.Time) {
	for _, j := range s.others() {
		t = max(t, s.peers[j].progress.Watermark[r])
	}
	for q := range s.remotes {
		t = max(t, s.origins[q].far.Watermark[r])
	}
	return t
}

// behindOnlyWhereStarved reports whether the replica is near the cut for every region
// whose writes are to be had. No other replica could then give a newer answer.
func (s *neighbours) behindOnlyWhereStarved() bool {
	excused := s.Starved() | s.env.Sealed
	for r := range s.remotes {
		if excused&(1<<r) == 0 && s.watermark[r]+staleAfter < s.env.Cut[r] {
			return false
		}
	}
	return true
}

func (s *neighbours) listen(r stamp.Region) nodeview.Hearing {
	f := &s.origins[r].inboundStream
	return s.env.Hear(r, &nodeview.Inbound{Held: max(s.watermark[r], s.knownReach(r)), Direct: f.direct, Patience: f.patience})
}

// silent reports whether region r's direct stream has stopped delivering.
func (s *neighbours) silent(r stamp.Region) bool {
	f := &s.origins[r].repairing
	return s.env.TickDueAt-f.directAt > max(2*f.patience, silentAfter)
}

// silentRegions has a bit for each of those.
func (s *neighbours) silentRegions() (regions uint8) {
	for r := range s.remotes {
		if s.silent(r) {
			regions |= 1 << r
		}
	}
	return regions
}

// failing reports whether region r's direct stream has stopped, or soon will: a counterpart
// that hears nothing from here is on a link that is about to time out. One that
// is delivering an old backlog has only just come back.
func (s *neighbours) failing(r stamp.Region) bool {
	f := &s.origins[r].inboundStream
	return s.silent(r) || f.far.Silent&(1<<s.home) != 0 && s.env.Now-f.direct < staleAfter
}

// hasHoles reports whether any replica of the shard may ever have evicted a value.
func (s *neighbours) hasHoles() bool {
	for r := range s.remotes {
		if s.origins[r].far.Evicts {
			return true
		}
	}
	for _, j := range s.others() {
		if s.peers[j].progress.Evicts {
			return true
		}
	}
	return s.id.Holes || s.store.HasEvicted
}

// cutOffFrom returns a region whose writes a read would wait for in vain: they have
// stopped coming, and no neighbour has them.
func (s *neighbours) cutOffFrom(cut *stamp.Vector) (r stamp.Region, vain bool) {
	for r := range s.remotes {
		if cut[r] <= s.watermark[r] || !s.silent(r) || s.LivePeers() == 0 {
			continue
		}
		reach := max(s.watermark[r], s.knownReach(r))
		// If only this shard's group is down there, the region as a whole is still heard.
		if reach < cut[r] && (s.listen(r) == nodeview.Unheard || s.env.Now-reach > staleAfter) {
			return r, true
		}
	}
	return 0, false
}

// outOfReach reports whether the watermark is unlikely to cover cut in a read's time.
func (s *neighbours) outOfReach(cut *stamp.Vector) bool {
	for r := range stamp.Region(stamp.MaxRegions) {
		short := cut[r] - s.watermark[r]
		if short > nodeview.ReadWait || short > 0 && r != s.home && s.silent(r) {
			return true
		}
	}
	return false
}

// absent has a bit for each peer that is silent.
func (s *neighbours) absent() (peers uint8) {
	for _, j := range s.others() {
		if s.env.Mono-s.peers[j].heard > silence {
			peers |= 1 << j
		}
	}
	return peers
}

func (s *neighbours) unheardPeers() (unheard uint8) {
	for _, j := range s.others() {
		if s.Serving() && !s.hears(j) {
			unheard |= 1 << j
		}
	}
	return unheard
}
