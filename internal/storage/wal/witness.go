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
	"slices"
	"sync/atomic"
	"time"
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
// Open and Close each make a new file, and so does a running journal; see renew.go. So a copy from before that shows even
// if it was written over the original. One from just before a kill shows by the manifest's change time, which no copy can set.
// A chown moves that too, so it costs the journal only its proof of being Current.
//
// The file is these 8-byte words.
const (
	appendedWord = iota // the chain after the last Append
	syncedWord          // and after the last Sync
	cacheWord           // names the boot, the mount and the file
	fileWord            // names the file alone
	copiedWord          // the chain at which the journal was last found to be a copy
	bootWord            // names the boot alone; 7bc46f7 wrote none
	unprovedWord        // the chain at which the journal was last found not Current; 6069996 wrote none
	changedWord         // the manifest's change time, or zero while it is being written; 6069996 wrote none
	witnessWords

	wordBytes    = 8
	witnessBytes = witnessWords * wordBytes
	witnessName  = "journal.witness"
	draftName    = witnessName + ".new"
)

// Chains with a meaning of their own.
const (
	noChain     = 0
	failedChain = math.MaxUint64
)

// machine is what Open needs to know beyond the journal's directory.
type machine struct {
	boot     uint64
	bootedAt time.Time
	// renewEvery, unless zero, is how often a running journal makes a new witness.
	renewEvery time.Duration
}

func thisMachine() (machine, error) {
	id, idErr := boot.ID()
	up, err := boot.Clock()
	return machine{boot: id, bootedAt: time.Now().Add(-up), renewEvery: renewEvery}, errors.Join(idErr, err)
}

// testimony is what a witness says. One that cannot be believed says noChain.
type testimony struct {
	appended, synced uint64
	// foreign says that it was written as another file, and copiedAt is where the
	// journal ended when an earlier Open found that.
	foreign  bool
	copiedAt uint64
	// unprovedAt is where it ended when an earlier Open found it not Current.
	unprovedAt uint64
	// touched says that something else has changed the manifest since the journal did.
	touched bool
}

func word(b []byte, i int) uint64 { return binary.NativeEndian.Uint64(b[i*wordBytes:]) }

// mount is the evidence that a file system has stayed mounted. Where there is none, a kill
// cannot be told from a volume that was torn away.
type mount struct {
	// names are what it has been called since it was mounted, the present name last.
	names []string
	// marked says that the file's inode has been in memory since mark. A shortage of memory ends that too.
	marked bool
	// released is what 7bc46f7 called it, which on some file systems is always the same.
	released string
}

// setting is where a witness finds itself.
type setting struct {
	mount
	boot     uint64
	identity string
}

func (m machine) settingOf(witness *os.File) (setting, error) {
	identity, identityErr := durable.Identity(witness)
	mount, err := mountOf(witness)
	return setting{mount, m.boot, identity}, errors.Join(identityErr, err)
}

func (s setting) fileWord() uint64 { return xxhash.Sum64String(s.identity) }

func (s setting) cacheWord(mount string) uint64 {
	return xxhash.Sum64String(fmt.Sprint(s.boot, mount, s.identity))
}

// cacheLasted reports whether the witness that says b was written in the present life of the page cache.
func (s setting) cacheLasted(b []byte) bool {
	wrote := func(mount string) bool { return word(b, cacheWord) == s.cacheWord(mount) }
	if len(b) < unprovedWord*wordBytes {
		return wrote(s.released)
	}
	return slices.ContainsFunc(s.names, wrote) || s.marked && word(b, bootWord) == s.boot && word(b, fileWord) == s.fileWord()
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
	here, err := m.settingOf(f)
	// A loss of power may leave a new one short, or full of zeros.
	if err := errors.Join(readErr, err); err != nil || len(b) < bootWord*wordBytes || word(b, fileWord) == 0 {
		return t, err
	}
	t.foreign, t.copiedAt = word(b, fileWord) != here.fileWord(), word(b, copiedWord)
	if len(b) >= changedWord*wordBytes {
		t.unprovedAt = word(b, unprovedWord)
	}
	if len(b) == witnessBytes && word(b, changedWord) != 0 {
		t.touched = word(b, changedWord) != manifestChanged(dir)
	}
	if here.cacheLasted(b) {
		t.appended, t.synced = word(b, appendedWord), word(b, syncedWord)
	}
	return t, nil
}

// manifestChanged returns the change time of the manifest in dir, or zero if it cannot be had.
func manifestChanged(dir string) uint64 {
	var stat unix.Stat_t
	if unix.Stat(filepath.Join(dir, manifestName), &stat) != nil {
		return 0
	}
	return uint64(stat.Ctim.Nano())
}

// witness is the mapped file.
type witness []byte

// mapWitness replaces the witness in dir with one that says t, and maps it.
func (m machine) mapWitness(dir string, t testimony) (witness, error) {
	w, err := m.draftWitness(dir, t)
	if err != nil {
		return nil, err
	}
	if err := adoptDraft(dir); err != nil {
		return nil, errors.Join(err, w.close())
	}
	return w, nil
}

func adoptDraft(dir string) error {
	return os.Rename(filepath.Join(dir, draftName), filepath.Join(dir, witnessName))
}

// draftWitness maps a new file that says t.
func (m machine) draftWitness(dir string, t testimony) (w witness, err error) {
	f, err := os.OpenFile(filepath.Join(dir, draftName), os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	mark(f)
	here, err := m.settingOf(f)
	if err != nil {
		return nil, err
	}
	words := [witnessWords]uint64{
		appendedWord: t.appended, syncedWord: t.synced, fileWord: here.fileWord(), copiedWord: t.copiedAt, bootWord: m.boot, unprovedWord: t.unprovedAt,
	}
	if n := len(here.names); n > 0 {
		words[cacheWord] = here.cacheWord(here.names[n-1])
	}
	if err := binary.Write(f, binary.NativeEndian, words); err != nil {
		return nil, err
	}
	if t.copiedAt != noChain { // the file that it replaces may be the only other sign of a copy
		if err := f.Sync(); err != nil {
			return nil, err
		}
	}
	return unix.Mmap(int(f.Fd()), 0, witnessBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// renewWitness makes a new file that says the same. If the disk has no room for it, the old one stays true.
func (j *Journal) renewWitness() {
	old := j.witness
	renewed, err := j.machine.mapWitness(j.dir.Name(), testimony{
		appended: word(old, appendedWord), synced: word(old, syncedWord), copiedAt: word(old, copiedWord), unprovedAt: word(old, unprovedWord),
	})
	if err == nil {
		j.witness = renewed
		_ = errors.Join(renewed.store(changedWord, word(old, changedWord)), old.close()) // its page has just been written, so neither can fail
	}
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
