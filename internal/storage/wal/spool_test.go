package wal

import (
	"os"
	"strings"
	"testing"
	"time"
)

// hang holds up the current segment's drains, as a disk that blocks would.
func (r *rig) hang() (resume func()) {
	s := r.current.(*spool)
	s.mu.Lock()
	return s.mu.Unlock
}

func (r *rig) rings() int {
	entries, err := os.ReadDir(r.ringDir())
	r.must(err)
	return len(entries)
}

func TestAppendsOutlastAHungDisk(t *testing.T) {
	r := newRig(t)
	for range 3 { // the ring wraps
		resume := r.hang()
		for range 15 {
			r.addBatch(strings.Repeat(string(rune('0'+len(r.batches))), ringBytes/16))
		}
		resume()
		r.must(r.Drain())
	}
	r.addBatch(strings.Repeat("larger than the ring", ringBytes/8))
	r.expect(Recovery{Whole: true}, 46)
}

func TestDeathWithBatchesInTheRings(t *testing.T) {
	r := newRig(t)
	r.add(5)
	r.rotate()
	r.add(5)
	r.must(r.release())
	if b := r.read(r.journal)[segmentName(2)]; len(b) != 0 {
		t.Fatalf("%d bytes had left the ring", len(b))
	}
	r.expect(Recovery{Whole: true}, 10)
	r.must(r.Close())
	if n := r.rings(); n != 0 {
		t.Errorf("%d rings are left after a clean stop", n)
	}
}

func TestRingsThatCannotBeUsed(t *testing.T) {
	for name, harm := range map[string]func(*rig){
		"lost":              func(r *rig) { r.must(os.RemoveAll(r.ringDir())) },
		"of another boot":   func(r *rig) { r.boot++ },
		"after a short end": func(r *rig) { r.edit(segmentName(1), func(b []byte) []byte { return b[:len(b)-1] }) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.add(3)
			r.must(r.Sync())
			r.add(3)
			r.must(r.release())
			harm(r)
			if got := r.reopen(); got.Whole || len(r.batches) > 3 || r.rings() != 1 {
				t.Errorf("%+v with %d batches and %d rings", got, len(r.batches), r.rings())
			}
		})
	}
}

func TestASweepDeletesTheRingsOfJournalsThatAreGone(t *testing.T) {
	r := newRig(t)
	r.add(1)
	r.must(r.release())
	now := time.Now()
	ringsAfterAnother := func() int {
		now = now.Add(2 * sweepGap)
		r.sweep(now)
		return r.rings()
	}
	if ringsAfterAnother() != 1 {
		t.Error("a stopped journal lost its ring")
	}
	r.must(os.RemoveAll(r.journal))
	if ringsAfterAnother() != 0 {
		t.Error("a deleted journal kept its ring")
	}
}

func TestOpenSweeps(t *testing.T) {
	r := newRig(t)
	r.add(1)
	r.must(r.release())
	r.must(os.RemoveAll(r.journal))
	findMachine = func() (machine, error) { return r.machine, nil }
	defer func() { findMachine = thisMachine }()
	j, _, err := Open(t.TempDir(), ignore, nil)
	r.must(err)
	r.must(j.Close())
	for began := time.Now(); r.rings() > 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("a deleted journal kept its ring")
		}
	}
}

// A container that is killed comes back with empty shared memory.
func TestNothingWaitsInSharedMemoryThatMayNotLast(t *testing.T) {
	r := newRig(t)
	r.lasting = false
	r.expect(Recovery{Empty: true}, 0)
	r.add(5)
	r.rotate()
	r.addBatch(strings.Repeat("large", maxCopyBytes))
	r.add(5)
	r.must(r.release())
	r.expect(Recovery{Whole: true}, 11)
	r.add(5)
	r.must(r.release())
	r.machine.dir = t.TempDir()
	r.expect(Recovery{Problem: "its container has restarted"}, 16)
}

func TestRingFollowsItsJournal(t *testing.T) {
	r := newRig(t)
	r.add(5)
	r.must(r.release())
	original, copied := r.journal, t.TempDir()
	r.restore(copied, r.read(original))
	r.journal = copied
	r.expect(Recovery{Whole: true}, 5)
	r.journal = original
	r.expect(Recovery{Whole: true}, 5)

	r.add(5)
	r.must(r.release())
	r.journal += "-moved"
	r.must(os.Rename(original, r.journal))
	r.expect(Recovery{Whole: true}, 10)
	if n := r.rings(); n != 1 {
		t.Errorf("%d rings for one journal", n)
	}
}

// Containers that share the host's memory may each have a journal at one path.
func TestRingOutlastsAnotherJournalAtItsPath(t *testing.T) {
	r := newRig(t)
	r.add(5)
	r.must(r.release())
	r.must(os.Rename(r.journal, r.journal+"-hidden"))
	elsewhere := r.machine
	elsewhere.mounts++
	other, _, err := elsewhere.open(r.journal, ignore, nil)
	r.must(err)
	r.must(other.Close())
	elsewhere.sweep(time.Now())
	r.must(os.RemoveAll(r.journal))
	r.must(os.Rename(r.journal+"-hidden", r.journal))
	if r.reopen(); len(r.batches) != 5 {
		t.Errorf("%d of 5 batches are left", len(r.batches))
	}
}
