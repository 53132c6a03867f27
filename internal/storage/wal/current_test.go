package wal

import (
	"path/filepath"
	"testing"
)

func TestOnlyTheSameFilesInTheSameBootAreCurrent(t *testing.T) {
	for name, c := range map[string]struct {
		stop    func(*rig)
		current bool
	}{
		"killed":                      {(*rig).kill, true},
		"closed":                      {func(r *rig) { r.must(r.Close()) }, true},
		"closed and rebooted":         {func(r *rig) { r.must(r.Close()); r.reboot() }, false},
		"synced always, and rebooted": {func(r *rig) { r.must(r.SetAlwaysSynced(true)); r.must(r.Sync()); r.reboot() }, false},
		"overwritten by a copy from the same run": {func(r *rig) {
			backup, changed := r.read(r.journal), manifestChanged(r.journal)
			r.add(1)
			for r.restore(r.journal, backup); manifestChanged(r.journal) == changed; { // the clock for files is coarse
				r.restore(r.journal, backup)
			}
		}, false},
		"closed and copied": {func(r *rig) {
			r.must(r.Close())
			all := r.read(r.journal)
			r.journal = filepath.Join(r.TempDir(), "journal")
			r.restore(r.journal, all)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.add(2)
			c.stop(r)
			for range 2 { // the finding stands until the next batch, in which a node records it
				if found := r.reopen(); !found.Whole || r.Current() != c.current {
					t.Errorf("%+v, current: %t", found, r.Current())
				}
			}
			r.add(1)
			if r.reopen(); !r.Current() {
				t.Error("it is not current after a further kill")
			}
		})
	}
}

func TestACopyOfAnOpenJournalShowsThoughItIsWrittenOverTheClosedOne(t *testing.T) {
	r := newRig(t)
	r.add(2)
	backup := r.read(r.journal)
	r.add(1)
	r.must(r.Close())
	r.restore(r.journal, backup)
	if found := r.reopen(); !found.Copied {
		t.Errorf("it passes for the original: %+v", found)
	}
}
