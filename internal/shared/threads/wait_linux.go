package threads

import (
	"bytes"
	"strconv"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

const listPath = "/proc/self/task/"

// schedstats keeps each thread's file open, since opening costs far more than reading.
var schedstats sync.Map

// readWaits returns the calling thread's ID, and the kernel's count of its waits.
func readWaits() (thread int, sum waits) {
	thread = syscall.Gettid()
	fd, ok := schedstats.Load(thread)
	if !ok {
		fd, _ = syscall.Open(listPath+strconv.Itoa(thread)+"/schedstat", syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
		schedstats.Store(thread, fd)
	}
	// An ordinary system call would wake the runtime's monitor.
	var text [64]byte
	n, _, errno := syscall.RawSyscall6(syscall.SYS_PREAD64, uintptr(fd.(int)), uintptr(unsafe.Pointer(&text)), uintptr(len(text)), 0, 0, 0)
	if errno != 0 { // a kernel that counts none leaves zeros
		return thread, sum
	}
	if fields := bytes.Fields(text[:n]); len(fields) == 3 {
		waited, _ := strconv.ParseInt(string(fields[1]), 10, 64)
		ran, _ := strconv.ParseInt(string(fields[0]), 10, 64)
		sum.time, sum.ran = time.Duration(waited), time.Duration(ran)
		sum.count, _ = strconv.ParseInt(string(fields[2]), 10, 64)
	}
	return thread, sum
}
