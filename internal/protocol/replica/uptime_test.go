package replica

import "testing"

func TestAnEntryStampedAloneTakesNoCommittedStampOutOfTheUptime(t *testing.T) {
	s, _ := activeReplica()
	committed, alone := start+30*ms, start+200*ms
	s.watermark[s.home], s.history.newest, s.lastFrom = start, committed, alone
	s.replayUptime()
	if up := s.env.Uptime; !up.Has(start) || !up.Has(committed) || !up.Has(alone) || up.Has(committed+ms) {
		t.Errorf("the uptime is %v; want it to have %d, %d and %d, with a gap after the second", up, start, committed, alone)
	}
}
