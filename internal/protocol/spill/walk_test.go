package spill

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
)

func TestAWalkReadsOnlyTheRecordsOfOtherRegions(t *testing.T) {
	// Capitals are made from settled records, and the others are logged writes.
	const keys = "ABcdEfGH"
	s := New(scratch.InMemory(), &Buffers{})
	for _, key := range []byte(keys) {
		e := &mvcc.Entry{From: 1, Safe: 1, Origin: 1}
		if key >= 'a' {
			e.Coordinator = 1
		}
		e.Own([]byte{key}, nil)
		s.Add(e)
	}
	for popped, want := range []string{"ABEGH", "BEGH", "EGH", "EGH", "EGH", "GH", "GH", "H", ""} {
		var got []byte
		for w := s.Walk(1 << 2); !w.Done(); {
			got = append(got, w.Next().Key...)
		}
		if string(got) != want {
			t.Errorf("with %d taken out, it visits %q, want %q", popped, got, want)
		}
		s.Pop(&stamp.Vector{1: 1})
	}
}
