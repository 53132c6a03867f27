package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/boot"
)

// The witness is a small mapped file beside the segments, which says how far the
// journal has got. It is never synced, so it is believed only while the page cache
// that it shares with the unsynced batches has lasted: in the same boot, on the same
// mount of the file system, and as the same file, not a copy.
//
// The file is these 8-byte words.
const (
	appendedWord = iota // the chain after the last Append
	syncedWord          // and after the last Sync
	cacheWord           // names the boot, the mount and the file
	witnessWords

	wordBytes    = 8
	witnessBytes = witnessWords * wordBytes
	witnessName  = "journal.witness"
)

// Chains with a meaning of their own.
const (
	noChain     = 0
	failedChain = math.MaxUint64
)

// machine is what Open needs to know beyond the journal's directory.
type machine struct {
	boot uint64
	// releaseDir is where the first release kept files in shared memory.
	releaseDir string
}

func thisMachine() (machine, error) {
	id, err := boot.ID()
	if err != nil {
		return machine{}, err
	}
	return machine{boot: id, releaseDir: releaseDir()}, nil
}

// testimony is what a witness says. One that cannot be believed says noChain.
type testimony struct{ appended, synced uint64 }

func word(b []byte, i int) uint64 { return binary.NativeEndian.Uint64(b[i*wordBytes:]) }

func (m machine) cacheID(witness *os.File) (uint64, error) {
	identity, err := fileIdentity(witness)
	return xxhash.Sum64String(fmt.Sprint(m.boot, identity)), err
}

// hear reads the witness in dir.
func (m machine) hear(dir string) (t testimony, err error) {
	f, err := os.Open(filepath.Join(dir, witnessName))
	if errors.Is(err, os.ErrNotExist) {
		return t, nil
	} else if err != nil {
		return t, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	b, readErr := io.ReadAll(io.LimitReader(f, witnessBytes))
	cache, err := m.cacheID(f)
	if err := errors.Join(readErr, err); err != nil || len(b) < witnessBytes || word(b, cacheWord) != cache {
		return t, err
	}
	return testimony{word(b, appendedWord), word(b, syncedWord)}, nil
}

// witness is the mapped file.
type witness []byte

// mapWitness maps the witness in dir, which then says t.
func (m machine) mapWitness(dir string, t testimony) (w witness, err error) {
	f, err := os.OpenFile(filepath.Join(dir, witnessName), os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	cache, err := m.cacheID(f)
	if err != nil {
		return nil, err
	}
	words := [witnessWords]uint64{appendedWord: t.appended, syncedWord: t.synced, cacheWord: cache}
	if err := binary.Write(f, binary.NativeEndian, words); err != nil {
		return nil, err
	}
	return unix.Mmap(int(f.Fd()), 0, witnessBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

var errWitnessFault = errors.New("cannot write " + witnessName + ": the disk is full or failing")

// store sets a word in one step, so that no death leaves half of it. A file system
// that refuses a write to a mapped page says so with a fault.
func (w witness) store(i int, v uint64) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = errWitnessFault
		}
	}()
	atomic.StoreUint64((*uint64)(unsafe.Pointer(&w[i*wordBytes])), v)
	return nil
}

// attest makes both words say chain.
func (w witness) attest(chain uint64) error {
	return errors.Join(w.store(appendedWord, chain), w.store(syncedWord, chain))
}

func (w witness) close() error {
	if w == nil {
		return nil
	}
	return unix.Munmap(w)
}
