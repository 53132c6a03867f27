package threads

import (
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// GiveWay raises the nice value of every thread to at least this, for good, which takes no privilege.
// Linux may share processors out by session first. A process that leads its own does the same to that.
func GiveWay(nice int) error {
	if runtime.GOOS != "linux" {
		return nil
	}
	tasks, err := os.ReadDir("/proc/self/task")
	for _, task := range tasks {
		id, _ := strconv.Atoi(task.Name())
		// The system call gives 20 less the value. Both fail only for a thread that has ended.
		if was, err := unix.Getpriority(unix.PRIO_PROCESS, id); err == nil && 20-was < nice {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, nice)
		}
	}
	if session, _ := unix.Getsid(0); err == nil && session == os.Getpid() {
		err = os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(nice)), 0)
	}
	return err
}
