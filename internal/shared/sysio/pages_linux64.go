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
func Populate(mem []byte) { PopulateAt(uintptr(unsafe.Pointer(unsafe.SliceData(mem))), len(mem)) }

// PopulateAt is Populate for memory that no pointer may refer to, such as free heap.
func PopulateAt(address uintptr, bytes int) { _ = adviseAt(address, bytes, unix.MADV_POPULATE_WRITE) }

// adviseAt gives up the processor for a call that takes milliseconds, as blocking does.
//
//go:nosplit
//go:norace
//go:nocheckptr
func adviseAt(address uintptr, bytes int, advice uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(unix.SYS_MADVISE, address, uintptr(bytes), advice, 0, 0, 0)
	exitsyscall()
	return errno
}

// CollapseAt moves mapped memory to huge pages now, and reports whether the kernel did.
func CollapseAt(address uintptr, bytes int) bool {
	for range 4 { // it gives up on a page that is in use at that moment
		if errno := adviseAt(address, bytes, unix.MADV_COLLAPSE); errno != unix.EAGAIN {
			return errno == 0
		}
	}
	return false
}
