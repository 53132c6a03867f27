package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

var fare = [][]byte{[]byte("fare")}

// loadFare reads through a replica, for a loader.
func loadFare(s *Replica, loader uint64) *wire.Reply {
	return s.reads.look(&wire.Request{Verb: wire.Read, Keys: fare, Cut: s.watermark, Read: wire.ReadArgs{ReadsThrough: true, Load: &wire.LoadOptions{Loader: loader}}})
}

// answerMiss returns the entry that a replica logs for a row, or for none if that is nil.
func answerMiss(t *testing.T, s *Replica, row []byte) *mvcc.Entry {
	t.Helper()
	miss := loadFare(s, 0).Miss
	if miss == nil {
		t.Fatal("the load did not miss")
	}
	miss.Floor = start - 100*ms
	record := mvcc.NewFill(*miss, start, row, 0, 0)
	if row == nil {
		record = mvcc.Absence(&record)
	}
	before := s.own().last
	s.current, s.neighbours.peers[1].heard, s.env.AbsentBytes = true, start, 1<<20
	s.writes.write(topology.MakeID(0, 1), &wire.Request{Verb: wire.Write, Keys: fare, Now: start, Write: wire.WriteArgs{Record: record}})
	if s.own().last == before {
		t.Fatal("the fill was refused")
	}
	e := *s.own().after(before)[0].Entry()
	e.Safe = e.From
	return &e
}

func TestAnAbsenceErasesNoValueThatItsReplicaHasEvicted(t *testing.T) {
	const old = start - 5*stamp.Second
	for _, c := range []struct{ purged, settles, filled bool }{
		{}, {purged: true}, {settles: true}, {purged: true, settles: true}, {purged: true, filled: true}, {purged: true, settles: true, filled: true},
	} {
		small, _ := activeReplica()
		roomy, _ := activeReplica()
		give := func(e *mvcc.Entry, replicas ...*Replica) {
			for _, s := range replicas {
				s.watermark, s.purged = stamp.Vector{start + ms, start + ms}, start
				if s.intake.admit(new(*e)); c.settles || e.From == old {
					settleAll(s)
				}
			}
		}
		value := remoteEntry(old, 0, 3)
		if value.Coordinator = 1; c.filled {
			value.Record = mvcc.NewFill(mvcc.Miss{Version: value.Version, Floor: old - ms}, old, value.Value, 0, 0)
		} else {
			mvcc.SetRevision(&value.Record, 1)
		}
		give(value, roomy)
		if small.watermark, small.purged, small.store.Forgot = roomy.watermark, roomy.purged, c.purged; !c.purged {
			give(value, small)
			evictAll(t, small)
		}
		for loader := uint64(1); loader < 7; loader += 2 {
			if loadFare(small, loader).Miss == nil {
				t.Errorf("%+v: loader %d waits for one that has answered", c, loader)
			}
			give(answerMiss(t, small, nil), small, roomy)
			if got := roomy.reads.look(&wire.Request{Verb: wire.Read, Keys: fare, Cut: roomy.watermark}).Values[0]; got.Found == c.filled {
				t.Errorf("%+v: a plain read finds %+v", c, got)
			}
			if loadFare(roomy, 0).Values[0].Found {
				t.Errorf("%+v: a read-through is given the row that is gone", c)
			}
		}
		give(answerMiss(t, small, []byte("new")), small, roomy)
		for _, s := range []*Replica{small, roomy} {
			if got := loadFare(s, 0).Values[0]; string(got.Bytes) != "new" {
				t.Errorf("%+v: after a row was filled, a read-through finds %+v", c, got)
			}
		}
	}
}
