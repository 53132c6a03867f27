package wal

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
)

var whole = Recovery{Whole: true}

func TestCleanStopSurvivesReboot(t *testing.T) {
	r := newRig(t)
	r.add(3)
	r.rotate()
	r.addBatch(strings.Repeat("large", 1<<20))
	r.must(r.Close())
	if err := r.Append(nil); !errors.Is(err, ErrClosed) {
		t.Fatal(err)
	}
	r.reboot()
	r.expect(whole, 4)
	r.add(1)
	r.reboot()
	r.expect(Recovery{Problem: "was not closed"}, 5)
}

func TestDeathOfTheProcess(t *testing.T) {
	r := newRig(t)
	r.add(3)
	r.expect(whole, 3)
	r.expect(whole, 3)

	// After the write, before the witness hears of it.
	before := r.read(r.journal)[witnessName]
	r.add(1)
	r.kill()
	r.edit(witnessName, func([]byte) []byte { return before })
	r.expect(whole, 4)

	// In the middle of the write.
	r.edit(segmentName(1), func(b []byte) []byte { return append(appendFrameHead(b, 100), "unfinished"...) })
	r.expect(Recovery{Whole: true, Problem: "unfinished batch"}, 4)

	// In the middle of Rotate.
	r.must(os.WriteFile(r.path(segmentName(2)), nil, fileMode))
	r.expect(Recovery{Whole: true, Problem: "no readable header"}, 4)
	r.rotate()
	r.add(1)
	r.expect(whole, 5)
}

func TestLossStandsUntilTheNextBatch(t *testing.T) {
	r := newRig(t)
	r.must(r.Close())
	r.expect(Recovery{Empty: true}, 0)
	r.add(2)
	r.reboot()
	r.expect(Recovery{Problem: "was not closed"}, 2)
	r.must(r.SetAlwaysSynced(true))
	r.rotate()
	r.must(r.Close())
	r.expect(Recovery{Problem: "nothing has been added"}, 2)
	r.add(1)
	r.expect(whole, 3)
}

func TestOldCopy(t *testing.T) {
	for name, c := range map[string]struct {
		stop func(*rig)
		want Recovery
	}{
		"closed":        {func(r *rig) { r.must(r.Close()) }, Recovery{Copied: true, Whole: true}},
		"running":       {func(*rig) {}, Recovery{Copied: true, Problem: "was not closed"}},
		"always synced": {func(r *rig) { r.must(r.SetAlwaysSynced(true)) }, Recovery{Copied: true, Whole: true}},
	} {
		// copied returns a rig that has gone on since the copy was made.
		copied := func(t *testing.T) (*rig, files) {
			r := newRig(t)
			r.add(2)
			c.stop(r)
			backup := r.read(r.journal)
			r.expect(whole, 2)
			r.add(1)
			c.stop(r)
			return r, backup
		}
		t.Run(name+"/in place", func(t *testing.T) {
			r, backup := copied(t)
			r.restore(r.journal, backup)
			r.expect(c.want, 2)
			if !r.reopen().Copied {
				t.Fatal("a second start forgot that it is a copy")
			}
			r.add(1)
			r.expect(whole, 3)
		})
		t.Run(name+"/elsewhere", func(t *testing.T) {
			r, backup := copied(t)
			r.journal += "-copy"
			r.restore(r.journal, backup)
			r.expect(c.want, 2)
		})
		t.Run(name+"/longer branch", func(t *testing.T) {
			r, backup := copied(t)
			longer, batches := r.read(r.journal), r.batches
			r.restore(r.journal, backup)
			r.expect(c.want, 2)
			r.addBatch("")
			r.restore(r.journal, longer)
			r.batches = batches
			r.expect(c.want, 3)
		})
		t.Run(name+"/after a wipe", func(t *testing.T) {
			r, _ := copied(t)
			latest, batches := r.read(r.journal), r.batches
			r.restore(r.journal, nil)
			r.expect(Recovery{Empty: true}, 0)
			r.add(1)
			r.restore(r.journal, latest)
			r.batches = batches
			r.expect(c.want, 3)
		})
	}
}

func TestOldSegmentsBesideTheWitness(t *testing.T) {
	for name, stop := range map[string]func(*rig){
		"closed":        func(r *rig) { r.must(r.Close()) },
		"running":       func(*rig) {},
		"always synced": func(r *rig) { r.must(r.SetAlwaysSynced(true)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.add(2)
			stop(r)
			backup := r.read(r.journal)
			r.expect(whole, 2)
			r.add(1)
			r.must(r.Close())
			backup[witnessName] = r.read(r.journal)[witnessName]
			r.restore(r.journal, backup)
			r.expect(Recovery{Problem: "old copy"}, 2)
		})
	}
}

func TestAlwaysSynced(t *testing.T) {
	for _, reboot := range []bool{true, false} {
		for _, tail := range [][]byte{appendFrameHead(nil, 9), make([]byte, 5000), append(appendFrameHead(nil, 9), make([]byte, 99)...)} {
			r := newRig(t)
			r.must(r.SetAlwaysSynced(true))
			r.add(2)
			r.must(r.Sync())
			synced := r.read(r.journal)
			r.add(2)
			synced[witnessName] = r.read(r.journal)[witnessName]
			r.restore(r.journal, synced)
			r.edit(segmentName(1), func(b []byte) []byte { return append(b, tail...) })
			if reboot {
				r.reboot()
			}
			r.expect(Recovery{Whole: true, Problem: "unfinished batch"}, 2)

			r.must(r.SetAlwaysSynced(true))
			r.must(r.SetAlwaysSynced(false))
			r.reboot()
			r.expect(Recovery{Problem: "was not closed"}, 2)
		}
	}
}

// The manifest on the disk may be behind the last Sync after a loss of power.
func TestDamageAheadOfTheManifest(t *testing.T) {
	r := newRig(t)
	r.must(r.SetAlwaysSynced(true))
	stale := r.read(r.journal)[manifestName]
	r.add(2)
	r.must(r.Sync())
	r.reboot()
	r.edit(manifestName, func([]byte) []byte { return stale })
	r.edit(segmentName(1), func(b []byte) []byte { b[len(b)-sumBytes-1]++; return b })
	r.expect(Recovery{Damaged: true, Problem: "fails its checksum"}, 1)
}

func TestCompaction(t *testing.T) {
	r := newRig(t)
	r.add(5)
	mark := r.rotate()
	r.add(2)
	dropped := r.read(r.journal)[segmentName(1)]
	if r.DropBefore(mark+1) == nil {
		t.Fatal("dropped the current segment")
	}
	r.must(r.DropBefore(mark))
	r.batches = r.batches[5:]
	checkSize := func() {
		t.Helper()
		if all := r.read(r.journal); len(all) != 4 || r.Bytes() != int64(len(all[segmentName(mark)])) {
			t.Fatalf("%d bytes in %q", r.Bytes(), slices.Collect(maps.Keys(all)))
		}
	}
	checkSize()
	// As if the process had died before deleting anything.
	r.must(os.WriteFile(r.path(segmentName(1)), dropped, fileMode))
	r.expect(whole, 2)
	checkSize()

	r.must(r.DropBefore(r.rotate()))
	r.expect(whole, 0)
}

// brokenFile takes a few more bytes and then fails with cause, as does every sync.
type brokenFile struct {
	file
	room  int
	cause error
}

func (f *brokenFile) Write(b []byte) (int, error) {
	n, err := f.file.Write(b[:min(len(b), f.room)])
	if f.room -= n; err == nil && n < len(b) {
		err = f.cause
	}
	return n, err
}

func (f *brokenFile) Sync() error { return f.cause }

func TestDiskErrors(t *testing.T) {
	large := strings.Repeat("x", tailBytes) // it passes the tail by
	for _, c := range []struct {
		cause   error
		room    int
		last    string
		batches int
	}{
		{syscall.EIO, 0, large, 2}, {syscall.EIO, 10, large, 2},
		{syscall.EIO, 0, "last", 3}, {syscall.EIO, 10, "last", 3}, {syscall.EIO, 1000, "last", 3},
		// On these full disks a sync fails too.
		{syscall.ENOSPC, 0, "last", 3}, {syscall.ENOSPC, 10, "last", 3}, {syscall.ENOSPC, 1000, "last", 3},
	} {
		for _, lose := range []string{"the witness", "the mark on the disk"} {
			r := newRig(t)
			r.add(2)
			r.must(r.SetAlwaysSynced(true))
			unmarked, healthy := r.read(r.journal)[manifestName], r.current
			r.current = &brokenFile{healthy, c.room, c.cause}
			r.batches = append(r.batches, c.last)
			err := r.Append([]byte(c.last))
			if err == nil {
				err = r.Sync()
			}
			if errors.Is(c.cause, syscall.EIO) {
				r.current = healthy
			}
			_, rotateErr := r.Rotate()
			for _, err := range []error{err, rotateErr, r.Append(nil), r.Sync(), r.DropBefore(1), r.SetAlwaysSynced(true), r.Close()} {
				if !errors.Is(err, ErrFailed) || !errors.Is(err, c.cause) {
					t.Fatalf("got %v after %v", err, c.cause)
				}
			}
			if lose == "the witness" {
				r.reboot()
			} else {
				r.edit(manifestName, func([]byte) []byte { return unmarked })
			}
			r.expect(Recovery{Problem: "disk error"}, c.batches)
			r.add(1)
			r.expect(whole, c.batches+1)
		}
	}
}

// refuses checks that Open fails with want and changes nothing.
func (r *rig) refuses(want error, replay func([]byte) error) {
	r.Helper()
	before := r.read(r.journal)
	if _, _, err := r.open(r.journal, Replayer{Foresee: ignore, Replay: replay}); !errors.Is(err, want) {
		r.Fatalf("got %v, want %v", err, want)
	}
	if !maps.EqualFunc(before, r.read(r.journal), bytes.Equal) {
		r.Fatal("the directory changed")
	}
}

func TestRefusals(t *testing.T) {
	r := newRig(t)
	r.add(2)
	r.rotate()
	r.refuses(ErrLocked, nil)
	r.kill()
	r.refuses(os.ErrInvalid, func([]byte) error { return os.ErrInvalid })
	good := r.read(r.journal)
	for _, name := range []string{manifestName, segmentName(2)} {
		r.edit(name, func(b []byte) []byte {
			b = append(order.AppendUint32(order.AppendUint32(b[:8], format+1), 5), "newer"...)
			return order.AppendUint64(b, xxhash.Sum64(b))
		})
		r.refuses(ErrLaterFormat, nil)
		r.restore(r.journal, good)
	}
	r.expect(whole, 2)
}

func TestConcurrentUse(t *testing.T) {
	r := newRig(t)
	var wg sync.WaitGroup
	for _, call := range []func() error{
		r.Sync,
		func() error { _, err := r.Rotate(); return err },
		func() error { return r.DropBefore(1) },
		func() error { return r.SetAlwaysSynced(r.Bytes()%2 == 0) },
	} {
		wg.Go(func() {
			var err error
			for ; err == nil; time.Sleep(100 * time.Microsecond) {
				err = call()
			}
			if !errors.Is(err, ErrClosed) {
				t.Error(err)
			}
		})
	}
	r.add(5000)
	r.must(r.Close())
	wg.Wait()
	r.reboot()
	r.expect(whole, 5000)
}
