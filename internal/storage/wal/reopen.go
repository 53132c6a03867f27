package wal

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// Bookmark describes a journal as it was closed. A caller that has kept its state needs no replay
// while the journal still fits it.
type Bookmark struct {
	End      position
	Segments []segmentFile
}

// segmentFile tells a file from its copies, and from itself after any change.
type segmentFile struct {
	Number, Inode uint64
	Size, Changed int64
}

var errChanged = errors.New("it is not as it was closed")

// Bookmark is for a Journal whose Close has succeeded.
func (j *Journal) Bookmark() (Bookmark, error) {
	s, err := newSurvey(j.dir.Name())
	if err != nil {
		return Bookmark{}, err
	}
	files, err := s.segmentFiles()
	return Bookmark{j.end, files}, err
}

// Reopen is Open with no replay. It fails, and changes nothing, unless the journal is Whole and fits the Bookmark.
func Reopen(dir string, at Bookmark) (*Journal, Recovery, error) {
	return Open(dir, Replayer{skipTo: &at})
}

func (s *survey) segmentFiles() (files []segmentFile, err error) {
	for _, n := range s.segments {
		var stat unix.Stat_t
		if err := unix.Stat(s.path(n), &stat); err != nil {
			return nil, fmt.Errorf("%s: %w", segmentName(n), err)
		}
		files = append(files, segmentFile{n, stat.Ino, stat.Size, stat.Ctim.Nano()})
	}
	return files, nil
}

// skipTo ends the survey as a replay would, without reading a batch.
func (s *survey) skipTo(b *Bookmark, heard testimony) error {
	files, err := s.segmentFiles()
	if err != nil {
		return err
	}
	if len(files) == 0 || !slices.Equal(files, b.Segments) || !s.manifest.Clean || s.manifest.Synced != b.End.Batches {
		return errChanged
	}
	s.sound, s.lastSize = len(files), files[len(files)-1].Size
	s.reach(b.End)
	if r := s.verdict(heard); !r.Whole || r.Copied {
		return errChanged
	}
	return nil
}
