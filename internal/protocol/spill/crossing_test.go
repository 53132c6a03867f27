package spill

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

const sent = 1000 * stamp.Second

// crossers has each kind of write that a hold overrules, if that is made two microseconds after sent.
func crossers() map[string]mvcc.Record {
	message := mvcc.Record{Version: stamp.Version{Time: sent}, Value: []byte("free")}
	mvcc.MarkOfMessage(&message)
	return map[string]mvcc.Record{"a message": message, "a delete": {Version: message.Version, Flags: mvcc.Dead, Expires: sent + 1}}
}

// holderReads returns what a view with the hold and the write shows. Another coordinator's log
// has brought that write, the mend and so many later results ahead of the hold.
func holderReads(write mvcc.Record, laterResults int, onDisk bool) string {
	spill := New(scratch.InMemory(), new(Buffers))
	store, crossings := mvcc.New(slab.NewOnHeap()), new(mvcc.Crossings)
	store.Spill = &spill
	take := func(coordinator uint8, at stamp.Time, r mvcc.Record) *mvcc.Entry {
		e := &mvcc.Entry{Origin: 1, Coordinator: coordinator, From: at, Safe: at, Record: r}
		e.Own([]byte("seat"), r.Value)
		if crossings.Note(store, e.Hash, e.Key, &e.Record, e, mvcc.Wait{}); onDisk {
			store.Spill.Add(e)
		} else {
			store.Add(e)
		}
		return e
	}
	result := func(base *mvcc.Record, made stamp.Time) mvcc.Record {
		r := mvcc.Record{Version: mvcc.VersionAfter(base, sent-stamp.Second), Type: table.DecidedString, Value: []byte("held")}
		mvcc.SetDates(&r, mvcc.Dates{Made: stamp.Version{Time: made}, Created: stamp.Version{Time: sent + 2}})
		return r
	}
	take(1, sent+3, write)
	last := result(&write, sent+2)
	take(1, sent+5, last)
	for i := range stamp.Time(laterResults) {
		last = result(&last, sent+6+i)
		take(1, sent+6+i, last)
	}
	hold := take(2, sent+4, result(new(mvcc.Record), sent+2))
	shown, _ := mvcc.Ruled{Store: store, Crossings: crossings}.Find(hold.Hash, hold.Key, &mvcc.View{At: stamp.Vector{1: sent + 4}})
	return string(shown.Value)
}

func TestAHoldThatComesAfterItsMendOverrulesAWriteOnDisk(t *testing.T) {
	for name, write := range crossers() {
		if got := holderReads(write, 0, true); got != "held" {
			t.Errorf("beside %s, the holder reads %q", name, got)
		}
	}
}

func TestAHoldThatComesAfterALaterResultOverrulesAWriteOnDisk(t *testing.T) {
	for name, write := range crossers() {
		t.Run(name, func(t *testing.T) {
			if got := holderReads(write, 1, false); got != "held" {
				t.Fatalf("with all in memory, the holder reads %q", got)
			}
			testutil.ExpectFailure(t, holderReads(write, 1, true) != "held", "a holder reads the write that its hold has overruled")
		})
	}
}
