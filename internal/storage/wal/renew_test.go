package wal

import (
	"testing"
	"time"
)

// syncAndRenew returns once the renewal has ended.
func (r *rig) syncAndRenew() {
	r.Journal.machine.renewEvery = time.Nanosecond
	for range 2 { // the first may only start the clock
		r.must(r.Sync())
		r.add(3) // beside the renewal
		r.renewMu.Lock()
		r.renewMu.Unlock() //nolint:staticcheck // it has ended
	}
}

func TestACopyShowsThoughItIsWrittenOverAKilledJournal(t *testing.T) {
	r := newRig(t)
	r.add(2)
	backup := r.read(r.journal)
	r.syncAndRenew()
	r.restore(r.journal, backup)
	if found := r.reopen(); !found.Copied {
		t.Errorf("it passes for the original: %+v", found)
	}
}

func TestARenewalKeepsTheProofOfAKilledJournal(t *testing.T) {
	r := newRig(t)
	r.add(2)
	for range 20 {
		r.syncAndRenew()
		batches := len(r.batches)
		r.kill()
		if r.expect(whole, batches); !r.Current() {
			t.Fatal("it is not current")
		}
	}
}
