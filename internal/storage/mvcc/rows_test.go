package mvcc

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// The two rows have the same 32 bits at the top of their xxHash.
func TestRowsWithOneShortHashAreRivals(t *testing.T) {
	s := New(slab.NewOnHeap())
	for i, row := range []string{`{"fare":399,"at":112383}`, `{"fare":455,"at":316375}`} {
		s.Add(stamped(stamp.Log(i), longAgo, NewFill(Miss{Version: stamp.Version{Time: 1}}, longAgo, []byte(row), 0, 0)))
	}
	if shown, _ := s.Find(keyspace.Hash(fare), fare, &Everything); shown.Flags&Dead == 0 {
		t.Errorf("a read finds %s", shown.Value)
	}
}

func TestAFillWithAShortDigestStillShows(t *testing.T) {
	fill := Record{Version: stamp.Version{Time: longAgo, Rand: 14332627133668}, Flags: Filled, Value: []byte("399")}
	var err error
	// As 7bc46f7 stored it once it had settled.
	if fill.History, err = hex.DecodeString("cd0a0355bd254cbd53bd254cbd4c03c80949cac893b1b2a2c206"); err != nil {
		t.Fatal(err)
	}
	s := New(slab.NewOnHeap())
	s.Put(fare, fill)
	shown, _ := s.Find(keyspace.Hash(fare), fare, &Everything)
	if shown.Flags != Filled || !bytes.Equal(shown.History, fill.History) {
		t.Errorf("the fill has become %+v", shown)
	}
}
