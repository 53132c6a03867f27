package durable

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Identity tells a file from its copies. It is the same wherever the volume is mounted.
func Identity(f *os.File) (string, error) {
	var stat unix.Statx_t
	if err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return "", &os.PathError{Op: "statx", Path: f.Name(), Err: err}
	}
	return fmt.Sprint(stat.Ino, stat.Btime), nil
}
