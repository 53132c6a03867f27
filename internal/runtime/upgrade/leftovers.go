package upgrade

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
	"github.com/waypoint-cache/waypoint/internal/storage/wal"
)

// The first release kept a journal's witness in shared memory, and with it a ring of
// the last bytes of each open segment. A node that was killed left them there, until
// the machine restarts. Each file is some 8-byte words, a ring's data, and the path
// of the journal's directory.
const (
	wordBytes = 8

	witnessAppended = 0
	witnessSynced   = 1
	witnessBoot     = 2
	witnessBytes    = 5 * wordBytes

	ringTail    = 0 // the segment has its bytes before this offset
	ringHead    = 1 // and the ring those from there to this one
	ringBoot    = 2
	ringSegment = 4
	ringStart   = 6 * wordBytes
	ringBytes   = 2 << 20
)

func word(b []byte, i int) uint64 { return binary.NativeEndian.Uint64(b[i*wordBytes:]) }

func sharedMemoryDir() string {
	parent := "/dev/shm"
	if runtime.GOOS == "darwin" {
		parent = os.TempDir()
	}
	return filepath.Join(parent, fmt.Sprint("waypoint-", os.Geteuid()))
}

// leftovers is what the first release left in shared memory for one journal.
type leftovers struct {
	// shared is where to look, and dir is the journal's absolute path.
	shared, dir string
	// paths are the files that belong to this directory, and not to one that it was
	// copied from.
	paths []string
}

// Recall finishes the journal's segments from their rings.
//
// A journal that the release left open before the machine started may have lost power. That must not
// pass for a kill in a container, which has no proof either, so it is trusted as little as a copy.
func (l *leftovers) Recall(old wal.Former) (wal.Hearsay, error) {
	said, name := wal.Hearsay{Copied: old.Abandoned}, fmt.Sprintf("id-%016x", old.ID)
	b, err := l.read(filepath.Join(l.shared, name), witnessBytes)
	if err != nil {
		return said, err
	}
	if b != nil && word(b, witnessBoot) == old.Boot {
		said.Appended, said.Synced = word(b, witnessAppended), word(b, witnessSynced)
	}
	ringDir := filepath.Join(l.shared, "rings")
	rings, err := os.ReadDir(ringDir)
	if absent(err) {
		return said, nil
	}
	for _, e := range rings {
		if err != nil || !strings.HasPrefix(e.Name(), name+"-") {
			continue
		}
		b, err = l.read(filepath.Join(ringDir, e.Name()), ringStart+ringBytes)
		if b != nil && word(b, ringBoot) == old.Boot {
			err = finishSegment(old.Segment(word(b, ringSegment)), b)
		}
	}
	return said, err
}

// absent also counts what another user has put in shared memory under our name.
func absent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)
}

// read returns the first size bytes of a file, or nil if it has fewer.
func (l *leftovers) read(path string, size int) ([]byte, error) {
	b, err := os.ReadFile(path)
	if absent(err) {
		return nil, nil
	}
	if err != nil || len(b) < size {
		return nil, err
	}
	if string(b[size:]) == l.dir {
		l.paths = append(l.paths, path)
	}
	return b[:size], nil
}

// finishSegment appends what a ring holds, unless its segment is not as the writer
// left it. The journal is then found short, and not Whole.
func finishSegment(path string, ring []byte) (err error) {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err != nil || uint64(info.Size()) < word(ring, ringTail) {
		return err
	}
	for at, head := uint64(info.Size()), word(ring, ringHead); at < head && err == nil; {
		part := ring[ringStart+at%ringBytes:]
		part = part[:min(head-at, uint64(len(part)))]
		err = sysio.WriteAt(f, part, int64(at))
		at += uint64(len(part))
	}
	return err
}

// remove frees the shared memory, once the directory needs it no more.
func (l *leftovers) remove() {
	for _, path := range l.paths {
		_ = os.Remove(path) // at worst it stays until the machine restarts
	}
}
