package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func syncingReplica() (*Replica, *shipments) {
	s, out := activeReplica()
	s.env.Syncs.Always = true
	s.journal.saveMeta()
	syncNow(s)
	return s, out
}

func syncNow(s *Replica) {
	s.env.Syncs.Begin()
	s.Syncing()
	s.env.Syncs.End()
	s.Synced()
}

func TestAnySyncSecuresWhatWasHeldAsItBegan(t *testing.T) {
	s, _ := activeReplica()
	receive := func(seq uint64) wire.Positions {
		s.Receive(s.id.Members[1].Node, &wire.Sync{Replica: 1, Inc: 1, ToInc: 1, Run: loggedAt(seq).Run})
		return s.local().held()
	}
	before := receive(1)
	s.env.Syncs.Begin()
	s.Syncing()
	s.exposure.syncLogs()
	if s.exposure.secure(before) || s.env.Syncs.Due() {
		t.Errorf("during the sync, secure: %v; another is due: %v", s.exposure.secure(before), s.env.Syncs.Due())
	}
	during := receive(2)
	s.env.Syncs.End()
	s.Synced()
	if !s.exposure.secure(before) || s.exposure.secure(during) {
		t.Errorf("the entry from before the sync is secure: %v; that from during it: %v", s.exposure.secure(before), s.exposure.secure(during))
	}
	s.exposure.syncLogs()
	if !s.env.Syncs.Due() {
		t.Error("no sync is due for the later entry")
	}
}

func TestASlowThirdReplicaCostsNoSyncAndASilentOneDoes(t *testing.T) {
	s, _ := activeReplica()
	syncNow(s)
	s.acks.await(writer{seq: 1}, false)
	s.acks.committed(wire.RunOf(0, 1, &mvcc.Entry{Seq: 1, From: start, Safe: start}).Entries)
	s.env.Mono += s.env.Tuning.Heartbeat
	s.acks.release()
	if s.env.Syncs.Due() {
		t.Error("a sync is due after one heartbeat")
	}
	s.env.Mono += s.patience()
	s.acks.release()
	if !s.env.Syncs.Due() || len(s.acks.pending) != 1 {
		t.Errorf("later, a sync is due: %v, and %d replies wait", s.env.Syncs.Due(), len(s.acks.pending))
	}
}

func TestNothingIsClosedPastTheDurableCeiling(t *testing.T) {
	s, _ := syncingReplica()
	durable, later := s.journal.ceiling, start+stamp.Second
	s.env.Now = later
	s.Receive(s.id.Members[1].Node, &wire.Sync{Replica: 1, Inc: 1, ToInc: 1, Closed: later})
	if _, closed := s.journal.reportable(); closed != durable || s.watermark[s.home] != durable {
		t.Errorf("with the ceiling %d on disk, it reports %d and its watermark is %d", durable, closed, s.watermark[s.home])
	}
	syncNow(s)
	if _, closed := s.journal.reportable(); closed != later || s.watermark[s.home] != later {
		t.Errorf("after the sync it reports %d and its watermark is %d, not %d", closed, s.watermark[s.home], later)
	}
}

func TestTheCeilingIsRaisedEarlyAndHoldsNoFrames(t *testing.T) {
	s, _ := syncingReplica()
	s.group.raiseClosed(s.journal.ceiling - nodeview.CeilingLead/4)
	if syncs := &s.env.Syncs; !syncs.Due() || syncs.Barred() || s.journal.promisedClosed() != s.closed {
		t.Errorf("%+v, with %d of %d promised", *syncs, s.journal.promisedClosed(), s.closed)
	}
}

func TestAFenceHoldsFramesUntilASyncThatBeganAfterIt(t *testing.T) {
	s, _ := syncingReplica()
	s.env.Syncs.Begin()
	s.joining.fence(1, wire.Member{Node: s.id.Members[1].Node, Inc: 2})
	s.env.Syncs.End()
	s.Synced()
	if !s.env.Syncs.Barred() || !s.env.Syncs.Due() {
		t.Errorf("before its sync: %+v", s.env.Syncs)
	}
	syncNow(s)
	if s.env.Syncs.Barred() {
		t.Error("frames wait after the sync")
	}
}

func TestPeersHearOnlyOfADurableStableTime(t *testing.T) {
	s, out := syncingReplica()
	s.stable = start
	s.group.raiseClosed(s.journal.ceiling + 1)
	s.Tick(true)
	before := out.progress.Stable
	syncNow(s)
	s.Tick(true)
	if before != 0 || out.progress.Stable != start {
		t.Errorf("peers were told %d before the sync, and %d after", before, out.progress.Stable)
	}
}

func TestEntriesOfAFencedPeerAreNeverStored(t *testing.T) {
	for name, fenced := range map[string]bool{"fenced": true, "not fenced": false} {
		t.Run(name, func(t *testing.T) {
			s, _ := syncingReplica()
			run := loggedAt(1).Run
			run.Entries[0].SetSafe(0)
			s.Receive(s.id.Members[1].Node, &wire.Sync{Replica: 1, Inc: 1, ToInc: 1, Run: run})
			if fenced {
				s.joining.fence(1, wire.Member{Node: s.id.Members[1].Node, Inc: 2})
			}
			if held := s.logged()[1]; held != 0 {
				t.Fatal("the entry is held before its sync")
			}
			restarted := replayFrames(t, s.env.Journal.Take())
			restarted.group.recoverStaged(true)
			syncNow(s)
			for _, r := range []*Replica{s, restarted} {
				if stored := r.logged()[1] == 1; stored == fenced {
					t.Errorf("stored: %v; after a restart: %v", stored, r == restarted)
				}
			}
		})
	}
}

func TestWhereWorkQueuesTheThirdReplicaGetsLongerButNotForEver(t *testing.T) {
	s, _ := activeReplica()
	syncNow(s)
	s.env.Queueing = stamp.Second
	s.acks.await(writer{seq: 1}, false)
	s.acks.committed(wire.RunOf(0, 1, &mvcc.Entry{Seq: 1, From: start, Safe: start}).Entries)
	s.env.Mono += 40 * ms
	if s.acks.release(); s.env.Syncs.Due() || len(s.acks.pending) != 1 {
		t.Errorf("after 40 ms, a sync is due: %v, and %d replies wait", s.env.Syncs.Due(), len(s.acks.pending))
	}
	s.env.Mono += 20 * ms
	if s.acks.release(); !s.env.Syncs.Due() {
		t.Error("no sync is due after 60 ms")
	}
}
