package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/transport/sysio"
)

// A ring's file is these 8-byte words, ringBytes of data, and then the path of
// its journal's directory.
const (
	tailWord = iota // the segment has its bytes before this offset
	headWord        // and the ring those from there to this one
	ringBootWord
	ringIDWord
	segmentWord
	mountsWord
	ringWords

	// ringBytes is half a second of a busy node's appends.
	ringBytes     = 2 << 20
	ringDataStart = ringWords * wordBytes
	ringPathStart = ringDataStart + ringBytes

	ringsName = "rings"
)

// ring holds the end of a segment in shared memory. One goroutine may put while
// another drains. Each moves its word last, so that a death at any step loses
// nothing that was put.
type ring struct {
	file *os.File // holds a shared lock, which keeps sweeps away
	mem  []byte
}

func (m machine) ringDir() string { return filepath.Join(m.dir, ringsName) }

func ringPrefix(id uint64) string { return idWitness(id) + "-" }

func (m machine) newRing(dir string, id, number, size uint64) (r ring, err error) {
	if err := os.MkdirAll(m.ringDir(), dirMode); err != nil {
		return r, err
	}
	if r.file, err = os.CreateTemp(m.ringDir(), ringPrefix(id)); err != nil {
		return r, err
	}
	b := make([]byte, 0, ringPathStart+len(dir))
	for _, v := range [ringWords]uint64{tailWord: size, headWord: size, ringBootWord: m.boot, ringIDWord: id, segmentWord: number, mountsWord: m.mounts} {
		b = binary.NativeEndian.AppendUint64(b, v)
	}
	// Writing claims the pages now, so that a put can never fault for want of space.
	if err = unix.Flock(int(r.file.Fd()), unix.LOCK_SH); err == nil {
		err = sysio.WriteAt(r.file, append(b[:ringPathStart], dir...), 0)
	}
	if err == nil {
		err = r.mapFile(unix.MAP_SHARED)
	}
	if err != nil {
		return r, errors.Join(fmt.Errorf("it needs %d MiB of shared memory: %w", ringBytes>>20, err), os.Remove(r.file.Name()), r.file.Close())
	}
	return r, nil
}

func (r *ring) mapFile(sharing int) (err error) {
	r.mem, err = unix.Mmap(int(r.file.Fd()), 0, ringPathStart, unix.PROT_READ|unix.PROT_WRITE, sharing)
	return err
}

func (r *ring) word(i int) *atomic.Uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&r.mem[i*wordBytes]))
}

func (r *ring) held() uint64 { return r.word(headWord).Load() - r.word(tailWord).Load() }

// span returns the place of a segment's bytes, or of those before the ring wraps.
func (r *ring) span(from, to uint64) []byte {
	rest := r.mem[ringDataStart+from%ringBytes:]
	return rest[:min(to-from, uint64(len(rest)))]
}

// put copies as much of p as there is room for.
func (r *ring) put(p []byte) (n int) {
	head, limit := r.word(headWord).Load(), r.word(tailWord).Load()+ringBytes
	n = copy(r.span(head, limit), p)
	n += copy(r.span(head+uint64(n), limit), p[n:])
	r.word(headWord).Store(head + uint64(n))
	return n
}

func (r *ring) drainTo(segment *os.File) error {
	for tail, head := r.word(tailWord).Load(), r.word(headWord).Load(); tail < head; {
		part := r.span(tail, head)
		if err := sysio.WriteAt(segment, part, int64(tail)); err != nil {
			return err
		}
		tail += uint64(len(part))
		r.word(tailWord).Store(tail)
	}
	return nil
}

func (r *ring) close() (err error) {
	if r.held() == 0 {
		err = removeIfThere(r.file.Name())
	}
	return errors.Join(err, unix.Munmap(r.mem), r.file.Close())
}

func removeIfThere(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// drainRings finishes the appends that a dead process left for dir.
func (m machine) drainRings(dir string) error {
	var found manifest
	if err := readEnvelope(filepath.Join(dir, manifestName), manifestMagic, &found); fatal(err) {
		return err
	}
	entries, err := os.ReadDir(m.ringDir())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), ringPrefix(found.ID)) {
			continue
		}
		if err := m.visitRing(filepath.Join(m.ringDir(), e.Name()), dir, true); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (m machine) visitRing(path, dir string, own bool) (err error) {
	var r ring
	if r.file, err = os.OpenFile(path, os.O_RDWR, 0); err != nil {
		return err
	}
	defer r.file.Close()
	// Our own can be locked only by a passing sweep, or by the original of a copy.
	inUse := unix.Flock(int(r.file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil
	if inUse && !own {
		return nil
	}
	home, err := io.ReadAll(io.NewSectionReader(r.file, ringPathStart, unix.PathMax))
	if err != nil || len(home) == 0 && !own {
		return err // its maker may not have locked it yet
	}
	if len(home) == 0 {
		return removeIfThere(path)
	}
	if err := r.mapFile(unix.MAP_PRIVATE); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unix.Munmap(r.mem)) }()
	if r.word(ringBootWord).Load() != m.boot {
		return removeIfThere(path)
	}
	if own {
		if err := r.complete(filepath.Join(dir, segmentName(r.word(segmentWord).Load()))); err != nil {
			return err
		}
	}
	if own && string(home) == dir || m.orphaned(&r, string(home)) {
		return removeIfThere(path)
	}
	return nil
}

// orphaned reports whether a ring's journal has left home. Under other mounts that
// path may be another directory, so the ring stays as long as its witness.
func (m machine) orphaned(r *ring, home string) bool {
	id := r.word(ringIDWord).Load()
	if r.word(mountsWord).Load() == m.mounts {
		return journalGone(home, id)
	}
	_, err := os.Stat(filepath.Join(m.dir, idWitness(id)))
	return errors.Is(err, fs.ErrNotExist)
}

// complete drains into a segment, unless that is not as its writer left it. The
// survey then finds it short, and the journal not Whole.
func (r *ring) complete(path string) error {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return nil //nolint:nilerr // the survey says what is wrong
	}
	size := uint64(info.Size())
	if size < r.word(tailWord).Load() || size >= r.word(headWord).Load() {
		return nil
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	r.word(tailWord).Store(size)
	return errors.Join(r.drainTo(f), f.Close())
}
