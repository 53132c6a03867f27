package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Its gateway was paused, and another replica may have had the finisher's copy already.
func TestALateChangeOfTTLRepeatsNoValueWhoseTombstoneMayBePurged(t *testing.T) {
	const old, longAgo = start - 9*stamp.Second, start - 5*stamp.Second
	id := stamp.Version{Time: start}
	mark := func() *mvcc.Entry {
		e := remoteEntry(start, 0, 0)
		e.Record, e.Coordinator = mvcc.Mark{Version: id}.RetimingRecord(), 1
		return e
	}
	for name, c := range map[string]struct {
		held          []*mvcc.Entry
		logged, value bool
	}{
		"still there":                  {[]*mvcc.Entry{remoteEntry(old, 0, 3)}, true, true},
		"just deleted":                 {[]*mvcc.Entry{remoteEntry(start-ms, mvcc.Dead, 0)}, true, true},
		"deleted long ago, and marked": {[]*mvcc.Entry{remoteEntry(longAgo, mvcc.Dead, 0), mark()}, true, false},
		"deleted long ago":             {held: []*mvcc.Entry{remoteEntry(longAgo, mvcc.Dead, 0)}},
		"purged":                       {},
	} {
		s, _ := activeReplica()
		for _, e := range c.held {
			s.intake.admit(e)
		}
		s.closed = start
		value := mvcc.Record{Version: stamp.Version{Time: old}, Value: []byte("12A")}
		req := &wire.Request{Verb: wire.Write, Keys: [][]byte{[]byte("fare")}, Write: wire.WriteArgs{Step: wire.ApplyStep, Record: mvcc.Retimed(&value, id, start+stamp.Second)}}
		logged := s.writes.screenApply(req) == nil
		if logged != c.logged || logged && (len(req.Write.Record.Value) > 0) != c.value || mvcc.AppliedAs(&req.Write.Record) != id {
			t.Errorf("with the value %s: logged %v, as %+v", name, logged, req.Write.Record)
		}
	}
}

// A fill's version is old from the start.
func TestAChangeOfTTLIsNotRefusedForAFillThatItsReadDidNotShow(t *testing.T) {
	s, _ := activeReplica()
	read, hidden := remoteEntry(start-2*ms, mvcc.Filled, 3), remoteEntry(start-ms, mvcc.Filled, 3)
	read.Version.Time, hidden.Version.Time = start-9*stamp.Second, start-8*stamp.Second
	s.intake.admit(read)
	s.intake.admit(hidden)
	s.closed = start
	req := &wire.Request{Keys: [][]byte{[]byte("fare")}, Cut: stamp.Vector{start, read.From}}
	if ok, _ := s.versions.mayRepeat(req, read.Version); !ok {
		t.Error("it was refused")
	}
}
