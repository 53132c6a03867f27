package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/storage/direct"
)

// survey is what reading a directory finds. Making one changes nothing.
type survey struct {
	dir         string
	format      uint32
	manifest    manifest
	manifestErr error // if set, manifest holds only what the segments imply

	segments []uint64 // those present from manifest.First on
	sound    int      // how many of them were replayed, the last perhaps in part
	lastSize int64    // the sound bytes of that last one
	lastCut  bool     // it has more than that
	tail     []byte   // that file's content
	rescued  []byte   // the frames that were replayed from it
	end      position
	// reading is the segment of the latest batch, or the one that it will be rescued to. Before is its position.
	reading uint64
	before  position

	// uncached is the Replayer's.
	uncached bool

	ending ending
	why    string // for an ending other than intact

	// sought holds chains to look out for, and found the number of batches at
	// which each of them turned up.
	sought []uint64
	found  map[uint64]uint64
}

// newSurvey reads the manifest and the header of each segment, so that a later
// format is refused before anything is replayed.
func newSurvey(dir string) (*survey, error) {
	s := &survey{dir: dir, found: map[uint64]uint64{}}
	s.format, s.manifestErr = readEnvelope(filepath.Join(dir, manifestName), manifestMagic, &s.manifest)
	if fatal(s.manifestErr) {
		return nil, s.manifestErr
	}
	numbers, err := listSegments(dir)
	if err != nil {
		return nil, err
	}
	if s.tail, err = readTail(dir); err != nil {
		return nil, err
	}
	for i, n := range numbers {
		var h segmentHeader
		found, err := readEnvelope(s.path(n), segmentMagic, &h)
		if fatal(err) {
			return nil, err
		}
		s.format = cmp.Or(s.format, found)
		if i == 0 && s.manifestErr != nil {
			s.manifest = manifest{ID: h.ID, First: n}
		}
	}
	s.segments = slices.DeleteFunc(numbers, func(n uint64) bool { return n < s.manifest.First })
	s.format, s.end.Chain = cmp.Or(s.format, format), s.manifest.ID
	return s, nil
}

// fatal reports whether an error from readEnvelope is more than lost data.
func fatal(err error) bool {
	return err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errBadEnvelope)
}

func (s *survey) path(number uint64) string { return filepath.Join(s.dir, segmentName(number)) }

// last returns the number of the last sound segment, or the one before First.
func (s *survey) last() uint64 { return max(s.manifest.First, 1) + uint64(s.sound) - 1 }

func (s *survey) stop(e ending, format string, args ...any) {
	s.ending, s.why = e, fmt.Sprintf(format, args...)
}

func (s *survey) reach(p position) {
	s.before, s.end = s.end, p
	if slices.Contains(s.sought, p.Chain) {
		s.found[p.Chain] = p.Batches
	}
}

// replay reads up to the first gap, and then holds what it read against what
// the manifest knows to have been on the disk.
func (s *survey) replay(replay func([]byte) error) error {
	for _, n := range s.segments {
		if s.ending != intact {
			break
		}
		if want := s.last() + 1; n != want {
			s.stop(torn, "%s is missing", segmentName(want))
		} else if err := s.replaySegment(n, replay); err != nil {
			return fmt.Errorf("replay %s: %w", segmentName(n), err)
		}
	}
	if s.sound > 0 {
		if err := s.replayTail(replay); err != nil {
			return fmt.Errorf("replay %s: %w", tailName, err)
		}
	}
	m := s.manifest
	switch short := s.end.Batches < m.Synced; {
	case s.ending == intact && s.last() < m.Last:
		s.stop(damaged, "%s is missing", segmentName(s.last()+1))
	case s.ending == intact && short:
		s.stop(damaged, "%s is too short", segmentName(s.last()))
	case short || s.last() < m.Last:
		s.ending = damaged
	}
	return nil
}

func (s *survey) replaySegment(number uint64, replay func([]byte) error) (err error) {
	f, err := os.Open(s.path(number))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	var in io.Reader = f
	if s.uncached {
		ahead := direct.NewReader(f)
		defer ahead.Stop()
		in = ahead
	}
	name, r := segmentName(number), newSegmentReader(in, info.Size())
	h, end, err := r.header()
	switch {
	case err != nil:
		return err
	case end != intact:
		s.stop(end, "%s has no readable header", name)
		return nil
	case h.ID != s.manifest.ID || h.Number != number:
		s.stop(damaged, "%s does not belong to this journal", name)
		return nil
	case s.sound > 0 && h.Start.Batches > s.end.Batches:
		s.stop(torn, "%s is too short", segmentName(number-1))
		return nil
	case s.sound > 0 && h.Start != s.end:
		s.stop(damaged, "%s does not follow from the segment before it", name)
		return nil
	}
	s.reading = number
	s.reach(h.Start)
	end, err = r.frames(h.Start, func(batch []byte, after position) error {
		s.reach(after)
		return replay(batch)
	})
	s.sound++
	s.lastSize, s.lastCut = r.good, r.good < info.Size()
	switch end {
	case torn:
		s.stop(end, "%s ends in an unfinished batch at byte %d", name, r.good)
	case damaged:
		s.stop(end, "%s fails its checksum at byte %d", name, r.good)
	case intact:
	}
	return err
}
