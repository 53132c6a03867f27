package mvcc

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

func TestShortcutsAgreeWithJoin(t *testing.T) {
	random, won, lost := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 20_000 {
		var old Record
		var quick, full joiner
		for now := stamp.Time(1000); random.IntN(12) > 0; now += stamp.Time(random.IntN(1 << random.IntN(24))) {
			e := &Entry{From: now - stamp.Time(random.IntN(900)), Origin: stamp.Region(random.IntN(stamp.MaxRegions)), Coordinator: uint8(random.IntN(4))}
			e.Version, e.Flags = stamp.Version{Time: now - stamp.Time(random.IntN(900)), Rand: random.Uint64()}, uint8(random.IntN(2))
			switch random.IntN(30) {
			case 0:
				SetRevision(&e.Record, Revision(random.IntN(9)))
			case 1:
				e.Record = NewFill(Miss{Version: old.Version, Through: now, Floor: now}, now, nil, 0, 0)
			case 2:
				e.Record = Mark{Version: e.Version}.Record()
			case 3:
				e.Record = Retimed(&old, e.Version, now)
			case 4, 5, 6:
				quick.forgotten = max(quick.forgotten, now-stamp.Time(random.IntN(1<<random.IntN(24))))
				full.forgotten = quick.forgotten
			}
			joined, added := full.join(&old, &e.Record, e.history())
			if top, ok := quick.joinPlainly(&old, e); ok {
				if top.Version == e.Version {
					won++
				} else {
					lost++
				}
				if !added && top.Version != old.Version || !bytes.Equal(table.Append(nil, nil, &top), table.Append(nil, nil, &joined)) {
					t.Fatalf("%+v and %+v give %+v, but join as %+v", e, old, top, joined)
				}
			}
			old, old.History = joined, bytes.Clone(joined.History)
		}
	}
	if won < 20_000 || lost < 2000 {
		t.Errorf("only %d winners and %d losers took the short way", won, lost)
	}
}
