package spill

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
)

// This is expected to fail, for the known issue of crafted keys that wait on disk.
func TestALookupReadsNoOtherKeyWithItsHash(t *testing.T) {
	const keys, hash = 20_000, 7
	space := scratch.InMemory()
	s := New(space, new(Buffers))
	alike := func(i stamp.Time) []byte { return keyspacetest.KeyUnder(fmt.Sprintf("%08d", i), hash) }
	for i := range stamp.Time(keys) {
		e := &mvcc.Entry{From: i + 1, Safe: i + 1, Origin: 1, Record: mvcc.Record{Version: stamp.Version{Time: i + 1}}}
		e.Own(alike(i), nil)
		s.Add(e)
	}
	before := space.BytesRead()
	if s.Best(hash, alike(0), &mvcc.Everything.At, stamp.Version{}) == nil {
		t.Fatal("the key was not found")
	}
	if read := space.BytesRead() - before; read > 8*scratch.PageBytes {
		t.Logf("expected to fail, for a known issue: one lookup read %d bytes", read)
	} else {
		t.Error("this passes now, so make it an ordinary test")
	}
}
