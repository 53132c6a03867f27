package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// What refounding does differently when the logs have forked, or may have.

// reunite ends the doubts about the epoch that is being replaced, and returns its
// loss as it stands if that epoch may have had two histories. Positions then say
// nothing, and the watermark vouches only for the later history.
func (s *Replica) reunite(loss wire.Loss, closed stamp.Time) wire.Loss {
	// The later history began with a restart that is yet to be audited.
	restarted := s.doubts.Restarted
	for _, j := range s.others() {
		restarted = max(restarted, s.heard(j).Doubts.Restarted)
	}
	s.inheritDoubts()
	d, heardAll := &s.doubts, s.heardEveryFarReplica()
	d.Restarted = restarted
	earlier := max(d.Known, 1)
	for i := range s.answers {
		a := &s.answers[i]
		if watermark := a.Marks[s.home].Watermark; watermark < restarted && slices.Contains(s.gathered, a.node) {
			s.vouch(watermark)
			earlier = max(earlier, watermark)
		}
	}
	o := s.local()
	if o.forked || d.auditing() && !heardAll {
		loss.Epoch, loss.Held = 0, wire.Positions{}
		if d.auditing() {
			loss.Recovered = min(loss.Recovered, earlier)
		}
	}
	if o.forked { // both histories are kept
		loss.Hides = o.loss.Hides
	}
	// A region that was not asked may have purged tombstones that these disks lack.
	gatheredFar := slices.ContainsFunc(s.answers, func(a answer) bool {
		return a.node.Region() != s.home && slices.Contains(s.gathered, a.node)
	})
	next := doubts{Doubts: wire.Doubts{Outages: d.Outages}}
	if !heardAll && !gatheredFar && s.watermark[s.home] != 0 {
		next.Known, next.Restarted, next.ceiling = max(loss.Recovered, 1), s.env.Now, closed
		if d.auditing() {
			next.ceiling = d.ceiling
		}
	}
	s.doubts, o.forked = next, false
	return loss
}

func (s *Replica) heardEveryFarReplica() bool {
	for node := range s.witnesses {
		if node.Region() != s.home && !slices.ContainsFunc(s.answers, func(a answer) bool { return a.node == node }) {
			return false
		}
	}
	return true
}

// dropPurged leaves out of a step, from a replica that has been running on an old
// disk, the versions whose tombstones may be gone. Those that still count came with
// the copy of a replica that took part in the purge.
func (s *Replica) dropPurged(m *wire.State) {
	if s.stuckSince == 0 || m.Stable >= s.purged {
		return
	}
	line := s.purgeLine()
	m.Entries = slices.DeleteFunc(m.Entries, func(e *mvcc.Entry) bool { return e.Version.Time < line })
	m.Records = slices.DeleteFunc(m.Records, func(r wire.KeyRecord) bool { return r.Version.Time < line })
}
