package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
)

// The first release kept a journal's witness in shared memory, and with it a ring of
// the last bytes of each open segment. A node that was killed left them there, until
// the machine restarts. Each file is some 8-byte words, a ring's data, and the path
// of the journal's directory.
const (
	releaseWitnessBoot  = 2 // the words before it are those of today's witness
	releaseWitnessBytes = 5 * wordBytes

	ringTail    = 0 // the segment has its bytes before this offset
	ringHead    = 1 // and the ring those from there to this one
	ringBoot    = 2
	ringSegment = 4
	ringStart   = 6 * wordBytes
	ringBytes   = 2 << 20
)

func releaseDir() string {
	parent := "/dev/shm"
	if runtime.GOOS == "darwin" {
		parent = os.TempDir()
	}
	return filepath.Join(parent, fmt.Sprint("waypoint-", os.Geteuid()))
}

// leftovers is what the first release left in shared memory for one journal.
type leftovers struct {
	testimony testimony
	// paths are the files that belong to this directory, and not to one that it was
	// copied from.
	paths []string
}

// adoptLeftovers finishes the segments in dir from their rings.
func (m machine) adoptLeftovers(dir string) (l leftovers, err error) {
	var found manifest
	if err := readEnvelope(filepath.Join(dir, manifestName), manifestMagic, &found); fatal(err) {
		return l, err
	}
	name := fmt.Sprintf("id-%016x", found.ID)
	b, err := l.read(filepath.Join(m.releaseDir, name), releaseWitnessBytes, dir)
	if err != nil {
		return l, err
	}
	if b != nil && word(b, releaseWitnessBoot) == m.boot {
		l.testimony = testimony{appended: word(b, appendedWord), synced: word(b, syncedWord)}
	}
	l.testimony.foreign = !found.Clean && !found.AlwaysSynced && m.outlivedRelease(dir)
	ringDir := filepath.Join(m.releaseDir, "rings")
	rings, err := os.ReadDir(ringDir)
	if absent(err) {
		return l, nil
	}
	for _, e := range rings {
		if err != nil || !strings.HasPrefix(e.Name(), name+"-") {
			continue
		}
		b, err = l.read(filepath.Join(ringDir, e.Name()), ringStart+ringBytes, dir)
		if b != nil && word(b, ringBoot) == m.boot {
			err = finishSegment(dir, b)
		}
	}
	return l, err
}

// outlivedRelease reports whether the first release last had dir before the machine started.
// A journal that it left open then may have lost power. That must not pass for a kill in
// a container, which has no proof either, so it is trusted as little as a copy.
func (m machine) outlivedRelease(dir string) bool {
	var stat unix.Stat_t
	return absent(unix.Stat(filepath.Join(dir, witnessName), &stat)) &&
		unix.Stat(filepath.Join(dir, manifestName), &stat) == nil && time.Unix(stat.Ctim.Unix()).Before(m.bootedAt)
}

// absent also counts what another user has put in shared memory under our name.
func absent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)
}

// read returns the first size bytes of a file, or nil if it has fewer.
func (l *leftovers) read(path string, size int, dir string) ([]byte, error) {
	b, err := os.ReadFile(path)
	if absent(err) {
		return nil, nil
	}
	if err != nil || len(b) < size {
		return nil, err
	}
	if string(b[size:]) == dir {
		l.paths = append(l.paths, path)
	}
	return b[:size], nil
}

// finishSegment appends what a ring holds, unless its segment is not as the writer
// left it. The survey then finds that short, and the journal not Whole.
func finishSegment(dir string, ring []byte) (err error) {
	f, err := os.OpenFile(filepath.Join(dir, segmentName(word(ring, ringSegment))), os.O_WRONLY, 0)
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
