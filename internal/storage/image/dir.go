package image

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
	"github.com/waypoint-cache/waypoint/internal/storage/durable"
)

// Dir is the images in one directory, which may hold other files too. It is safe for concurrent use.
type Dir struct {
	path  string
	bytes atomic.Int64
}

// OpenDir measures the images in a directory.
func OpenDir(path string) (*Dir, error) {
	d := &Dir{path: path}
	names, err := d.List()
	for _, name := range names {
		if info, err := os.Stat(d.Path(name)); err == nil { // reading it reports any error
			d.bytes.Add(info.Size())
		}
	}
	return d, err
}

// Bytes returns the size of all its images, finished or not.
func (d *Dir) Bytes() int64 { return d.bytes.Load() }

func fileName(name uint64) string { return fmt.Sprintf("journal-%016x.image", name) }

// Path returns an image's.
func (d *Dir) Path(name uint64) string { return filepath.Join(d.path, fileName(name)) }

// List returns the names of its images.
func (d *Dir) List() (names []uint64, err error) {
	files, err := os.ReadDir(d.path)
	for _, f := range files {
		name, _ := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(f.Name(), "journal-"), ".image"), 16, 64)
		if f.Name() == fileName(name) {
			names = append(names, name)
		}
	}
	return names, err
}

// Remove deletes images, unless they are gone already.
func (d *Dir) Remove(names ...uint64) error { return d.takeOut(names, sysio.Remove) }

// SetAside moves images to a new subdirectory, and returns that.
func (d *Dir) SetAside(names []uint64) (string, error) {
	aside, err := os.MkdirTemp(d.path, "damaged-")
	if err != nil {
		return "", err
	}
	err = d.takeOut(names, func(path string) error { return os.Rename(path, filepath.Join(aside, filepath.Base(path))) })
	return aside, errors.Join(err, durable.Sync(aside), durable.Sync(d.path))
}

func (d *Dir) takeOut(names []uint64, take func(path string) error) error {
	for _, name := range names {
		info, err := os.Stat(d.Path(name))
		if err == nil {
			err = take(d.Path(name))
		}
		if err == nil {
			d.bytes.Add(-info.Size())
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
