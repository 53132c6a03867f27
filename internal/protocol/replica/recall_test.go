package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// readThrough reads the key of remoteEntry as far as a time of region 1.
func readThrough(s *Replica, through stamp.Time, load *wire.LoadOptions) *wire.Reply {
	s.watermark = stamp.Vector{start, start + stamp.Second}
	return s.reads.look(&wire.Request{Verb: wire.Read, Keys: [][]byte{[]byte("fare")}, Cut: stamp.Vector{1: through}, Read: wire.ReadArgs{ReadsThrough: true, Load: load}})
}

func TestALateHintIsAMissBesideASpilledRevision(t *testing.T) {
	for _, load := range []*wire.LoadOptions{nil, {}} {
		s := nearlyFull()
		deleted, late := remoteEntry(start+1, mvcc.Dead, 0), remoteEntry(start+2, 0, 3)
		deleted.Coordinator, late.Coordinator = 1, 1
		mvcc.SetRevision(&deleted.Record, 2)
		mvcc.SetRevision(&late.Record, 1)
		s.intake.spill(deleted)
		s.intake.letIn(late)
		if value := readThrough(s, start+2, load).Values[0]; value.Found || !value.Hint {
			t.Errorf("with options %v, a read-through finds %+v", load, value)
		}
	}
}

func TestWritesThatNoViewShowsStayOnDisk(t *testing.T) {
	const writes = 100
	key := []byte("fare")
	for name, call := range map[string]func(*Replica){
		"a load":        func(s *Replica) { readThrough(s, start+1, &wire.LoadOptions{}) },
		"a fill":        func(s *Replica) { s.versions.fillHasLost(key, new(mvcc.NewFill(mvcc.Miss{}, start, nil, 0, 0))) },
		"a plain write": func(s *Replica) { s.versions.highestVersion(keyspace.Hash(key), key, start) },
	} {
		s := nearlyFull()
		for i := range stamp.Time(writes) {
			mark := remoteEntry(start+1+i, 0, 0)
			mark.Record = mvcc.Mark{Version: mark.Version}.Record()
			s.intake.spill(mark)
			s.intake.spill(remoteEntry(start+1+i, 0, 1000))
		}
		if call(s); s.unsettled() > 2 {
			t.Errorf("%s brought %d of %d entries into memory", name, s.unsettled(), 2*writes)
		}
	}
}
