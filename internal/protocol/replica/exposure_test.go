package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func coordinateAt(s *Replica, now stamp.Time) *mvcc.Entry {
	s.env.Now = now
	e := &mvcc.Entry{Record: mvcc.Record{Version: stamp.Version{Time: now}}}
	e.Own([]byte("fare"), []byte("455"))
	s.group.coordinate(e)
	s.acks.writers = append(s.acks.writers, writer{seq: e.Seq})
	return e
}

func showsAtOnce(s *Replica, e *mvcc.Entry, req *wire.Request) bool {
	return s.exposure.secure(showEntry(s, e, req).Shown)
}

// oneEntry is a store that shows the same entry at any view.
type oneEntry struct {
	readrule.Versions
	entry *mvcc.Entry
}

func (o oneEntry) Show(_ uint64, _ []byte, _ *mvcc.View, shown *mvcc.Record, _ *mvcc.Entry) *mvcc.Entry {
	*shown = o.entry.Record
	return o.entry
}

// showEntry returns a read that has found e, whatever the watermark.
func showEntry(s *Replica, e *mvcc.Entry, req *wire.Request) *Reading {
	rd := new(Reading)
	s.reads.setStanding(&rd.standing)
	rd.standing.Watermark.Merge(&req.Cut)
	rd.Open(&rd.standing, oneEntry{s.store, e}, (*owner)(&s.reads), req)
	rd.Show(e.Hash, e.Key)
	return rd
}

// The peer that acknowledged it has sent it back, and the acknowledgement is still on its way.
func TestAnOwnEntryThatACopyBringsBackIsNotSecure(t *testing.T) {
	s, _ := activeReplica()
	if showsAtOnce(s, coordinateAt(s, start+ms), &wire.Request{Verb: wire.Read}) {
		t.Error("it is shown, though only two replicas have it")
	}
}

func TestNoOtherEntryPassesForASessionsOwn(t *testing.T) {
	const late = start + 2*ms
	for name, before := range map[string]bool{"made before the acknowledgement": true, "made after it": false} {
		s, _ := activeReplica()
		own := coordinateAt(s, start+ms)
		var other *mvcc.Entry
		if before {
			other = coordinateAt(s, late)
		}
		if s.group.commit(own.Seq, late); !before {
			other = coordinateAt(s, late)
		}
		s.group.commit(other.Seq, late)
		ack := s.acks.pending[0]
		if showsAtOnce(s, other, &wire.Request{Verb: wire.Read, Cut: stamp.Vector{ack.safe}, Read: wire.ReadArgs{Own: wire.Own{Log: ack.log + 1}}}) {
			t.Errorf("%s: it is shown, though only two replicas have it", name)
		}
	}
}

func TestOnlyAReadsCutNamesTheSessionsOwnEntry(t *testing.T) {
	s, _ := activeReplica()
	e := coordinateAt(s, start+ms)
	s.group.commit(e.Seq, 0)
	for verb, want := range map[wire.Verb]bool{wire.Read: true, wire.Snapshot: false} {
		if showsAtOnce(s, e, &wire.Request{Verb: verb, Cut: stamp.Vector{e.From}, Read: wire.ReadArgs{Own: wire.Own{Log: 1}}}) != want {
			t.Errorf("verb %d shows it at once: %t", verb, !want)
		}
	}
}

func TestARestartsRecordCoversAStampPastTheCeiling(t *testing.T) {
	s, _ := activeReplica()
	e := coordinateAt(s, s.journal.Ceiling()+ms)
	s.group.commit(e.Seq, 0)
	s.env.HearRestarts(wire.Restarts{{Name: start}})
	if !s.env.Restarts.Restarts.Gave(0, e.Safe) {
		t.Error("the writer's token would be taken for one of a lost history")
	}
}

func TestACommitIsJournalledBeforeItsReply(t *testing.T) {
	s, _ := activeReplica()
	e := coordinateAt(s, start+ms)
	s.env.Promised = false
	if s.group.commit(e.Seq, 0); !s.env.Promised {
		t.Error("output may leave before the commit is in the journal")
	}
}
