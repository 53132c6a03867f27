package mvcc

import (
	"math"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestAWriteIsDisputedOnlyIfARowMayBeNewer(t *testing.T) {
	const ms, east, west = stamp.Millisecond, 0, 3
	set := func(log stamp.Log, version, at stamp.Time, revision Revision) *Entry {
		r := Record{Version: stamp.Version{Time: longAgo + version}, Value: []byte("480")}
		SetRevision(&r, revision)
		return stamped(log, longAgo+at, r)
	}
	fill := func(log stamp.Log, at stamp.Time, value string, revision Revision) *Entry {
		return stamped(log, longAgo+at, NewFill(Miss{Version: stamp.Version{Time: 1}}, longAgo-ms, []byte(value), 0, revision))
	}
	for name, c := range map[string]struct {
		a, b     *Entry
		disputed bool
	}{
		"a fill after it began":          {set(east, 0, 2*ms, 0), fill(west, ms, "399", 0), true},
		"a fill before its leading ID":   {set(east, 9*ms, 0, 0), fill(east+1, ms, "399", 0), true},
		"a fill of the same row":         {set(east, 0, 0, 2), fill(west, ms, "480", 2), false},
		"an earlier fill":                {set(east, ms, ms, 2), fill(east, 0, "399", 1), false},
		"an earlier, higher fill":        {set(east, ms, ms, 1), fill(east, 0, "399", 2), true},
		"an earlier, higher write":       {set(east, ms, ms, 1), set(west, 0, 0, 2), true},
		"a higher write that came later": {set(east, ms, ms, 1), set(west, 0, 2*ms, 2), true},
		"a lower write that came later":  {set(east, ms, ms, 2), set(west, 0, 2*ms, 1), false},
	} {
		for _, order := range [][]*Entry{{c.a, c.b}, {c.b, c.a}} {
			for settling := range 3 {
				s, hash := New(slab.NewOnHeap()), keyspace.Hash(fare)
				s.Horizon = Everything.At
				for i, e := range order {
					if s.Add(stamped(e.log(), e.From, e.Record)); i < settling {
						s.Settle(math.MaxInt)
					}
				}
				for _, when := range []string{"at once", "long after"} {
					shown, e := s.Find(hash, fare, &Everything)
					if got := s.Disputed(hash, fare, &shown, e, &Everything, func(r Record) []byte { return r.Value }); got != c.disputed {
						t.Errorf("%s, with %d settled, %s: disputed is %v", name, settling, when, got)
					}
					s.Settle(math.MaxInt)
					s.joiner.forgotten = 2 * longAgo
					s.Put(fare, fill(west+1, -ms, "480", 0).Original())
				}
			}
		}
	}
}

// The write's ID leads, so that only revisions tell. A slow load of its own row comes last,
// and takes the place of its revision.
func TestALateFillOfTheSameRowEndsNoDispute(t *testing.T) {
	const ms = stamp.Millisecond
	fill := func(log stamp.Log, at stamp.Time, value string, revision Revision) *Entry {
		return stamped(log, longAgo+at, NewFill(Miss{Version: stamp.Version{Time: 1}}, longAgo-ms, []byte(value), 0, revision))
	}
	write := Record{Version: stamp.Version{Time: longAgo + 9*ms}, Value: []byte("480")}
	SetRevision(&write, 1)
	entries := []*Entry{stamped(0, longAgo, write), fill(3, ms, "399", 2), fill(6, 2*ms, "480", 1)}
	for settled := range 1 << len(entries) {
		s, hash := New(slab.NewOnHeap()), keyspace.Hash(fare)
		s.Horizon = Everything.At
		for _, early := range []bool{true, false} {
			for i, e := range entries {
				if settled>>i&1 != 0 == early {
					s.Add(stamped(e.log(), e.From, e.Record))
				}
			}
			if early {
				s.Settle(math.MaxInt)
			}
		}
		shown, e := s.Find(hash, fare, &Everything)
		if !s.Disputed(hash, fare, &shown, e, &Everything, func(r Record) []byte { return r.Value }) {
			t.Errorf("with entries %03b settled, %s is not disputed", settled, shown.Value)
		}
	}
}
