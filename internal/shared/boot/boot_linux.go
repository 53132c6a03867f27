package boot

import (
	"os"

	"golang.org/x/sys/unix"
)

const clockID = unix.CLOCK_BOOTTIME

func kernelID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}
