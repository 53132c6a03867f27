package mvcc

import (
	"reflect"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/archive"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// wantsAll is a Tap that wants every key, and does nothing with it.
type wantsAll struct{}

func (wantsAll) Wants([]byte) bool       { return true }
func (wantsAll) Entry([]byte, Due, bool) {}
func (wantsAll) Settled([]byte)          {}
func (wantsAll) Expired([]byte)          {}

// A write brings back only the runs that may beat it. So the tap, which looks in the archive
// too, finds a later tombstone than the one that is being stored.
func TestATapChangesNoRecord(t *testing.T) {
	key := []byte("fare")
	hash := keyspace.Hash(key)
	deleted := func(key []byte, at stamp.Time) archive.Item {
		e := Entry{From: at, Coordinator: 1, Record: Record{Version: stamp.Version{Time: at}, Flags: Dead}}
		return archive.Item{Key: key, Record: e.Original()}
	}
	settled := func(tap Tap) Record {
		s, space := New(slab.NewOnHeap()), scratch.InMemory()
		s.Tap = tap
		for _, run := range [][]archive.Item{{deleted(key, 100), deleted([]byte("seat"), 400)}, {deleted(key, 200)}} {
			if err := s.archive.Add(space, run, archive.Bounds{}); err != nil {
				t.Fatal(err)
			}
		}
		s.recall(hash, key, &Record{Version: stamp.Version{Time: 300}}, new(history))
		r, _ := s.settled.Get(hash, key)
		return r
	}
	if got, want := settled(wantsAll{}), settled(nil); want.Version.Time != 100 || !reflect.DeepEqual(got, want) {
		t.Errorf("the store has %+v with a tap, and %+v without", got, want)
	}
}
