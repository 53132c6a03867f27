package wal

import (
	"errors"
	"os"
	"testing"
)

func TestForesightKeepsItsLead(t *testing.T) {
	const batchBytes, batches, lead = 1 << 20, 100, leadBytes >> 20
	r := newRig(t)
	for range batches {
		r.must(r.Append(make([]byte, batchBytes-frameBytes)))
	}
	r.must(r.Close())
	var foreseen, replayed int
	_, _, err := r.open(r.journal, Replayer{Foresee: func([]byte) { foreseen++ }, Replay: func([]byte) error {
		if want := min(replayed+lead, batches); foreseen != want {
			t.Errorf("after %d batches, %d were foreseen; want %d", replayed, foreseen, want)
		}
		if replayed++; replayed == batches/2 {
			return os.ErrInvalid
		}
		return nil
	}})
	if !errors.Is(err, os.ErrInvalid) {
		t.Fatal(err)
	}
}
