package wal

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/waypoint-cache/waypoint/internal/storage/durable"
)

// A journal of an earlier format is converted once, batch by batch, into a single segment:
//
//  1. It is opened as any journal is, but keeps its format. The replay fills a draft, under a name
//     that no release reads. If that fails, as on a full disk, nothing has changed.
//  2. The draft is synced.
//  3. The manifest is overwritten with one of today's format, which lists only the draft. That is
//     one sector, so it is the single moment of the change. Until then the earlier release can still start.
//  4. The next Open gives the draft its name, and deletes the old segments.
//
// Step 1 records its verdict in the manifest and the witness, by the chain at which the journal ends.
// The two files cannot change together, so the witness is left alone, and the new manifest says
// which chain has replaced which. A crash at any point thus leaves the verdict as it was.

const (
	convertedName = "journal.converted"
	// convertedSyncBytes bounds how much of the page cache a conversion's output takes.
	convertedSyncBytes = 64 << 20
)

func outdated(found uint32) bool { return found < format }

// Converter rewrites the batches of an earlier format. What it returns need only last until its next call.
type Converter interface {
	// Recall comes first. It may add to the last segments what their writer kept elsewhere.
	Recall(Former) (Hearsay, error)
	Convert(batch []byte) ([]byte, error)
	// End returns a batch to follow the last, or nothing.
	End() []byte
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

// Outdated reports whether dir has a journal that needs Convert.
func Outdated(dir string) (bool, error) {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	s, err := newSurvey(dir)
	return err == nil && outdated(s.format), err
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

// Convert gives today's format to a journal that is Outdated, and says what it found. The next Open finds the
// same. Until that, the disk holds both the old batches and the new. After an error, it can be called again.
func Convert(dir string, c Converter) (Recovery, error) {
	m, err := thisMachine()
	if err != nil {
		return Recovery{}, fmt.Errorf("convert the journal in %s: %w", dir, err)
	}
	return m.convert(dir, c, (*conversion).commit)
}

// conversion is a draft in the making.
type conversion struct {
	Converter
	path       string
	file       *appender
	out        *bufio.Writer
	start, end position
	frame      []byte
	unsynced   int
}

// convert takes its last step as an argument, so that a test can stop short of it.
func (m machine) convert(dir string, c Converter, commit func(*conversion, *Journal) error) (r Recovery, err error) {
	start := position{Chain: rand.Uint64()}
	v := &conversion{Converter: c, path: filepath.Join(dir, convertedName), start: start, end: start}
	j, r, err := m.open(dir, Replayer{hearsay: v.begin, Foresee: func([]byte) {}, Replay: v.replay, Finish: v.finish})
	if err == nil {
		err = errors.Join(commit(v, j), j.release())
	} else if v.file != nil {
		err = errors.Join(err, os.Remove(v.path))
	}
	if v.file != nil {
		err = errors.Join(err, v.file.Close())
	}
	return r, err
}

// begin runs under the directory's lock, and only if the journal is outdated.
func (v *conversion) begin(old Former) (Hearsay, error) {
	f, err := os.OpenFile(v.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return Hearsay{}, err
	}
	v.file = &appender{file: f, fd: f.Fd()}
	v.out = bufio.NewWriterSize(v.file, 1<<20)
	if err := write(v.out, seal(segmentMagic, format, segmentHeader{})); err != nil { // room for the real one
		return Hearsay{}, err
	}
	return v.Recall(old)
}

var errNotOutdated = errors.New("it needs no conversion")

func (v *conversion) replay(batch []byte) (err error) {
	if v.file == nil {
		return errNotOutdated
	}
	if batch, err = v.Convert(batch); err != nil {
		return err
	}
	if err := v.add(batch); err != nil || v.unsynced < convertedSyncBytes {
		return err
	}
	return v.sync()
}

func (v *conversion) add(batch []byte) error {
	if len(batch) > MaxBatchBytes {
		return fmt.Errorf("a batch of %d bytes is over the limit of %d", len(batch), MaxBatchBytes)
	}
	v.end = v.end.after(batch)
	v.frame = appendFrame(v.frame[:0], batch, v.end.Chain)
	v.unsynced += len(v.frame)
	_, err := v.out.Write(v.frame)
	return err
}

func (v *conversion) sync() error {
	v.unsynced = 0
	if err := v.out.Flush(); err != nil {
		return err
	}
	return v.file.Sync()
}

func (v *conversion) finish() error {
	if v.file == nil {
		return errNotOutdated
	}
	if last := v.End(); len(last) > 0 {
		if err := v.add(last); err != nil {
			return err
		}
	}
	return v.sync()
}

// commit makes the draft the whole of a journal that has just been opened.
func (v *conversion) commit(j *Journal) error {
	number := j.number + 1
	header := segmentHeader{ID: j.id, Number: number, Start: position{j.end.Batches, v.start.Chain}}
	if _, err := v.file.file.WriteAt(seal(segmentMagic, format, header), 0); err != nil {
		return err
	}
	if err := errors.Join(v.file.Sync(), j.dir.Sync()); err != nil {
		return err
	}
	m := j.manifest
	m.First, m.Last, m.Synced, m.Former = number, number, j.end.Batches+v.end.Batches, j.end.Chain
	if m.LossAt == j.end.Chain {
		m.LossAt = v.end.Chain
	}
	j.format = format
	return j.save(m, true)
}

// adoptConverted gives a draft its name, if the manifest lists it.
func adoptConverted(dir string) error {
	var m manifest
	found, err := readEnvelope(filepath.Join(dir, manifestName), manifestMagic, &m)
	if err != nil || outdated(found) || m.Former == noChain {
		return nil //nolint:nilerr // the survey reads it again, and judges that
	}
	err = os.Rename(filepath.Join(dir, convertedName), filepath.Join(dir, segmentName(m.First)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.Sync(dir)
}

// hearOfFormer adds to what the witness of an outdated journal says.
func (m machine) hearOfFormer(s *survey, heard testimony, ask func(Former) (Hearsay, error)) (testimony, error) {
	if ask == nil {
		return heard, ErrEarlierFormat
	}
	_, err := os.Stat(filepath.Join(s.dir, witnessName))
	changed := manifestChanged(s.dir)
	said, err := ask(Former{
		ID: s.manifest.ID, Boot: m.boot, Segment: s.path,
		Abandoned: errors.Is(err, fs.ErrNotExist) && !s.manifest.Clean && !s.manifest.AlwaysSynced && changed != 0 && time.Unix(0, int64(changed)).Before(m.bootedAt),
	})
	return cmp.Or(heard, testimony{appended: said.Appended, synced: said.Synced, foreign: said.Copied}), err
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
