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

	"github.com/waypoint-cache/waypoint/internal/shared/boot"
	"github.com/waypoint-cache/waypoint/internal/storage/durable"
)

// The witness is a small mapped file beside the segments, which says how far the
// journal has got. It is never synced, so it is believed only while the page cache
// that it shares with the unsynced batches has lasted: in the same boot, on the same
// mount of the file system, and as the same file, not a copy.
//
// Each Open makes a new file. So a copy shows even if it was written over the original,
// unless it is of the same run.
//
// The file is these 8-byte words.
const (
	appendedWord = iota // the chain after the last Append
	syncedWord          // and after the last Sync
	cacheWord           // names the boot, the mount and the file
	fileWord            // names the file alone
	copiedWord          // the chain at which the journal was last found to be a copy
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
type testimony struct {
	appended, synced uint64
	// foreign says that it was written as another file, and copiedAt is where the
	// journal ended when an earlier Open found that.
	foreign  bool
	copiedAt uint64
}

func word(b []byte, i int) uint64 { return binary.NativeEndian.Uint64(b[i*wordBytes:]) }

// identify returns the cacheWord and the fileWord of a witness.
func (m machine) identify(witness *os.File) (cache, file uint64, err error) {
	identity, identityErr := durable.Identity(witness)
	mount, err := mountIdentity(witness)
	return xxhash.Sum64String(fmt.Sprint(m.boot, mount, identity)), xxhash.Sum64String(identity), errors.Join(identityErr, err)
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
	cache, file, err := m.identify(f)
	// A loss of power may leave a new one short, or full of zeros.
	if err := errors.Join(readErr, err); err != nil || len(b) < witnessBytes || word(b, fileWord) == 0 {
		return t, err
	}
	t.foreign, t.copiedAt = word(b, fileWord) != file, word(b, copiedWord)
	if word(b, cacheWord) == cache {
		t.appended, t.synced = word(b, appendedWord), word(b, syncedWord)
	}
	return t, nil
}

// witness is the mapped file.
type witness []byte

// mapWitness replaces the witness in dir with one that says t, and maps it.
func (m machine) mapWitness(dir string, t testimony) (w witness, err error) {
	path := filepath.Join(dir, witnessName)
	f, err := os.OpenFile(path+".new", os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	cache, file, err := m.identify(f)
	if err != nil {
		return nil, err
	}
	words := [witnessWords]uint64{appendedWord: t.appended, syncedWord: t.synced, cacheWord: cache, fileWord: file, copiedWord: t.copiedAt}
	if err := binary.Write(f, binary.NativeEndian, words); err != nil {
		return nil, err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return nil, err
	}
	return unix.Mmap(int(f.Fd()), 0, witnessBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

var errFault = errors.New("the disk is full or failing")

// writeMapped runs write, which stores to the named file's mapping. A file system that
// refuses that says so with a fault.
func writeMapped(name string, write func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = fmt.Errorf("cannot write %s: %w", name, errFault)
		}
	}()
	write()
	return nil
}

// store sets a word in one step, so that no death leaves half of it.
func (w witness) store(i int, v uint64) error {
	return writeMapped(witnessName, func() { atomic.StoreUint64((*uint64)(unsafe.Pointer(&w[i*wordBytes])), v) })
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
