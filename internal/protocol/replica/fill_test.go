package replica

import (
	"math"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A write from region 1 has lost to a delete, so a copy brings only the delete.
func TestACopyBringsWhatSpoilsAFill(t *testing.T) {
	key := []byte("fare")
	entry := func(origin stamp.Region, at stamp.Time, r mvcc.Record) *mvcc.Entry {
		e := &mvcc.Entry{Record: r, Origin: origin, Coordinator: 1, From: at, Safe: at}
		e.Own(key, r.Value)
		return e
	}
	settle := func(s *Replica, horizon stamp.Vector) {
		s.store.Horizon.Merge(&horizon)
		s.store.Settle(math.MaxInt)
	}
	deleted, wroteAt := stamp.Version{Time: start - 10*ms}, start-15*ms
	source, _ := activeReplica()
	source.intake.admit(entry(0, deleted.Time, mvcc.Record{Version: deleted, Flags: mvcc.Dead}))
	source.intake.admit(entry(1, wroteAt, mvcc.Record{Version: stamp.Version{Time: wroteAt}, Value: []byte("455")}))
	settle(source, stamp.Vector{deleted.Time, wroteAt})

	for name, c := range map[string]struct {
		seen                   stamp.Time
		early, settled, spoilt bool
	}{
		"arriving later":            {spoilt: true},
		"there already":             {early: true, spoilt: true},
		"settled already":           {early: true, settled: true, spoilt: true},
		"whose miss saw the write":  {seen: wroteAt},
		"that saw it and was there": {seen: wroteAt, early: true},
	} {
		for _, scope := range []int{wholeCopy, 1} {
			s, _ := activeReplica()
			miss := mvcc.Miss{Version: deleted}
			miss.Seen.Raise(stamp.LogOf(1, 0), c.seen)
			fill := entry(0, start, mvcc.NewFill(miss, start, nil, 0, 0))
			if c.early {
				s.intake.admit(fill)
			}
			if c.settled {
				settle(s, stamp.Vector{start})
			}
			if copySettled(t, s, source, scope); !c.early {
				s.intake.admit(fill)
			}
			settle(s, stamp.Vector{start, start})
			if shown, _ := s.store.FindInMemory(keyspace.Hash(key), key, &mvcc.Everything); mvcc.Live(&shown, start) == c.spoilt {
				t.Errorf("a fill %s, with scope %d: a read finds %+v", name, scope, shown)
			}
		}
	}
}
