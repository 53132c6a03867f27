package threads

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"
)

// readWaits returns the calling thread's ID, and the kernel's count of its waits.
func readWaits() (thread int, sum waits) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	text, _ := os.ReadFile("/proc/thread-self/schedstat") // a kernel that counts none leaves zeros
	var ran time.Duration
	_, _ = fmt.Sscan(string(text), &ran, &sum.time, &sum.count)
	return syscall.Gettid(), sum
}
