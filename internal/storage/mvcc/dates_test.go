package mvcc

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

func TestALossHidesAResultByItsDate(t *testing.T) {
	const loss = 1000 * stamp.Second
	before, after := stamp.Version{Time: loss - 1}, stamp.Version{Time: loss + 1}
	for dates, hidden := range map[Dates]bool{{}: true, {Made: before}: true, {Made: before, Retimed: after}: true, {Made: after}: false} {
		result := Record{Version: stamp.Version{Time: loss - 60*stamp.Second}, Type: table.List}
		if SetDates(&result, dates); Predates(&result, loss) != hidden {
			t.Errorf("a result with the dates %v: hidden is %t", dates, !hidden)
		}
	}
}

func TestOnlyAnOrdinaryWriteComesBetweenAResultAndAMessage(t *testing.T) {
	at := func(n stamp.Time) stamp.Version { return stamp.Version{Time: longAgo + n} }
	result := Record{Version: at(1), Type: table.List}
	SetDates(&result, Dates{Made: at(4)})
	message, earlier := Record{Version: at(3)}, Record{Version: at(2)}
	MarkOfMessage(&message)
	MarkOfMessage(&earlier)
	for name, r := range map[string]Record{"a set": {Version: at(2)}, "a message": earlier, "a mark": Mark{Version: at(2)}.Record()} {
		s, e := New(slab.NewOnHeap()), stamped(0, longAgo+5, r)
		var c Crossings
		s.Add(e)
		s.Add(stamped(0, longAgo+6, message))
		if c.Note(s, e.Hash, e.Key, &result, nil, Wait{Since: longAgo}); (c.Overruling(e.Key, &message, &Everything) == nil) != (name == "a set") {
			t.Errorf("%s is misjudged", name)
		}
	}
}

func TestAViewShowsAResultWhoseLaterCopyCameFirst(t *testing.T) {
	result, del := Record{Version: stamp.Version{Time: longAgo}, Type: table.List}, Record{Version: stamp.Version{Time: longAgo + 1}, Flags: Dead, Expires: longAgo + 1}
	SetDates(&result, Dates{Made: stamp.Version{Time: longAgo + 2}, Created: stamp.Version{Time: longAgo + 2}})
	s, c := New(slab.NewOnHeap()), new(Crossings)
	for _, e := range []*Entry{stamped(0, longAgo+1, del), stamped(0, longAgo+9, result), stamped(0, longAgo+3, result)} {
		c.Note(s, e.Hash, e.Key, &e.Record, e, Wait{})
		s.Add(e)
	}
	for at, want := range map[stamp.Time]bool{longAgo + 2: false, longAgo + 3: true, longAgo + 9: true} {
		e := stamped(0, 0, del)
		if got, _ := (Ruled{s, c}).Find(e.Hash, e.Key, &View{At: stamp.Vector{at}}); Decided(&got) != want {
			t.Errorf("the view at %d shows %+v", at, got)
		}
	}
}

func TestADeleteIsOverruledInWhateverOrderItsCopiesCome(t *testing.T) {
	at := func(n stamp.Time) stamp.Version { return stamp.Version{Time: longAgo + n} }
	result := Record{Version: at(0), Type: table.List}
	SetDates(&result, Dates{Made: at(5), Created: at(5)})
	del := func(version, logged stamp.Time) *Entry {
		return stamped(1, longAgo+logged, Record{Version: at(version), Flags: Dead, Expires: longAgo + logged})
	}
	for seed := range uint64(200) {
		entries := []*Entry{stamped(0, longAgo+5, result), del(1, 1), del(1, 7), del(2, 2), del(2, 8)}
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(entries), reflect.Swapper(entries))
		s, c, replayed := New(slab.NewOnHeap()), new(Crossings), new(Crossings)
		c.Changed = func(change *CrossingChange) { replayed.Redo(s, change) }
		for _, e := range entries {
			c.Note(s, e.Hash, e.Key, &e.Record, e, Wait{})
			s.Add(e)
		}
		for _, notes := range []*Crossings{c, replayed} {
			if got, _ := (Ruled{s, notes}).Find(entries[0].Hash, entries[0].Key, &Everything); !Decided(&got) {
				t.Fatalf("the delete wins with seed %d", seed)
			}
		}
	}
}

func TestACrossingEndsThoughItsMendHasMovedToDisk(t *testing.T) {
	at := func(n stamp.Time) stamp.Version { return stamp.Version{Time: longAgo + n} }
	result, message := Record{Version: at(0), Type: table.DecidedString, Flags: Dead}, Record{Version: at(1)}
	SetDates(&result, Dates{Made: at(5)})
	MarkOfMessage(&message)
	mend := result
	mend.Version = at(1).Plus(firstDecidedStep)
	s, c := New(slab.NewOnHeap()), new(Crossings)
	for i, r := range []Record{result, message, mend} {
		e := stamped(0, longAgo+6+stamp.Time(i), r)
		c.Note(s, e.Hash, e.Key, &e.Record, e, Wait{})
		s.Add(e)
	}
	s.Horizon[0], s.Limits.Expired = longAgo+20*stamp.Second, longAgo+20*stamp.Second
	s.Settle(3)
	if NewReclaimer(scratch.InMemory(), false).Reclaim([]*Store{s}, Goal{}); !c.Any() || s.ArchivedBytes() == 0 {
		t.Fatal("there is no crossing, or the tombstone is in memory")
	}
	for range 2 {
		c.Tend(s, 1, func(_ *Entry, wait *Wait, _ bool) bool { wait.Until = stamp.Never; return true })
	}
	if c.Any() {
		t.Error("the crossing stays")
	}
}

func TestABusyKeysCrossingEndsOnceItsMendHasSettled(t *testing.T) {
	result, message := Record{Version: stamp.Version{Time: longAgo}, Type: table.List}, Record{Version: stamp.Version{Time: longAgo + 1}}
	SetDates(&result, Dates{Made: stamp.Version{Time: longAgo + 5}})
	MarkOfMessage(&message)
	mend, next := result, result
	mend.Version, next.Version = message.Version.Plus(firstDecidedStep), message.Version.Plus(firstDecidedStep+1)
	s, c := New(slab.NewOnHeap()), new(Crossings)
	for i, r := range []Record{result, message, mend, next} {
		e := stamped(0, longAgo+stamp.Time(i+1)*10*stamp.Second, r)
		c.Note(s, e.Hash, e.Key, &e.Record, e, Wait{})
		s.Add(e)
	}
	for settled := range stamp.Time(4) {
		s.Horizon[0] = longAgo + (settled+1)*10*stamp.Second - 1
		s.Settle(4)
		if c.Tend(s, 1, func(*Entry, *Wait, bool) bool { return true }); c.Any() != (settled < 3) {
			t.Errorf("with %d records settled, there are %d crossings", settled, c.Len())
		}
	}
}
