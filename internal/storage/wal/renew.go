package wal

import (
	"errors"
	"time"

	"github.com/waypoint-cache/waypoint/internal/storage/durable"
)

// A backup that is written over a journal's files leaves them their inodes. So a running journal keeps
// replacing its witness, and a backup's then names a file that is gone.

const renewEvery = 5 * time.Second

// renewIfDue starts a renewal in the background. The caller holds syncMu.
func (j *Journal) renewIfDue() {
	if j.renewedAt.IsZero() {
		j.renewedAt = time.Now()
	}
	if every := j.machine.renewEvery; every != 0 && time.Since(j.renewedAt) >= every && j.renewMu.TryLock() {
		j.renewedAt = time.Now()
		go func() {
			defer j.renewMu.Unlock()
			_ = j.renewWhileOpen() // the old witness stays true
		}()
	}
}

// renewWhileOpen holds up no Append, and a Sync only for a rename. The caller holds renewMu.
func (j *Journal) renewWhileOpen() error {
	draft, err := j.machine.draftWitness(j.dir.Name(), testimony{})
	if err != nil {
		return err
	}
	// A snapshot of the volume must have its name for itself, or a copy of that would not show.
	if err := durable.Sync(j.path(draftName)); err != nil {
		return errors.Join(err, draft.close())
	}
	j.syncMu.Lock()
	defer j.syncMu.Unlock()
	if err = j.beginToSucceed(draft); err == nil {
		err = adoptDraft(j.dir.Name())
	}
	j.mu.Lock()
	unused := draft
	if j.successor = nil; err == nil {
		unused, j.witness = j.witness, draft
	}
	j.mu.Unlock()
	return errors.Join(err, unused.close())
}

// beginToSucceed has a draft say all that the witness does, from now on.
func (j *Journal) beginToSucceed(draft witness) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.err != nil {
		return j.err
	}
	for _, i := range [...]int{appendedWord, syncedWord, copiedWord, unprovedWord, changedWord} {
		if err := draft.store(i, word(j.witness, i)); err != nil {
			return err
		}
	}
	j.successor = draft
	return nil
}
