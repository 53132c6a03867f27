package durable

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Identity tells a file from its copies.
func Identity(f *os.File) (string, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return "", &os.PathError{Op: "stat", Path: f.Name(), Err: err}
	}
	return fmt.Sprint(stat.Ino, stat.Btim), nil
}
