package mvcc

import (
	"math"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// loneKey is a store of one key, whose entries settle at once.
type loneKey struct {
	*Store
	key []byte
	now stamp.Time
}

func newLoneKey() *loneKey {
	return &loneKey{New(slab.NewOnHeap()), []byte("seat"), 1_800_000_000 * stamp.Second}
}

func (k *loneKey) write(r Record) {
	e := &Entry{Record: r, From: k.now, Safe: k.now, Coordinator: 1}
	e.Own(k.key, r.Value)
	k.Add(e)
	k.Horizon[0] = k.now
	k.Settle(1)
}

func (k *loneKey) fill() Record {
	miss := k.Missed(keyspace.Hash(k.key), k.key, &Everything, 0)
	return NewFill(miss, k.now, []byte("row"), k.now+1, 0)
}

func TestFillsBehindACutNeverPassADecision(t *testing.T) {
	for _, every := range []stamp.Time{stamp.Millisecond, stamp.Second, 200 * stamp.Second} {
		k := newLoneKey()
		base := Record{Version: stamp.Version{Time: k.now, Rand: math.MaxUint64 - MaxFillStep}, Flags: Dead}
		k.write(base)
		decision, last := VersionAfter(&base, 0), base.Version
		for n := range 5000 {
			k.now += every
			fill := k.fill()
			if !last.Less(fill.Version) || !fill.Version.Less(decision) {
				t.Fatalf("fill %d, at one every %v, has %v, which is not between %v and %v", n, every.Duration(), fill.Version, last, decision)
			}
			k.write(fill)
			last = fill.Version
		}
	}
}

func TestAFillWithNoRoomBelowADecisionIsNotShown(t *testing.T) {
	base := stamp.Version{Time: 1000, Rand: 7}
	if fill := NewFill(Miss{Version: base.Plus(firstDecidedStep - 1<<30), Replaced: base}, 2000, nil, 0, 0); !FollowsDecision(&fill) {
		t.Fatalf("it got %v", fill.Version)
	}
}

func TestAFillOfADecidedKeyIsNotShown(t *testing.T) {
	k := newLoneKey()
	k.write(Record{Version: stamp.Version{Time: k.now - 1}})
	k.now++
	k.write(Record{Version: stamp.Version{Time: k.now}, Flags: Dead, Type: table.DecidedString})
	if fill := k.fill(); !FollowsDecision(&fill) || MissOf(&fill).Replaced != (stamp.Version{}) {
		t.Fatalf("it got %v, for %+v", fill.Version, MissOf(&fill))
	}
}
