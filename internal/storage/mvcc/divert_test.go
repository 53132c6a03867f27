package mvcc

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAWalkVisitsAnEntryThatWasDivertedBeforeItsTurn(t *testing.T) {
	s := newShelf(1, false)
	store, e := s.stores[0], &Entry{Coordinator: 1, From: s.now, Safe: s.now, Record: Record{Version: stamp.Version{Time: s.now}}}
	e.Own([]byte("fare"), []byte("455"))
	store.Add(e)
	walk := store.Walk()
	store.Divert, store.Horizon[0] = func(*Entry) bool { return true }, s.now
	store.Settle(1)
	if s.has(0, "fare") {
		t.Fatal("the store still has the entry")
	}
	var visited *Entry
	walk.Step(func(e *Entry) { visited = e })
	if visited != e {
		t.Fatal("the walk left it out")
	}
}

// A read of several keys adds spilled entries while it holds the values of earlier keys.
func TestAddingAnEntryMovesNoOtherValue(t *testing.T) {
	const keys, valueBytes = 20000, 100
	s := newShelf(1, false)
	store, late := s.stores[0], stamp.Version{Time: s.now - 1}
	for i := range keys {
		s.write(0, fmt.Sprint("deleted ", i), Record{Version: stamp.Version{Time: s.now}, Flags: Dead})
	}
	s.now += sweepEvery
	s.reclaimAll(t, Goal{})
	value := func(i int) []byte { return fmt.Appendf(nil, "%*d", valueBytes, i) }
	for i := range keys {
		s.write(0, fmt.Sprint(i), Record{Version: stamp.Version{Time: s.now}, Value: value(i)})
	}
	for i := range keys / 2 { // these leave holes, which the last values move into
		key := fmt.Append(nil, i)
		s.arena.Pin()
		store.settled.Delete(keyspace.Hash(key), key)
		s.arena.Unpin()
	}
	held := s.find(0, fmt.Sprint(keys-1)).Value
	for i := range keys {
		e := &Entry{Coordinator: 1, From: s.now, Safe: s.now, Record: Record{Version: late}}
		e.Own(fmt.Append(nil, "deleted ", i), nil)
		store.Add(e)
	}
	if now := s.find(0, fmt.Sprint(keys-1)).Value; &now[0] != &held[0] || !bytes.Equal(held, value(keys-1)) {
		t.Fatal("the value has moved")
	}
}
