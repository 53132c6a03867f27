package host

import (
	"context"
	"errors"
	"time"

	"github.com/waypoint-cache/waypoint/internal/disk"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

const (
	syncEvery = time.Second
	// syncPause spaces out the syncs while a seat is out, which would otherwise
	// take a core just when there is none to spare.
	syncPause = 5 * time.Millisecond
	// syncedWriteWait leaves a write time for a sync on each of two disks.
	syncedWriteWait = stamp.Second

	// A checkpoint starts when the journal is over growth times the node's
	// state plus slackBytes, so it adds at most half to what is written.
	growth     = 3
	slackBytes = 64 << 20
	// It goes in steps, with pauses between, at up to about 200 MB a second.
	checkpointStepBytes = 256 << 10
	checkpointPause     = time.Millisecond
)

// recover replays the journal and starts the node.
func (h *Host) recover() error {
	journal, found, err := disk.Open(h.cfg.Dir, h.node.Replay)
	if err != nil {
		return err
	}
	if found.Problem != "" {
		h.cfg.Log.Warn("the journal was not as it was left", "problem", found.Problem, "whole", found.Whole)
	}
	h.cfg.Log.Info("journal replayed", "bytes", journal.Bytes(), "whole", found.Whole, "took", time.Since(h.born).Round(time.Millisecond))
	h.journal = journal
	mono, wall := h.readClocks()
	h.node.Start(mono, wall, found.Whole)
	if batch := h.node.TakeJournal(); len(batch) > 0 {
		err = journal.Append(batch)
	}
	if err == nil && h.cfg.SyncAlways {
		err = journal.SetAlwaysSynced(true)
	}
	if err != nil {
		return errors.Join(err, journal.Close())
	}
	return nil
}

// writeJournal needs the lock.
func (h *Host) writeJournal() {
	for wrote := false; !h.stopped; wrote = true {
		batch := h.node.TakeJournal()
		if len(batch) == 0 {
			if wrote && !h.cfg.SyncAlways && h.node.Degraded() {
				signal(h.mustSync)
			}
			return
		}
		h.check(h.journal.Append(batch))
	}
}

// check stops the node if the journal has failed. To its peers and clients that
// is a crash, which they survive. It needs the lock.
func (h *Host) check(err error) {
	if err != nil && !h.stopped {
		h.stop()
		h.failure <- err
	}
}

func (h *Host) keepSynced(ctx context.Context) {
	ticker := time.NewTicker(syncEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			h.with(h.writeJournal)
		case <-h.mustSync:
		case <-ctx.Done():
			return
		}
		if err := h.journal.Sync(); err != nil {
			h.with(func() { h.check(err) })
		}
		sleep(ctx, syncPause)
	}
}

func (h *Host) keepCheckpointed(ctx context.Context) {
	for sleep(ctx, time.Second) {
		if h.journal.Bytes() < slackBytes || h.journal.Bytes() < growth*h.Status().MemoryBytes+slackBytes {
			continue
		}
		if err := h.checkpoint(ctx); errors.Is(err, disk.ErrFailed) {
			h.with(func() { h.check(err) })
		} else if err != nil {
			h.cfg.Log.Warn("cannot compact the journal", "error", err)
		}
	}
}

func (h *Host) checkpoint(ctx context.Context) (err error) {
	began, before := time.Now(), h.journal.Bytes()
	var mark uint64
	h.with(func() {
		h.writeJournal()
		if mark, err = h.journal.Rotate(); err == nil {
			h.node.BeginCheckpoint()
		}
	})
	if err != nil {
		return err
	}
	for done := false; !done; {
		if !sleep(ctx, checkpointPause) {
			return nil
		}
		h.with(func() {
			done = h.node.ContinueCheckpoint(checkpointStepBytes)
			h.writeJournal()
			done = done && !h.stopped
		})
	}
	if err = h.journal.DropBefore(mark); err == nil {
		h.cfg.Log.Info("journal compacted", "bytes_before", before, "bytes", h.journal.Bytes(), "took", time.Since(began).Round(time.Millisecond))
	}
	return err
}

// sleep reports whether ctx outlasted d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
