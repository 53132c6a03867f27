package replica

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestACrammedNodeSettlesACopyAsItComes(t *testing.T) {
	const entries = 200
	s := nearlyFull()
	s.env.CrammedBytes, s.env.ArenaBytes, s.env.SettledBytes = 1, 1<<30, 1<<30
	step := wire.State{Cursor: unscanned, Horizon: stamp.Vector{1: start + entries}}
	for i := range stamp.Time(entries) {
		e := remoteEntry(start+1+i, 0, 100)
		e.Own([]byte{byte(i)}, e.Value)
		step.Entries = append(step.Entries, e)
	}
	copyStep(s, step)
	if keys, unsettled, _ := s.store.Sizes(); keys != entries || unsettled != 0 {
		t.Errorf("%d keys have settled and %d entries have not", keys, unsettled)
	}
}

func TestValuesThatArriveExpiredNeedRoomToo(t *testing.T) {
	s := nearlyFull()
	s.store.Horizon[s.home] = start + 10
	for _, key := range []string{"fare", "seat"} {
		e := remoteEntry(start+1, 0, bulkValueBytes)
		e.Expires = start + 2
		e.Own([]byte(key), e.Value)
		s.intake.hold(e)
	}
	if s.spilled.Len() != 1 {
		t.Errorf("%d of two values were spilled, with room for one", s.spilled.Len())
	}
}

func TestACrammedNodeCapsItsLogsAsABacklogComes(t *testing.T) {
	s := nearlyFull()
	s.env.CrammedBytes, s.env.LogBytes = 1, 2*bulkValueBytes
	for seq := range uint64(10) {
		e := remoteEntry(start+1+stamp.Time(seq), 0, bulkValueBytes)
		e.Seq = seq + 1
		m := &wire.Append{Origin: 1, Epoch: s.origins[1].epoch}
		m.Runs[0] = wire.RunOf(seq, seq+1, e)
		s.inbound.onAppend(topology.MakeID(1, 1), m)
	}
	if logs, _ := s.HeapBytes(); logs > s.env.LogBytes || s.spilled.Len() != 9 {
		t.Errorf("the logs hold %d bytes, and %d entries were spilled", logs, s.spilled.Len())
	}
}

// spillMany gives a replica that has no room so many keys with one value.
func spillMany(keys int, value []byte) *Replica {
	s := nearlyFull()
	s.env.ArenaBytes = 0
	for i := range keys {
		e := remoteEntry(start+1+stamp.Time(i), 0, 0)
		e.Own(fmt.Append(nil, "seen:", i), value)
		s.intake.hold(e)
	}
	return s
}

func TestNewKeysWithEmptyValuesNeedRoomToo(t *testing.T) {
	if spilled := spillMany(10, nil).spilled.Len(); spilled != 10 {
		t.Errorf("%d of ten keys were spilled, with room for none", spilled)
	}
}

func TestAListingReadsFewSpilledKeysAtOnce(t *testing.T) {
	const keys = 10_000
	s, listed := spillMany(keys, []byte("1")), 0
	for step, position := 0, uint64(0); step == 0 || position != 0; step++ {
		var reply wire.Reply
		if s.versions.list(position, &mvcc.Everything, start, &reply); len(reply.Values) > keys/10 {
			t.Fatalf("a step has %d keys", len(reply.Values))
		}
		position, listed = reply.Position, listed+len(reply.Values)
	}
	if listed != keys {
		t.Errorf("%d of %d keys were listed", listed, keys)
	}
}
