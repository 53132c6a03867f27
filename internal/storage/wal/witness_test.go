package wal

import (
	"errors"
	"os"
	"strings"
	"testing"
)

// A container that is killed comes back with other shared memory, and perhaps with
// its volume at another path.
func TestTheProofIsAllInTheDirectory(t *testing.T) {
	r := newRig(t)
	r.add(5)
	r.rotate()
	r.addBatch(strings.Repeat("large", tailBytes))
	r.add(5)
	r.kill()
	r.must(os.Rename(r.journal, r.journal+"-moved"))
	r.journal += "-moved"
	r.expect(whole, 11)
}

// It may have been made while the node ran on.
func TestACopyOfAnOpenJournalIsNotWhole(t *testing.T) {
	r := newRig(t)
	r.add(2)
	backup := r.read(r.journal)
	r.add(1)
	r.kill()
	r.must(os.Rename(r.journal, r.journal+"-newer"))
	r.restore(r.journal, backup)
	r.expect(Recovery{Copied: true, Problem: "was not closed"}, 2)
}

func TestAWitnessThatCannotBeWrittenStopsTheJournal(t *testing.T) {
	r := newRig(t)
	r.add(2)
	r.must(os.Truncate(r.path(witnessName), 0)) // so that a store faults
	if err := r.Append(nil); !errors.Is(err, ErrFailed) || !errors.Is(err, errFault) {
		t.Fatal(err)
	}
}
