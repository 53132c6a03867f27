package durable

import (
	"errors"
	"os"
)

// TryWriting returns the error of a directory that is full, read-only or broken. It leaves nothing there.
func TryWriting(dir string) error {
	const trialBytes = 64 << 10
	f, err := os.CreateTemp(dir, "trial-")
	if err != nil {
		return err
	}
	unnamed := os.Remove(f.Name())
	_, err = f.Write(make([]byte, trialBytes))
	return errors.Join(unnamed, err, f.Close())
}
