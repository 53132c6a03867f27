package wal

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// mountOf names a file's volume by the inode of its device, which is new each time that a
// disk is attached. A share has none.
func mountOf(f *os.File) (m mount, err error) {
	var volume unix.Statfs_t
	if err := unix.Fstatfs(int(f.Fd()), &volume); err != nil {
		return m, &os.PathError{Op: "statfs", Path: f.Name(), Err: err}
	}
	var device unix.Stat_t
	if unix.Stat(unix.ByteSliceToString(volume.Mntfromname[:]), &device) == nil {
		m.names = []string{fmt.Sprint(device.Ino)}
	}
	return m, nil
}

func mark(*os.File) {}
