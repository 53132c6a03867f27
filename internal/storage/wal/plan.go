package wal

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/storage/durable"
)

// The first two steps of a conversion; see convert.go.

// plan says what becomes of an outdated journal.
type plan struct {
	ID uint64
	// First is the segment that the first piece becomes. There is always one.
	First  uint64
	Pieces []piece
}

// piece is some consecutive frames of one old segment.
type piece struct {
	Segment  uint64
	From, To int64
	// Old is the position before them, and State is the Converter's there.
	Old   position
	State []byte
	// Start, End and Bytes describe the segment that they become.
	Start, End position
	Bytes      int64
}

// Former describes a journal of an earlier format.
type Former struct {
	ID uint64
	// Boot names the machine's present boot.
	Boot uint64
	// Abandoned says that it was last written in an earlier boot, with no witness beside it, and not all synced.
	Abandoned bool
	// Segment returns a segment's path.
	Segment func(number uint64) string
}

// Hearsay stands in for a witness, if the directory has none that can be read.
type Hearsay struct {
	// Appended and Synced are the chains after the last Append and the last Sync, or zero.
	Appended, Synced uint64
	// Copied has the journal count as a copy.
	Copied bool
}

var segmentHeaderBytes = int64(len(seal(segmentMagic, format, segmentHeader{})))

// planner follows the replay of an outdated journal.
type planner struct {
	conversion
	survey *survey
	pieces []piece
}

func (c conversion) planAndCommit() (problem string, err error) {
	p := &planner{conversion: c}
	j, found, err := c.machine.open(c.dir, Replayer{plan: p, Replay: p.replay, Finish: p.finish})
	if err != nil {
		return "", err
	}
	return found.Problem, errors.Join(p.commit(j), j.release())
}

// begin adds to what the witness says. A nil planner refuses the journal.
func (p *planner) begin(m machine, s *survey, heard testimony) (testimony, error) {
	if p == nil {
		return heard, ErrEarlierFormat
	}
	if !outdated(s.format) {
		return heard, errors.New("another process has converted it meanwhile")
	}
	p.survey = s
	_, err := os.Stat(p.path(witnessName))
	changed, unsynced := manifestChanged(s.dir), !s.manifest.Clean && !s.manifest.AlwaysSynced
	said, err := p.with.Recall(Former{
		ID: s.manifest.ID, Boot: m.boot, Segment: s.path,
		Abandoned: unsynced && errors.Is(err, fs.ErrNotExist) && changed != 0 && time.Unix(0, int64(changed)).Before(m.bootedAt),
	})
	return cmp.Or(heard, testimony{appended: said.Appended, synced: said.Synced, foreign: said.Copied}), err
}

func (p *planner) last() *piece { return &p.pieces[len(p.pieces)-1] }

func (p *planner) startPiece() {
	next := piece{
		Segment: p.survey.reading, From: segmentHeaderBytes, Old: p.survey.before, State: p.with.State(),
		Start: position{p.survey.before.Batches, rand.Uint64()}, Bytes: segmentHeaderBytes,
	}
	if len(p.pieces) > 0 {
		if next.Start = p.last().End; next.Segment == p.last().Segment {
			next.From = p.last().To
		}
	}
	next.To, next.End = next.From, next.Start
	p.pieces = append(p.pieces, next)
}

func (p *planner) replay(batch []byte) error {
	if len(p.pieces) == 0 || p.last().Segment != p.survey.reading || p.last().To-p.last().From >= p.pieceBytes {
		p.startPiece()
	}
	p.last().To += int64(frameBytes + len(batch))
	batch, err := p.with.Convert(batch)
	if err != nil {
		return err
	}
	return p.count(batch)
}

func (p *planner) count(batch []byte) error {
	if len(batch) > MaxBatchBytes {
		return fmt.Errorf("a batch of %d bytes is over the limit of %d", len(batch), MaxBatchBytes)
	}
	last := p.last()
	last.End, last.Bytes = last.End.after(batch), last.Bytes+int64(frameBytes+len(batch))
	return nil
}

// finish comes before the journal is changed in any way.
func (p *planner) finish() error {
	if len(p.pieces) == 0 {
		p.survey.before = p.survey.end
		p.startPiece()
	}
	if last := p.with.End(); len(last) > 0 {
		if err := p.count(last); err != nil {
			return err
		}
	}
	const mib = 1 << 20
	const slackBytes = tailBytes + mib // for the plan too, and the ends of blocks
	var grown, needed int64
	for _, piece := range slices.Backward(p.pieces) {
		needed = max(needed, grown+piece.Bytes+slackBytes)
		grown += piece.Bytes - (piece.To - piece.From)
	}
	free, err := p.freeBytes(p.dir)
	if err == nil && free < needed {
		return fmt.Errorf("%w: the conversion needs %d MiB free, and there are %d", errNoRoom, (needed+mib-1)/mib, free/mib)
	}
	return err
}

func freeBytes(dir string) (int64, error) {
	var volume unix.Statfs_t
	if err := unix.Statfs(dir, &volume); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return int64(volume.Bavail) * int64(volume.Bsize), nil //nolint:unconvert // their types differ between systems
}

// commit is for the journal as the replay has left it open.
func (p *planner) commit(j *Journal) error {
	if err := p.passed("opened"); err != nil {
		return err
	}
	if first := &p.pieces[0]; first.From == first.To { // it had no batch, and perhaps no segment
		first.Segment = j.number
	}
	text, err := json.Marshal(plan{ID: j.id, First: j.number + 1, Pieces: p.pieces})
	if err == nil {
		err = durable.WriteFile(p.path(planName), text, fileMode)
	}
	if err := errors.Join(err, p.passed("planned")); err != nil {
		return err
	}
	m, end := j.manifest, p.last().End
	m.First, m.Last, m.Synced, m.Former = j.number+1, j.number+uint64(len(p.pieces)), end.Batches, j.end.Chain
	if m.LossAt == j.end.Chain {
		m.LossAt = end.Chain
	}
	j.format = format
	return errors.Join(j.save(m, true), p.passed("committed"))
}
