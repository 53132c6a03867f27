package disk

import "os"

func sharedMemoryDir() string { return "/dev/shm" }

func bootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}
