//go:build !linux

package shm

import "os"

func anonymousFile() (*os.File, error) {
	file, err := os.CreateTemp("", "waypoint")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}
