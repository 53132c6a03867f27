package mvcc

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestACopyTakesOverAMissedChangeOfTTLAndJournalsIt(t *testing.T) {
	want := MissedRetiming{
		Source: stamp.Version{Time: longAgo}, ID: stamp.Version{Time: longAgo + 2},
		Expires: longAgo + 9, Past: stamp.Vector{longAgo + 3}, Since: longAgo + 4,
	}
	var source, copied, replayed Crossings
	store := New(slab.NewOnHeap())
	source.NoteRetiming(fare, &want)
	copied.Changed = func(change *CrossingChange) { replayed.Redo(store, change) }
	for change := range source.Of(fare) {
		copied.Adopt(store, change)
	}
	for name, c := range map[string]*Crossings{"the copy": &copied, "its journal": &replayed} {
		if got := c.Retiming(fare); got == nil || *got != want {
			t.Errorf("%s has %+v, want %+v", name, got, want)
		}
	}
}
