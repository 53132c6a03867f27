package wal

import (
	"os"

	"golang.org/x/sys/unix"
)

func sharedMemoryDir() string { return "/dev/shm" }

func bootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}

// sharedMemoryLasts reports whether files there stay until the next boot. A
// container gets its own /dev/shm with its IPC namespace, and loses it on
// stopping. And logind deletes the files of an ordinary user who logs out.
func sharedMemoryLasts() bool {
	const hostIPC, lastSystemUser = 0xEFFFFFFF, 999 // the first is fixed by the kernel
	return namespace("ipc") == hostIPC && os.Geteuid() <= lastSystemUser
}

// mountsID is the same for processes to which a path means the same.
func mountsID() uint64 { return namespace("mnt") }

// namespace returns the number of one of this process's namespaces, or zero.
func namespace(kind string) uint64 {
	var stat unix.Stat_t
	if unix.Stat("/proc/self/ns/"+kind, &stat) != nil {
		return 0
	}
	return stat.Ino
}
