//go:build linux && (amd64 || arm64)

package sysio

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read is read(2).
func Read(fd uintptr, p []byte) (int, error) { return rawIO(syscall.SYS_READ, fd, p) }

// Write is write(2).
func Write(fd uintptr, p []byte) (int, error) { return rawIO(syscall.SYS_WRITE, fd, p) }

func rawIO(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// Sync is fsync(2), followed by advice to drop the first uncache bytes of the
// file from the page cache.
//
// It gives up the processor first. A node with just one would otherwise stand
// still for the 10 to 20 ms that the runtime takes to notice a slow call.
func Sync(f *os.File, uncache int64) error {
	defer runtime.KeepAlive(f)
	fd, errno := f.Fd(), syscall.EINTR
	for errno == syscall.EINTR {
		errno = blocking(unix.SYS_FSYNC, fd, 0, 0)
	}
	if errno != 0 {
		return &os.PathError{Op: "sync", Path: f.Name(), Err: errno}
	}
	if uncache > 0 {
		_ = blocking(unix.SYS_FADVISE64, fd, uintptr(uncache), unix.FADV_DONTNEED) // only advice
	}
	return nil
}

//go:nosplit
//go:norace
func blocking(call, fd, third, fourth uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(call, fd, 0, third, fourth, 0, 0)
	exitsyscall()
	return errno
}

// The runtime keeps these two stable for other modules.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
