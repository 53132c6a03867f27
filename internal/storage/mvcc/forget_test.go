package mvcc

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

const purgeLine, afterPurge = longAgo + stamp.Second, longAgo + 2*stamp.Second + StandbyLag

// purgedTo returns a store in which some entries settled before its purge line reached a time.
func purgedTo(line stamp.Time, entries ...*Entry) *Store {
	s := New(slab.NewOnHeap())
	s.Horizon = Everything.At
	for _, e := range entries {
		verdictsWith(s, e)
	}
	s.joiner.forgotten = line
	return s
}

// verdictsWith adds an entry, and tells whether its key's value is disputed before and after that settles.
func verdictsWith(s *Store, added *Entry) (disputed [2]bool) {
	s.Add(stamped(added.log(), added.From, added.Record))
	for i := range disputed {
		shown, e := s.Find(keyspace.Hash(fare), fare, &Everything)
		disputed[i] = s.Disputed(keyspace.Hash(fare), fare, &shown, e, &Everything, asWritten)
		s.Settle(math.MaxInt)
	}
	return disputed
}

func lowFill(log stamp.Log, at stamp.Time, value string, revision Revision) *Entry {
	return stamped(log, at, NewFill(Miss{Version: stamp.Version{Time: 1}, Floor: at - StandbyLag}, at, []byte(value), 0, revision))
}

func TestAFillDisputesAnAtomicWriteHoweverLateItsValue(t *testing.T) {
	const ms = stamp.Millisecond
	for name, c := range map[string]struct {
		lead, filled stamp.Time
		row          string
		disputed     bool
	}{
		"another row":            {0, ms, "399", true},
		"before its leading ID":  {9 * ms, ms, "399", true},
		"before its mark":        {-9 * ms, -ms, "399", true},
		"the same row":           {0, ms, "480", false},
		"before the write began": {0, -ms, "399", false},
	} {
		write := Record{Version: stamp.Version{Time: longAgo + c.lead}, Value: []byte("480")}
		s := purgedTo(purgeLine, stamped(0, longAgo, Mark{Version: write.Version}.Record()), lowFill(1, longAgo+c.filled, c.row, 0))
		if got := verdictsWith(s, stamped(0, afterPurge, write)); got != [2]bool{c.disputed, c.disputed} {
			t.Errorf("%s: disputed is %v", name, got)
		}
	}
}

// A replay has no purge line, and replicas move theirs at different moments.
func TestThePurgeLineChangesNoDispute(t *testing.T) {
	for seed := range uint64(5000) {
		r, told := rand.New(rand.NewPCG(seed, 0)), ""
		some := func(from stamp.Time, isWrite bool) *Entry {
			log, at := stamp.Log(r.IntN(4)), from+stamp.Time(r.IntN(8))
			value, revision := []string{"480", "480", "480", "399"}[r.IntN(4)], Revision(r.IntN(4))
			write := Record{Version: stamp.Version{Time: from + stamp.Time(r.IntN(8)), Rand: r.Uint64()}, Value: []byte(value)}
			if told += fmt.Sprintf("\n%s, revision %d, in log %d at %d", value, revision, log, at); !isWrite {
				return lowFill(log, at, value, revision)
			}
			told += fmt.Sprint(", written as ", write.Version)
			SetRevision(&write, revision)
			return stamped(log, at, write)
		}
		var early []*Entry
		if r.IntN(2) == 0 {
			early = append(early, some(longAgo-2*StandbyLag, true))
		}
		for i := range 1 + r.IntN(3) {
			early = append(early, some(longAgo, i == 0 || r.IntN(2) == 0))
		}
		replayed, purged := purgedTo(0, early...), purgedTo(purgeLine, early...)
		for range 3 {
			fill := some(afterPurge, false)
			if want, got := verdictsWith(replayed, fill), verdictsWith(purged, fill); got != want {
				t.Errorf("in story %d, disputed is %v after a purge and %v without:%s", seed, got, want, told)
				break
			}
		}
	}
}
