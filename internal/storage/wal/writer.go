package wal

import (
	"errors"
	"os"

	"github.com/waypoint-cache/waypoint/internal/transport/sysio"
)

// file is a segment that is open for writing: a spool or an appender.
type file interface {
	Write([]byte) (int, error)
	// Commit makes what was written outlive the process.
	Commit() error
	// Drain hands what was committed to the file system.
	Drain() error
	Sync() error
	Close() error
}

// openSegment opens a segment to append to it, with extra flags for os.OpenFile.
func (j *Journal) openSegment(number uint64, flags int) (file, error) {
	if !j.machine.lasting {
		flags |= os.O_APPEND
	}
	f, err := os.OpenFile(j.path(segmentName(number)), os.O_WRONLY|flags, fileMode)
	if err != nil {
		return nil, err
	}
	if !j.machine.lasting {
		return newAppender(f), nil
	}
	s, err := j.newSpool(f, number)
	if err != nil {
		if flags&os.O_CREATE != 0 {
			err = errors.Join(err, os.Remove(f.Name()))
		}
		return nil, errors.Join(err, f.Close())
	}
	return s, nil
}

// syncSegment also lets the system drop its copy of what is now on disk. The
// journal is read only at a start, and would otherwise fill the page cache.
func syncSegment(f *os.File, size int64) error {
	const step = 1 << 20 // keeps the pages that are still being filled
	return sysio.Sync(f, size-size%step)
}
