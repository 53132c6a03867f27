package wal

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
)

// fullFile is a brokenFile whose syncs work.
type fullFile struct{ brokenFile }

func (f *fullFile) Sync() error { return f.file.Sync() }

func TestAFullDiskLeavesTheJournalWhole(t *testing.T) {
	large := strings.Repeat("x", tailBytes) // it passes the tail by
	writes := map[string]func(*rig) error{
		"append": func(r *rig) error { return r.Append([]byte(large)) },
		"sync":   (*rig).Sync,
		"rotate": func(r *rig) error { _, err := r.Rotate(); return err },
		"close":  (*rig).Close,
	}
	ends := map[string]func(*rig){
		"killed":           (*rig).kill,
		"closed, rebooted": func(r *rig) { _ = r.Close(); r.reboot() },
	}
	for name, write := range writes {
		for ending, end := range ends {
			t.Run(name+"/"+ending, func(t *testing.T) {
				t.Parallel()
				// Room runs out in every part of the tail's frames, and then of the large one.
				for room := 0; room < 2*frameBytes || name == "append" && room < 5*frameBytes; room += 3 {
					r := newRig(t)
					r.add(2)
					r.rotate()
					r.add(2)
					cause := []error{syscall.ENOSPC, syscall.EDQUOT}[room%2]
					r.current = &fullFile{brokenFile{r.current, room, cause}}
					if err := write(r); !errors.Is(err, ErrFailed) || !errors.Is(err, cause) || r.Append(nil) == nil {
						t.Fatalf("room for %d bytes: got %v", room, err)
					}
					end(r)
					if got := r.reopen(); !got.Whole || len(r.batches) != 4 {
						t.Fatalf("room for %d bytes: %+v with %d batches", room, got, len(r.batches))
					}
					r.add(1)
					r.expect(whole, 5)
				}
			})
		}
	}
}

func TestAFullDiskThatCannotSyncIsNotWhole(t *testing.T) {
	r := newRig(t)
	r.add(2)
	r.drain()
	r.current = &brokenFile{r.current, 10, syscall.ENOSPC}
	if r.Append(make([]byte, tailBytes)) == nil || r.Close() == nil {
		t.Fatal("the full disk took a batch")
	}
	r.expect(Recovery{Problem: "disk error"}, 2)
}

func TestAStartThatIsCutShortKeepsTheProof(t *testing.T) {
	for name, stop := range stops {
		for appended := range 2 {
			t.Run(fmt.Sprint(name, "/", appended), func(t *testing.T) {
				r := newRig(t)
				r.add(2)
				stop(r)
				for start := range 3 {
					if got := r.begin(); !got.Whole || len(r.batches) < 2 {
						t.Fatalf("start %d: %+v with %d batches", start, got, len(r.batches))
					}
					r.add(appended)
					r.reboot()
				}
				r.reopen()
				r.add(1)
				r.reboot()
				if got := r.reopen(); got.Whole {
					t.Fatalf("after a start that ended, and a loss of power: %+v", got)
				}
			})
		}
	}
}
