//go:build linux && (amd64 || arm64)

package sysio

import (
	"syscall"
	"time"
	"unsafe"
)

// Arrival is the system's stamp on the last bytes that were read from a socket with SO_TIMESTAMPNS.
type Arrival struct{ unixNanos int64 }

// Read is read(2). Unless a is nil, it takes the stamp too.
func (a *Arrival) Read(fd uintptr, p []byte) (int, error) {
	if a == nil {
		return Read(fd, p)
	}
	var control struct {
		syscall.Cmsghdr
		at syscall.Timespec
	}
	data := syscall.Iovec{Base: unsafe.SliceData(p), Len: uint64(len(p))}
	header := syscall.Msghdr{Iov: &data, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control)), Controllen: uint64(unsafe.Sizeof(control))}
	n, _, errno := syscall.RawSyscall(syscall.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&header)), 0)
	if errno != 0 {
		return 0, errno
	}
	if a.unixNanos = 0; control.Level == syscall.SOL_SOCKET && control.Type == syscall.SCM_TIMESTAMPNS {
		a.unixNanos = control.at.Nano()
	}
	return int(n), nil
}

// Age returns how long ago that was by the wall clock, or zero if they had none.
func (a *Arrival) Age() time.Duration {
	if a == nil || a.unixNanos == 0 {
		return 0
	}
	return time.Since(time.Unix(0, a.unixNanos))
}
