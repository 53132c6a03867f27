package threads

import (
	"bytes"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// List opens the list of this process's threads. Another process that is sent the file may
// pass it to AnyRunnable, even from another container.
func List() (*os.File, error) { return os.Open(listPath) }

// AnyRunnable reports whether a thread in a List has a processor, or waits for one. None does in
// a process that is paused, frozen, deadlocked or dead. Only Linux tells; elsewhere it is false.
func AnyRunnable(list *os.File) bool {
	// Processes that were sent one file share its offset, so each opens its own.
	dir, err := openIn(list, ".")
	if err != nil {
		return false
	}
	defer dir.Close()
	ids, _ := dir.Readdirnames(0) // a process that has ended has none
	for _, id := range ids {
		if stat, err := openIn(dir, id+"/stat"); err == nil {
			text, _ := io.ReadAll(stat) // likewise for a thread
			_ = stat.Close()
			if bytes.HasPrefix(text[bytes.LastIndexByte(text, ')')+1:], []byte(" R")) {
				return true
			}
		}
	}
	return false
}

func openIn(dir *os.File, name string) (*os.File, error) {
	fd, err := unix.Openat(int(dir.Fd()), name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return os.NewFile(uintptr(fd), name), err
}
