package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

func sharedMemoryDir() string { return os.TempDir() }

func bootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
