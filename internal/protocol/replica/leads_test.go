package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
)

func TestACeilingCoversEveryEarlierWrite(t *testing.T) {
	var l leads
	l.tick(start-stamp.Second, start-stamp.Second)
	l.add(start+200*ms, start)
	l.add(start+210*ms, start+205*ms)
	for now := start + 205*ms; now < start+3*nodeview.MaxLateness; now += 50 * ms {
		l.tick(now, now)
		if got := l.ceiling(start); got < start+200*ms {
			t.Errorf("after %v, the ceiling leads by %v", (now - start).Duration(), (got - start).Duration())
		}
		if got := l.ceiling(start + 300*ms); got != start+300*ms {
			t.Errorf("once every lead has passed, the ceiling is %v after the start", (got - start).Duration())
		}
	}
}

func TestATombstoneOnDiskPassesForNoWriteOfAnotherKey(t *testing.T) {
	s := nearlyFull()
	s.intake.admit(remoteEntry(start+1, mvcc.Dead, 0))
	settleAll(s)
	s.store.Limits.Expired = start + 10*stamp.Second
	mvcc.NewReclaimer(scratch.InMemory(), false).Reclaim([]*mvcc.Store{s.store}, mvcc.Goal{})
	if s.store.ArchivedUpTo() == 0 {
		t.Fatal("nothing moved to disk")
	}
	for key, want := range map[string]stamp.Time{"seat": start - ms, "fare": start + 1} {
		if got, _, _ := s.versions.highestVersion(keyspace.Hash([]byte(key)), []byte(key), start-ms); got.Time != want {
			t.Errorf("a write of the %s must beat %d, not %d", key, got.Time, want)
		}
	}
}

func TestAReplicaWhoseClockIsInDoubtGivesNoCeiling(t *testing.T) {
	for name, change := range map[string]func(*Replica){
		"has leapt":           func(s *Replica) { s.env.Now += 30 * ms },
		"is behind its peers": func(s *Replica) { s.closed = s.env.Now + 30*ms },
	} {
		s, _ := activeReplica()
		s.versions.leads.tick(s.env.Now, s.env.Mono)
		if change(s); s.versions.versionCeiling(start) != stamp.Never {
			t.Errorf("one that %s gives a ceiling", name)
		}
	}
}
