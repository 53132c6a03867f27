package replica

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

const (
	bulkValueBytes = 16 << 10
	// scanSlack is how far the last calls of Walk.Step and Scan may take a step past its size.
	scanSlack = 2 * (256<<10 + 2*bulkValueBytes)
)

// takeBulk gives s more large entries of region 1, which stay unsettled.
func takeBulk(s *Replica, n int) {
	for range n {
		m := loggedAt(s.origins[1].logs[0].firm + 1)
		e := m.Run.Entries[0].Entry()
		e.Own(e.Key, make([]byte, bulkValueBytes))
		s.intake.take(1, 0, new(wire.RunOf(m.Run.Prev, m.Run.Last, e)), 0)
	}
}

// settleBulk settles the first n of those.
func settleBulk(s *Replica, n int) {
	s.store.Horizon[1] = start + stamp.Time(n)*stamp.Second
	s.store.Settle(n)
}

// lastStep is an Outbox that keeps the last State, and its size.
type lastStep struct {
	shipments
	state *wire.State
	bytes int
}

func (o *lastStep) Send(_ topology.NodeID, _ keyspace.Shard, m wire.Message) {
	var w wire.Writer
	w.Put(0, m)
	o.bytes = w.Len()
	_, m, _, _ = new(wire.Reader).Next(w.Take())
	o.state, _ = m.(*wire.State)
}

func TestEveryStepOfACopyIsBounded(t *testing.T) {
	const before, during, stepBytes = 500, 3 * maxLoggedBytes / bulkValueBytes, 64 << 10
	s, _ := activeReplica()
	out := &lastStep{}
	s.env.Out = out
	takeBulk(s, before)
	request, copied := wire.Copy{Origins: allOrigins, Bytes: stepBytes}, map[string]bool{}
	for step := 0; step == 0 || request.Cursor != 0; step++ {
		limit := stepBytes + scanSlack
		switch {
		case step == 3:
			settleBulk(s, before/2)
		case step == 5:
			takeBulk(s, during)
			fallthrough
		case step > 5 && step < 9:
			limit += maxLoggedBytes
		}
		s.copySource.sendStep(s.id.Members[1].Node, &request)
		if out.state.Life == 0 || out.bytes > limit {
			t.Fatalf("step %d has life %d and %d bytes", step, out.state.Life, out.bytes)
		}
		for _, e := range out.state.Entries {
			copied[string(e.Key)] = true
		}
		for _, r := range out.state.Records {
			copied[string(r.Key)] = true
		}
		request.Life, request.Cursor, request.Marks = out.state.Life, out.state.Cursor, out.state.Marks
	}
	for i := range before + during {
		if key := fmt.Sprint("fare:", i+1); !copied[key] {
			t.Fatalf("%s was not copied", key)
		}
	}
	if request.Marks != s.marks() {
		t.Errorf("the copy ended at %v", request.Marks)
	}
}

func TestACopyForOneRegionBringsRecordsThatWaitForRoom(t *testing.T) {
	s := nearlyFull()
	s.env.ArenaBytes = 0
	record := mvcc.Record{Version: stamp.Version{Time: start}, Value: []byte("455")}
	s.copying.merge(&wire.State{Records: []wire.KeyRecord{{Key: []byte("seat"), Record: record}}})
	logged := remoteEntry(start, 0, 1)
	logged.Coordinator = 1
	if s.intake.hold(logged); s.spilled.Len() != 2 {
		t.Fatalf("%d of two values were spilled, with no room", s.spilled.Len())
	}

	home := uint8(1) << s.home
	state, walk := s.copySource.newState(), s.walkUnsettled(home)
	walkInto(state, &walk, 1<<20, home)
	if len(state.Entries) != 0 || len(state.Records) != 1 || string(state.Records[0].Value) != "455" {
		t.Errorf("the step has entries %v and records %v, want only the record", state.Entries, state.Records)
	}
}
