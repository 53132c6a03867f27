package mvcc

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

func TestPagesGoOnlyOnceNoHeadCanCome(t *testing.T) {
	const collection, pages = 7, 200
	s, now := New(slab.NewOnHeap()), stamp.Time(1000)
	head := Record{Version: stamp.Version{Time: 10}, Type: table.Hash, Value: keyspace.AppendHead(nil, collection)}
	overwrite := func(key string) { s.Put([]byte(key), Record{Version: stamp.Version{Time: 20}, Value: []byte("v")}) }
	expect := func(when string, arrived stamp.Time, want int) {
		t.Helper()
		for range 3 {
			now++
			s.DropOrphans(now, arrived, new(Crossings), 50)
		}
		if got, _ := s.Pages(); got != want || s.reserved != want {
			t.Fatalf("%s, %d pages are left of %d", when, got, want)
		}
	}
	for n := range uint64(pages) {
		s.Put(keyspace.PageName{Collection: collection, Number: 3 * n}.AppendKey(nil), Record{Version: head.Version, Value: []byte("page")})
	}
	expect("while a copy has yet to bring the head", 900, pages)
	s.Put([]byte("a"), head)
	s.Resume(new(s.Keep()))
	expect("with a head", stamp.Never, pages)

	overwrite("a")
	renamed := &Entry{From: 30, Safe: 30, Coordinator: 1, Record: head}
	renamed.Own([]byte("b"), head.Value)
	s.Add(renamed)
	expect("with a head that has not settled", stamp.Never, pages)
	s.Step(&stamp.Vector{40})
	s.Settle(10)
	expect("with that head", stamp.Never, pages)

	overwrite("b")
	expect("before all has arrived", now, pages)
	expect("after three steps", now, pages-3*50)
	if expect("at the end", now, 0); s.MayHaveOrphans() || len(s.collections.byName) > 0 {
		t.Error("the store still knows the collection")
	}
}
