package wal

import (
	"os"

	"golang.org/x/sys/unix"
)

func sharedMemoryDir() string { return os.TempDir() }

func bootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }

// sharedMemoryLasts is false, since the system cleans that directory.
func sharedMemoryLasts() bool { return false }

func mountsID() uint64 { return 0 }
