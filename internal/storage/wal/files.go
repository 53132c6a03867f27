package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
)

// listSegments returns the numbers of the segments in dir, in order.
func listSegments(dir string) (numbers []uint64, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if n, ok := segmentNumber(e.Name()); ok {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// removeBefore deletes the segments below mark, and returns their size.
func removeBefore(dir string, mark uint64) (freed int64, err error) {
	numbers, err := listSegments(dir)
	for _, n := range numbers {
		if err != nil || n >= mark {
			break
		}
		path := filepath.Join(dir, segmentName(n))
		var info fs.FileInfo
		if info, err = os.Stat(path); err == nil {
			err = sysio.Remove(path)
		}
		if err == nil {
			freed += info.Size()
		}
	}
	if err != nil {
		err = fmt.Errorf("delete old journal segments: %w", err)
	}
	return freed, err
}

// readEnvelope unseals the start of a file, and returns its format. An empty file counts as missing.
func readEnvelope(path, magic string, body any) (uint32, error) {
	f, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	b, err := io.ReadAll(io.LimitReader(f, maxEnvelopeBytes))
	if err := errors.Join(err, f.Close()); err != nil {
		return 0, err
	}
	if len(b) == 0 {
		return 0, fs.ErrNotExist
	}
	_, found, err := unseal(b, magic, body)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", filepath.Base(path), err)
	}
	return found, nil
}

// copyPast returns a durable copier of files. It leaves a hole for the bytes before
// offset, since the disk may have no room for a whole journal more.
func copyPast(offset int64) func(from, to string) error {
	return func(from, to string) error { return copyFile(from, to, offset) }
}

func copyFile(from, to string, offset int64) (err error) {
	src, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, src.Close()) }()
	dst, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(dst, offset), io.NewSectionReader(src, offset, math.MaxInt64-offset))
	if err = errors.Join(err, dst.Sync(), dst.Close()); err != nil {
		return errors.Join(err, os.Remove(to))
	}
	return nil
}

// Size returns about how many bytes Open would replay, or zero if it cannot tell.
func Size(dir string) (bytes int64) {
	numbers, _ := listSegments(dir) // Open reports any error
	for _, n := range numbers {
		if info, err := os.Stat(filepath.Join(dir, segmentName(n))); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}
