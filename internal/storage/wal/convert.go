package wal

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/storage/durable"
)

// A journal of an earlier format is converted once, and in place, since a full node's disk has no room for two.
//
//  1. Plan. The journal is opened as any is, but keeps its format. The replay converts every batch, keeps none,
//     and notes where each piece of the output will begin. A bad batch, or too little disk, ends it here.
//  2. Commit. The plan is synced. The manifest is then overwritten with one of today's format, which
//     lists the segments to come. That is one sector, so it is the single moment of the change.
//     Until then the earlier release can still start.
//  3. Each piece is converted again, and becomes a segment. Once that is synced, its old bytes are cut off.
//     The last piece goes first, since only the end of a file can be cut off on every file system.
//  4. The plan is deleted. Open refuses the journal until then, and Convert goes on where it stopped.
//
// Step 1 records its verdict in the manifest and the witness, by the chain at which the journal ends.
// The two files cannot change together, so the witness is left alone, and the new manifest says
// which chain its end has replaced. A crash at any point thus leaves the verdict as it was.

const (
	planName  = "journal.plan"
	pieceName = "journal.piece"
	// pieceBytes is how much of the old journal becomes one segment.
	pieceBytes = 64 << 20
)

// Converter rewrites the batches of an earlier format. What it returns need only last until its next call.
type Converter interface {
	// Recall comes first. It may add to the last segments what their writer kept elsewhere.
	Recall(Former) (Hearsay, error)
	// Convert's result must follow from the State and the batch alone.
	Convert(batch []byte) ([]byte, error)
	// End returns a batch to follow the last, or nothing.
	End() []byte
	// State returns all that it remembers of the batches so far, and SetState goes back to that.
	State() []byte
	SetState([]byte) error
}

func outdated(found uint32) bool { return found < format }

func (s *survey) outdated() bool { return outdated(s.format) || s.halfConverted() }

func (s *survey) halfConverted() bool {
	if outdated(s.format) || s.manifest.Former == noChain {
		return false
	}
	_, err := os.Stat(filepath.Join(s.dir, planName))
	return !errors.Is(err, fs.ErrNotExist)
}

// Outdated reports whether dir has a journal that needs Convert, and whether an earlier release could still open it.
func Outdated(dir string) (needs, untouched bool, err error) {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return false, false, nil
	}
	s, err := newSurvey(dir)
	if err != nil {
		return false, false, err
	}
	return s.outdated(), outdated(s.format), nil
}

// Read gives each batch to read, up to the first gap or damage. It changes nothing, and takes no lock.
// It may fail if the journal is open, and is compacted meanwhile.
func Read(dir string, read func(batch []byte) error) error {
	s, err := newSurvey(dir)
	if err != nil {
		return err
	}
	return s.replay(read)
}

// Convert gives today's format to a journal that is Outdated. It returns any Problem that it found, and the
// next Open reaches the same verdict. After an error or a crash it can be called again, and nothing is lost.
//
// It needs free disk for one piece, and for as much as the batches grow. It holds one batch in memory.
func Convert(dir string, c Converter) (problem string, err error) {
	m, err := thisMachine()
	if err == nil {
		problem, err = conversion{machine: m, dir: dir, with: c, pieceBytes: pieceBytes, freeBytes: freeBytes, passed: func(string) error { return nil }}.run()
	}
	if err != nil {
		err = fmt.Errorf("convert the journal in %s: %w", dir, err)
	}
	return problem, err
}

type conversion struct {
	machine    machine
	dir        string
	with       Converter
	pieceBytes int64
	freeBytes  func(dir string) (int64, error)
	// passed is told of each change to the disk, so that a test can stop there.
	passed func(step string) error
}

func (c conversion) path(name string) string { return filepath.Join(c.dir, name) }

func (c conversion) run() (problem string, err error) {
	_, untouched, err := Outdated(c.dir)
	if untouched {
		problem, err = c.planAndCommit()
	}
	if err != nil {
		return problem, err
	}
	lock, err := durable.LockDir(c.dir, dirMode)
	if err != nil {
		return problem, err
	}
	return problem, errors.Join(c.followPlan(), lock.Close())
}

func (c conversion) followPlan() error {
	var p plan
	text, err := os.ReadFile(c.path(planName))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, &p); err != nil {
		return fmt.Errorf("%s: %w", planName, err)
	}
	for i := range slices.Backward(p.Pieces) {
		if err := c.convertPiece(&p, i); err != nil {
			return err
		}
	}
	if err := os.Remove(c.path(planName)); err != nil {
		return err
	}
	return errors.Join(durable.Sync(c.dir), c.passed("ended"))
}

// convertPiece can be repeated at any point.
func (c conversion) convertPiece(p *plan, i int) error {
	piece, segment := &p.Pieces[i], c.path(segmentName(p.First+uint64(i)))
	if _, err := os.Stat(segment); errors.Is(err, fs.ErrNotExist) {
		if err := c.writePiece(p, i); err != nil {
			return errors.Join(err, os.Remove(c.path(pieceName)))
		}
		if err := c.passed("written"); err != nil {
			return err
		}
		if err := os.Rename(c.path(pieceName), segment); err != nil {
			return err
		}
	} else if err != nil {
		return err
	}
	if err := errors.Join(durable.Sync(c.dir), c.passed("named")); err != nil {
		return err
	}
	old := c.path(segmentName(piece.Segment))
	info, err := os.Stat(old)
	if err != nil || info.Size() <= piece.From {
		return err
	}
	// The sync frees the room, on a file system that would keep it until its next commit.
	return errors.Join(os.Truncate(old, piece.From), durable.Sync(old), c.passed("cut"))
}

var errOffPlan = errors.New("it does not convert as was planned; go on with the binary that began, or empty the directory, and the node copies its peers")

func (c conversion) writePiece(p *plan, i int) (err error) {
	piece := &p.Pieces[i]
	f, err := os.OpenFile(c.path(pieceName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return err
	}
	segment := &appender{file: f, fd: f.Fd()}
	defer func() { err = errors.Join(err, segment.Close()) }()
	old, err := os.Open(c.path(segmentName(piece.Segment)))
	if err != nil {
		return err
	}
	defer old.Close()
	if err := c.with.SetState(piece.State); err != nil {
		return err
	}

	const bufferBytes = 1 << 20
	out, at := bufio.NewWriterSize(segment, bufferBytes), piece.Start
	_, _ = out.Write(seal(segmentMagic, format, segmentHeader{ID: p.ID, Number: p.First + uint64(i), Start: at})) // it fits the buffer
	add := func(batch []byte) error {
		at = at.after(batch)
		return write(out, appendFrame(out.AvailableBuffer(), batch, at.Chain))
	}
	size := piece.To - piece.From
	_, err = newSegmentReader(io.NewSectionReader(old, piece.From, size), size).frames(piece.Old, func(batch []byte, _ position) error {
		batch, err := c.with.Convert(batch)
		if err != nil {
			return err
		}
		return add(batch)
	})
	if err == nil && i == len(p.Pieces)-1 {
		if last := c.with.End(); len(last) > 0 {
			err = add(last)
		}
	}
	if err == nil && at != piece.End {
		err = fmt.Errorf("%s: %w", segmentName(piece.Segment), errOffPlan)
	}
	if err == nil {
		err = out.Flush()
	}
	if err != nil {
		return err
	}
	return segment.Sync()
}

// translate has a witness from before a conversion speak of the new chain, if the replay has reached its end.
func (s *survey) translate(t testimony) testimony {
	if s.manifest.Former == noChain || outdated(s.format) || s.end.Batches != s.manifest.Synced {
		return t
	}
	for _, chain := range [...]*uint64{&t.appended, &t.synced, &t.copiedAt, &t.unprovedAt} {
		if *chain == s.manifest.Former {
			*chain = s.end.Chain
		}
	}
	s.found[s.end.Chain] = s.end.Batches
	return t
}
