package replica

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestTicksLeaveLittleToChoresAndNotForLong(t *testing.T) {
	const until = 20 * ms
	for name, c := range map[string]struct {
		valueBytes int
		after      stamp.Time
		settles    bool
	}{
		"a little, soon":      {valueBytes: 100, after: until - 1},
		"chores have stopped": {valueBytes: 100, after: until, settles: true},
		"much":                {valueBytes: maxChoreBytes / 8, after: 1, settles: true},
	} {
		s, _ := activeReplica()
		s.env.UnsettledBytes, s.env.ThinBytes, s.env.LogBytes = 1<<30, 1<<30, 1<<30
		s.store.Horizon[1] = start
		s.upkeep.tick()
		if _, done := s.DoChores(1, start+until); !done {
			t.Fatalf("%s: an empty replica has chores left", name)
		}
		for i := range 8 {
			key := fmt.Append(nil, i)
			s.store.Add(&mvcc.Entry{
				Key: key, Hash: keyspace.Hash(key), Origin: 1, Coordinator: 1, From: start, Safe: start,
				Record: mvcc.Record{Version: stamp.Version{Time: start}, Value: make([]byte, c.valueBytes)},
			})
		}
		s.env.Mono += c.after
		if s.upkeep.tick(); (s.unsettled() == 0) != c.settles {
			t.Errorf("%s: a tick left %d entries", name, s.unsettled())
		}
		if _, done := s.DoChores(choreBudget, start+until); !done || s.unsettled() > 0 {
			t.Errorf("%s: a chore left %d entries", name, s.unsettled())
		}
	}
}

const choreBudget = 64
