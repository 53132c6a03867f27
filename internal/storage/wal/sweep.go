package wal

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A witness outlives its journal by this much, because restoring an old
	// copy begins with deleting the directory.
	orphanGrace = time.Hour
	// Sweeps are this far apart at least, so that starting many nodes is quick.
	sweepGap  = time.Minute
	sweptName = "swept"
)

// sweep deletes the rings of journals that are gone, and their witnesses once they
// are long gone. It reads other journals' disks, so nothing may wait for it. Errors
// are dropped: the worst outcome is memory kept until a later sweep.
func (m machine) sweep(now time.Time) {
	swept := filepath.Join(m.dir, sweptName)
	if info, err := os.Stat(swept); err == nil && now.Sub(info.ModTime()).Abs() < sweepGap {
		return
	}
	_ = os.WriteFile(swept, nil, fileMode)
	entries, _ := os.ReadDir(m.dir)
	for _, e := range entries {
		if e.Name() != sweptName && e.Name() != ringsName {
			_ = sweepWitness(filepath.Join(m.dir, e.Name()), now)
		}
	}
	entries, _ = os.ReadDir(m.ringDir())
	for _, e := range entries {
		_ = m.visitRing(filepath.Join(m.ringDir(), e.Name()), "", false)
	}
}

func sweepWitness(path string, now time.Time) (err error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return err
	}
	b, err := io.ReadAll(f)
	if err != nil || len(b) < witnessBytes {
		return err
	}
	since := int64(word(b, orphanedWord))
	switch {
	case !journalGone(string(b[witnessBytes:]), word(b, idWord)):
		since = 0
	case since == 0:
		since = now.Unix()
	case now.Sub(time.Unix(since, 0)) > orphanGrace:
		return os.Remove(path)
	}
	_, err = f.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(since)), orphanedWord*wordBytes)
	return err
}

// journalGone reports whether dir is known not to hold the journal with this ID.
func journalGone(dir string, id uint64) bool {
	var m manifest
	err := readEnvelope(filepath.Join(dir, manifestName), manifestMagic, &m)
	return errors.Is(err, fs.ErrNotExist) || err == nil && m.ID != id
}
