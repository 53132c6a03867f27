// Package durable makes files and directories that survive a loss of power. A
// new name is safe only once the directory that holds it has been synced.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
)

// syncFile is a variable so that a test can see what is synced, and when.
var syncFile = sysio.Sync

// Sync makes a file's contents durable, or the names in a directory.
func Sync(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(f, 0), f.Close())
}

// WriteFile replaces a file in one step.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	dir := filepath.Dir(path)
	if err := renameio.WriteFile(path, data, mode, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return Sync(dir)
}

// MkdirAll makes a directory and any parents that it lacks.
func MkdirAll(dir string, mode fs.FileMode) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || dir == "" {
		return os.MkdirAll(dir, mode) // which says what is wrong, if anything
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if err := MkdirAll(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, mode); err != nil {
		return err
	}
	return Sync(parent)
}
