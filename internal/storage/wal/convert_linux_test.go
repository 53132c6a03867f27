package wal

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// The disk has room for a tenth of the journal. It is then filled at each step in turn.
func TestAConversionNeedsNoRoomForASecondJournalAndOutlastsAFullDisk(t *testing.T) {
	if rerunWithOwnMounts(t) {
		return
	}
	const batches, batchBytes = 200, 100 << 10
	for steps, last := 1, "none"; last != ""; steps += 1 + steps/6 {
		disk, r := t.TempDir(), newRig(t)
		if syscall.Mount("tmpfs", disk, "tmpfs", 0, fmt.Sprint("size=", batches*batchBytes*11/10+2*tailBytes)) != nil {
			t.Skip("this needs root")
		}
		r.kill()
		r.journal = filepath.Join(disk, "journal")
		r.expect(Recovery{Empty: true}, 0)
		r.format = format - 1
		r.must(r.DropBefore(r.rotate()))
		for i := range batches {
			r.addBatch(strings.Repeat(fmt.Sprint(i%10), batchBytes))
		}
		r.kill()

		c, filler, left := r.conversion(), filepath.Join(disk, "filler"), steps
		c.pieceBytes, c.freeBytes, last = 5*batchBytes, freeBytes, ""
		c.passed = func(step string) error {
			if left--; left == 0 {
				last = step
				_ = os.WriteFile(filler, make([]byte, batches*batchBytes), fileMode) // it takes what there is
			}
			return nil
		}
		if _, err := c.run(); err != nil {
			if !errors.Is(err, syscall.ENOSPC) || last == "" {
				t.Fatalf("with the disk filled at step %d, when %q: %v", steps, last, err)
			}
			r.must(os.Remove(filler))
			c.with = new(numberer)
			_, err = c.run()
			r.must(err)
		}
		r.must(os.RemoveAll(filler))
		r.batches = numbered(r.batches)
		if r.expect(whole, batches+1); !r.Current() {
			t.Errorf("with the disk filled when %q, the journal is no longer current", last)
		}
		r.kill()
		r.must(syscall.Unmount(disk, 0))
	}
}
