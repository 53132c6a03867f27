package mvcc

import (
	"fmt"
	"os"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// layout is raised when the same bytes of a kept store come to mean something else.
const layout = 4

// Fingerprint names the form in which this program keeps a store. Beside the layout's number, it
// has every byte of a sample store, so that it also tells of a change for which nobody raised that.
func Fingerprint() uint64 {
	const keys, at = 3000, 1_800_000_000 * stamp.Second // enough to split a segment
	arena := slab.NewOnHeap()
	s := New(arena)
	for i := range keys {
		id := stamp.Version{Time: at + stamp.Time(i), Rand: uint64(i) << 50}
		r := Record{Version: id, Expires: at * stamp.Time(i%2*2), Type: table.Type(i % int(table.Types)), Value: fmt.Appendf(nil, "%*d", i%200, i)}
		switch i % 7 {
		case 0:
			r = Tombstone(&r, at)
		case 1:
			r = NewFill(Miss{Version: id, Through: at}, at, r.Value, r.Expires, Revision(i))
		case 2:
			r = Mark{Version: id}.Record()
		case 3:
			SetRevision(&r, Revision(i))
		case 4:
			r = Retimed(&r, id.Plus(1), 2*at)
		}
		e := Entry{Record: r, From: id.Time, Coordinator: uint8(1 + i%3)}
		s.Put(fmt.Append(nil, i%(keys/2)), e.Original())
	}
	sum := xxhash.New()
	store := s.Keep()
	blocks, _ := arena.Keep() // on the heap it cannot fail
	fmt.Fprintf(sum, "%d %d %+v %+v", layout, os.Getpagesize(), store, blocks)
	arena.Dump(sum)
	return sum.Sum64()
}
