package replica

import "testing"

func TestSettlingAheadTakesWorkOffTheNextTick(t *testing.T) {
	const entries, step = 1000, 16
	var afterTick [2]int
	for ahead := range afterTick {
		s, _ := activeReplica()
		for seq := range uint64(entries) {
			e := loggedAt(seq + 1).Run.Entries[0].Entry()
			s.intake.admit(e)
			s.store.Horizon.Raise(e.Origin, e.Safe)
		}
		s.Tick(false)
		for more := ahead > 0; more; {
			more = s.upkeep.SettleAhead(step) > 0
		}
		before := s.unsettled()
		if s.Tick(false); (s.unsettled() == before) != (ahead > 0) {
			t.Errorf("the tick took %d unsettled entries to %d; ahead is %d", before, s.unsettled(), ahead)
		}
		afterTick[ahead] = s.unsettled()
	}
	if afterTick[0] != afterTick[1] {
		t.Errorf("ticks alone leave %d entries, and with settling ahead %d", afterTick[0], afterTick[1])
	}
}

func TestOnlyTheGroupsOwnWritesCountAsCommits(t *testing.T) {
	s, _ := activeReplica()
	local, remote := loggedAt(1).Run.Entries[0].Entry(), loggedAt(2).Run.Entries[0].Entry()
	remote.Origin = 1
	s.intake.admit(local)
	s.intake.admit(remote)
	if first, second := s.intake.TakeCommits(), s.intake.TakeCommits(); first != 1 || second != 0 {
		t.Errorf("took %d commits, and then %d", first, second)
	}
}
