package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAnEntryStampedAloneTakesNoCommittedStampOutOfTheUptime(t *testing.T) {
	s, _ := activeReplica()
	committed, alone := start+30*ms, start+200*ms
	s.watermark[s.home], s.history.newest, s.journal.lastFrom = start, committed, alone
	s.history.replayUptime(s.journal.lastFrom, s.journal.ceiling)
	if up := s.env.Uptime; !up.Has(start) || !up.Has(committed) || !up.Has(alone) || up.Has(committed+ms) {
		t.Errorf("the uptime is %v; want it to have %d, %d and %d, with a gap after the second", up, start, committed, alone)
	}
}

func TestReplayedUptimeReachesFromTheWatermarkToTheLastStamp(t *testing.T) {
	const between = start + 50*ms
	for want, outages := range map[bool]stamp.Intervals{true: nil, false: {{From: between - ms, To: between}}} {
		s, _ := activeReplica()
		s.watermark[s.home], s.history.newest, s.gate.Doubts.Outages = start, start+200*ms, outages
		if s.history.replayUptime(s.journal.lastFrom, s.journal.ceiling); s.env.Uptime.Has(between) != want {
			t.Errorf("with outages %v, the uptime is %v", outages, s.env.Uptime)
		}
	}
}
