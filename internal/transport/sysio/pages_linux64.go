//go:build linux && (amd64 || arm64)

package sysio

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PreferHugePages is only advice, which a kernel without them refuses.
func PreferHugePages(mem []byte) { _ = unix.Madvise(mem, unix.MADV_HUGEPAGE) }

// Populate makes mapped memory resident without changing it, and gives up the
// processor meanwhile. If the kernel refuses, the first touch does the work.
//
//go:nosplit
//go:norace
//go:nocheckptr
func Populate(mem []byte) {
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(unix.SYS_MADVISE, uintptr(unsafe.Pointer(unsafe.SliceData(mem))), uintptr(len(mem)), unix.MADV_POPULATE_WRITE, 0, 0, 0)
	exitsyscall()
}
