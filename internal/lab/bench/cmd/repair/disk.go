package main

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
	"github.com/waypoint-cache/waypoint/internal/storage/image"
)

// timeDisk prints the least that a rebuild and a start could take: the time to write a node's bytes once, and to read them.
func timeDisk(dir string, nodeBytes int) error {
	const name, mostBytes = 1, 2 << 30
	images, err := image.OpenDir(dir)
	if err != nil {
		return err
	}
	block := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(block) // it cannot fail
	began := time.Now()
	w, err := images.Create(name)
	if err != nil {
		return err
	}
	for left := min(nodeBytes, mostBytes); left > 0 && err == nil; left -= len(block) {
		err = w.Append(block)
	}
	_, finishErr := w.Finish()
	wrote, r := time.Now(), images.Open(name)
	for r.Next() != nil { //nolint:revive // only the time counts
	}
	_, readErr := r.Close()
	writing, reading, gigabytes := wrote.Sub(began).Seconds(), time.Since(wrote).Seconds(), float64(images.Bytes())/1e9
	scale := float64(nodeBytes) / 1e9 / gigabytes
	fmt.Printf("the disk writes %.2f GB/s and reads %.2f, so a node's data take %.1f and %.1f s\n", gigabytes/writing, gigabytes/reading, writing*scale, reading*scale)
	return errors.Join(err, finishErr, readErr, images.Remove(name))
}

// uncache drops a stopped node's files from the page cache, which would not hold those of a large one.
func uncache(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		f, err := os.Open(path) //nolint:gosec // the directory is this program's own
		if err != nil {
			return err
		}
		return errors.Join(sysio.Sync(f, 1<<60), f.Close())
	})
}

// linkPeers has the struck node's peers keep their directories in another place.
func linkPeers(dir, apart string) (err error) {
	for _, name := range []string{home + "-2", home + "-3"} {
		own := filepath.Join(apart, name)
		err = errors.Join(err, os.Mkdir(own, 0o700), os.Symlink(own, filepath.Join(dir, name)))
	}
	return err
}
