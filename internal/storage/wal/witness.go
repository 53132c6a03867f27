package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// A witness is a small file in shared memory that says how far a journal has
// got. It outlives the process and the directory, but not the boot, just like
// the rings and the page cache that hold the unsynced batches.
//
// Each journal has two. One is named for its ID, and follows it wherever it is
// copied. The other is named for its path, and knows when the directory was
// wiped and used again before an old copy came back.
//
// The file is these 8-byte words, then the directory's path.
const (
	appendedWord = iota // the chain after the last Append
	syncedWord          // and after the last Sync
	bootWord
	idWord
	orphanedWord // when a sweep first found the journal gone, in Unix seconds
	witnessWords

	wordBytes    = 8
	witnessBytes = witnessWords * wordBytes
)

// Chains with a meaning of their own.
const (
	noChain     = 0
	failedChain = math.MaxUint64
)

func idWitness(id uint64) string    { return fmt.Sprintf("id-%016x", id) }
func pathWitness(dir string) string { return fmt.Sprintf("path-%016x", xxhash.Sum64String(dir)) }

// machine is where witnesses are kept, and the boot that they are good for.
type machine struct {
	dir  string
	boot uint64
	// lasting says that dir is sure to outlive the process, so batches may wait there.
	lasting bool
	// mounts names this process's view of the file systems.
	mounts uint64
}

func thisMachine() (machine, error) {
	boot, err := bootID()
	if err != nil {
		return machine{}, fmt.Errorf("read the boot ID: %w", err)
	}
	m := machine{
		dir:  filepath.Join(sharedMemoryDir(), fmt.Sprint("waypoint-", os.Geteuid())),
		boot: xxhash.Sum64String(boot), lasting: sharedMemoryLasts(), mounts: mountsID(),
	}
	if err := os.Mkdir(m.dir, dirMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return m, fmt.Errorf("it needs a few kilobytes of shared memory: %w", err)
	}
	// Anyone can create names in the parent.
	info, err := os.Lstat(m.dir)
	if err != nil {
		return m, err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); !ok || !info.IsDir() || int(stat.Uid) != os.Geteuid() {
		return m, fmt.Errorf("%s is not a directory that this user owns", m.dir)
	}
	return m, nil
}

// testimony is what a witness from this boot says. Without one it is noChain.
type testimony struct{ appended, synced uint64 }

func word(b []byte, i int) uint64 { return binary.NativeEndian.Uint64(b[i*wordBytes:]) }

func (m machine) hear(name string) (testimony, error) {
	b, err := os.ReadFile(filepath.Join(m.dir, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return testimony{}, err
	}
	if len(b) < witnessBytes || word(b, bootWord) != m.boot {
		return testimony{}, nil
	}
	return testimony{word(b, appendedWord), word(b, syncedWord)}, nil
}

type witness struct {
	file *os.File // holds a shared lock, which keeps sweeps away
	mem  []byte
}

type witnesses []witness

// summon maps a journal's witnesses, which keep what they say until a store.
// It returns those it has mapped even with an error.
func (m machine) summon(dir string, id uint64) (ws witnesses, err error) {
	for _, name := range []string{idWitness(id), pathWitness(dir)} {
		w, err := m.mapWitness(name, dir, id)
		if err != nil {
			return ws, fmt.Errorf("it needs a few kilobytes of shared memory: %w", err)
		}
		ws = append(ws, w)
	}
	return ws, nil
}

func (m machine) mapWitness(name, dir string, id uint64) (w witness, err error) {
	t, err := m.hear(name)
	if err != nil {
		return w, err
	}
	var b []byte
	for _, v := range [witnessWords]uint64{appendedWord: t.appended, syncedWord: t.synced, bootWord: m.boot, idWord: id} {
		b = binary.NativeEndian.AppendUint64(b, v)
	}
	b = append(b, dir...)
	if w.file, err = os.OpenFile(filepath.Join(m.dir, name), os.O_RDWR|os.O_CREATE, fileMode); err != nil {
		return w, err
	}
	// Writing claims the page now, so that a store can never fault for want of
	// space.
	_, err = w.file.Write(b)
	fd := int(w.file.Fd())
	if err = errors.Join(err, w.file.Truncate(int64(len(b))), unix.Flock(fd, unix.LOCK_SH)); err == nil {
		w.mem, err = unix.Mmap(fd, 0, witnessBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return w, errors.Join(err, w.file.Close())
	}
	return w, nil
}

// store sets a word in one step, so that no death leaves half of it.
func (ws witnesses) store(i int, v uint64) {
	for _, w := range ws {
		atomic.StoreUint64((*uint64)(unsafe.Pointer(&w.mem[i*wordBytes])), v)
	}
}

func (ws witnesses) close() (err error) {
	for _, w := range ws {
		err = errors.Join(err, unix.Munmap(w.mem), w.file.Close())
	}
	return err
}
