// Package keep carries a node's memory through a planned restart, in which its process
// executes its binary again.
//
// The memory lies in files with no name, which pass only as open descriptors. So it goes when
// its last holder dies, whenever that is, and a process that finds some knows that the last one
// stopped in order. See journal/decisions/storage/a-restart-that-keeps-memory.md.
package keep

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/wal"
)

// Layout names the form of all that this program keeps, down to the fields of a Note.
func Layout() string {
	const meaning = 3 // raise it if a field comes to mean something else, or if a replay now changes what it reads
	return fmt.Sprintf("%016x", xxhash.Sum64String(fmt.Sprintf("%d %d %+v %+v", meaning, mvcc.Fingerprint(), Note{}, replica.Kept{})))
}

// Note says what the stores hold, and which journal they match.
type Note struct {
	Node    node.Kept
	Journal wal.Bookmark
}

// Memory is the file of a Note, and then that of each arena. It is empty if nothing was kept.
type Memory []*os.File

// Save writes the note, and takes the arenas' files from them.
func Save(note *Note, arenas slab.Arenas) (Memory, error) {
	file, err := slab.NewFile("waypoint-note")
	if err != nil {
		return nil, err
	}
	out := gob.NewEncoder(file)
	if err := errors.Join(out.Encode(Layout()), out.Encode(note)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	m := Memory{file}
	for _, a := range arenas {
		m = append(m, a.Detach())
	}
	return m, nil
}

// Load is the reverse of Save. It uses m up, even if it fails.
func (m Memory) Load() (note *Note, arenas slab.Arenas, err error) {
	defer m.Close()
	var layout string
	in := gob.NewDecoder(bufio.NewReader(io.NewSectionReader(m[0], 0, math.MaxInt64)))
	if err := in.Decode(&layout); err != nil || layout != Layout() {
		return nil, nil, errors.Join(errors.New("it has another release's layout"), err)
	}
	if err := in.Decode(&note); err != nil || len(note.Node.Arenas) != len(m)-1 {
		return nil, nil, errors.Join(errors.New("part of it is missing"), err)
	}
	for i := 1; i < len(m); i++ {
		a, err := slab.Inherit(m[i])
		if err != nil {
			arenas.Close()
			return nil, nil, err
		}
		arenas, m[i] = append(arenas, a), nil
	}
	return note, arenas, nil
}

// Close frees the memory.
func (m Memory) Close() {
	for _, file := range m {
		file.Close()
	}
}

// variable has the ID of the process, and then the descriptors. It is no setting, so it lacks their prefix.
const variable = "KEPT_BY_WAYPOINT"

// Exec replaces this process's program with one for which Inherited returns m.
func (m Memory) Exec(binary string) error {
	list := fmt.Append(nil, variable, "=", os.Getpid())
	for _, file := range m {
		if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFD, 0); err != nil {
			return os.NewSyscallError("fcntl", err)
		}
		list = fmt.Append(list, " ", file.Fd())
	}
	defer m.Close()
	return unix.Exec(binary, os.Args, append(os.Environ(), string(list)))
}

// Succeeds reports whether Exec has started this program. Ask before Inherited.
func Succeeds() bool {
	pid, _, _ := strings.Cut(os.Getenv(variable), " ")
	return pid == strconv.Itoa(os.Getpid())
}

// Inherited returns, once, what Exec has passed to this process.
func Inherited() (m Memory) {
	list, ours := strings.CutPrefix(os.Getenv(variable), fmt.Sprint(os.Getpid(), " "))
	_ = os.Unsetenv(variable) // it fails only for a malformed name
	for field := range strings.FieldsSeq(list) {
		if fd, err := strconv.Atoi(field); err == nil && ours {
			unix.CloseOnExec(fd)
			m = append(m, os.NewFile(uintptr(fd), "kept memory"))
		}
	}
	return m
}
