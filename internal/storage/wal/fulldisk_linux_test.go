package wal

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestARealVolumeThatFillsLeavesTheJournalWhole(t *testing.T) {
	if rerunWithOwnMounts(t) {
		return
	}
	v := newVolume(t, "mkfs.ext4", false)
	filler := filepath.Join(v.top, "filler")
	v.fill(filler)
	batch, err := strings.Repeat("x", 1000), error(nil)
	for err == nil {
		if err = v.Append([]byte(batch)); err == nil {
			v.batches = append(v.batches, batch)
		}
	}
	appended := len(v.batches)
	if closing := v.Close(); !errors.Is(err, errNoRoom) || !errors.Is(closing, errNoRoom) {
		t.Fatalf("appending gave %v, and closing %v", err, closing)
	}
	v.must(os.Remove(filler))
	v.must(v.run("sync", "-f", v.top))
	v.reboot()
	if got := v.reopen(); !got.Whole || len(v.batches) != appended {
		t.Errorf("got %+v with %d batches of %d", got, len(v.batches), appended)
	}
}

// fill takes all the room that the volume has, and has every page written out, so that none is still reserved.
func (v *volume) fill(path string) {
	f, err := os.Create(path)
	v.must(err)
	defer f.Close()
	for _, size := range []int{1 << 20, 4096, 4096} {
		for err = nil; err == nil; {
			_, err = f.Write(make([]byte, size))
		}
		if !errors.Is(err, syscall.ENOSPC) {
			v.Fatal(err)
		}
		v.must(v.run("sync", "-f", v.top))
	}
}
