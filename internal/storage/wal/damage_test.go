package wal

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// specimen is a stopped journal of three segments, two batches in each.
type specimen struct {
	*rig
	files files
	all   []string
	// witness is another name of the file that it had, which each Open replaces.
	witness string
}

var stops = map[string]func(*rig){
	"closed":     func(r *rig) { r.must(r.Close()); r.reboot() },
	"killed":     func(r *rig) { r.drain(); r.kill() },
	"power lost": func(r *rig) { r.must(r.SetAlwaysSynced(true)); r.reboot() },
}

func newSpecimen(tb testing.TB, stop func(*rig)) specimen {
	r := newRig(tb)
	r.add(2)
	for range 2 {
		r.rotate()
		r.add(2)
	}
	stop(r)
	s := specimen{r, r.read(r.journal), r.batches, filepath.Join(tb.TempDir(), witnessName)}
	r.must(os.Link(r.path(witnessName), s.witness))
	return s
}

// openWith opens the specimen with one file replaced, or missing for nil.
func (s specimen) openWith(name string, content []byte) Recovery {
	changed := maps.Clone(s.files)
	if changed[name] = content; content == nil {
		delete(changed, name)
	}
	s.must(os.RemoveAll(s.path(witnessName)))
	s.must(os.Link(s.witness, s.path(witnessName)))
	s.restore(s.journal, changed)
	s.batches = s.all
	return s.reopen()
}

// batchesBefore returns how many batches lie wholly before a byte of a file.
func (s specimen) batchesBefore(name string, offset int) int {
	number, isSegment := segmentNumber(name)
	if !isSegment {
		return len(s.all)
	}
	first := 2 * int(number-1)
	if offset >= len(s.files[name])-frameBytes-len(s.all[first+1]) {
		return first + 1
	}
	return first
}

// damageStart returns where the batch that holds a byte of a file begins, or zero
// for a byte of a header or of the manifest.
func (s specimen) damageStart(name string, offset int) int {
	if number, isSegment := segmentNumber(name); isSegment {
		start := len(s.files[name])
		for _, batch := range slices.Backward(s.all[2*(number-1) : 2*number]) {
			if start -= frameBytes + len(batch); start <= offset {
				return start
			}
		}
	}
	return 0
}

// checkLoss damages a file from offset on. Exactly the batches before that
// must come back, the journal must not be Whole, and it must work afterwards.
func (s specimen) checkLoss(name string, offset int, content []byte) Recovery {
	s.Helper()
	got, want := s.openWith(name, content), s.batchesBefore(name, offset)
	if got.Whole || got.Empty || len(s.batches) != want {
		s.Fatalf("%s at byte %d: %+v with %d batches, want %d", name, offset, got, len(s.batches), want)
	}
	if again := s.reopen(); again.Whole || again.Empty || again.Damaged != got.Damaged {
		s.Fatalf("%s at byte %d: %+v, and then %+v", name, offset, got, again)
	}
	s.add(1)
	s.expect(whole, want+1)
	return got
}

func forEachFile(t *testing.T, test func(s specimen, stop, name string, content []byte)) {
	for stop, f := range stops {
		for _, name := range []string{manifestName, segmentName(1), segmentName(2), segmentName(3)} {
			t.Run(stop+"/"+name, func(t *testing.T) {
				t.Parallel()
				s := newSpecimen(t, f)
				if got := s.openWith(name, s.files[name]); got != whole {
					t.Fatalf("undamaged: %+v", got)
				}
				test(s, stop, name, s.files[name])
			})
		}
	}
}

func TestEveryTruncation(t *testing.T) {
	forEachFile(t, func(s specimen, stop, name string, content []byte) {
		for size := range content {
			// Nothing was synced before the kill, so a loss of power could
			// have done the same.
			if got := s.checkLoss(name, size, content[:size]); !got.Damaged && stop != "killed" {
				s.Fatalf("cut to %d bytes: %+v", size, got)
			}
		}
	})
}

func TestFlippedBits(t *testing.T) {
	forEachFile(t, func(s specimen, _, name string, content []byte) {
		for i := range content {
			flipped := bytes.Clone(content)
			flipped[i] ^= 1 << (i % 8)
			got := s.checkLoss(name, i, flipped)
			if kept := s.keptAside(name, flipped, s.damageStart(name, i)); !got.Damaged || !kept {
				s.Fatalf("byte %d: %+v, kept aside: %v", i, got, kept)
			}
		}
	})
}

func TestDamageDoesNotDoubleTheJournal(t *testing.T) {
	const size = 8 << 20
	r := newRig(t)
	r.addBatch(strings.Repeat("x", size))
	r.addBatch("last")
	r.drain()
	r.reboot()
	r.edit(segmentName(1), func(b []byte) []byte { b[len(b)-sumBytes-1]++; return b })
	r.expect(Recovery{Damaged: true, Problem: "is kept in"}, 1)
	kept, err := filepath.Glob(r.path("damaged-*/" + segmentName(1)))
	if r.must(err); len(kept) != 1 {
		t.Fatalf("kept %q", kept)
	}
	var stat syscall.Stat_t
	if r.must(syscall.Stat(kept[0], &stat)); stat.Blocks*512 > size/2 {
		t.Errorf("one damaged batch of 4 bytes takes %d to keep", stat.Blocks*512)
	}
}

func TestMissingAndMisplacedFiles(t *testing.T) {
	forEachFile(t, func(s specimen, _, name string, _ []byte) {
		s.checkLoss(name, 0, nil)
		if name == manifestName {
			return
		}
		if last := segmentName(3); name != last && !s.keptAside(last, s.files[last], 0) {
			s.Fatal("the segment after the gap was not kept")
		}
		s.checkLoss(name, 0, newSpecimen(s, stops["closed"]).files[name])
		for other, content := range s.files {
			if other != name {
				s.checkLoss(name, 0, content)
			}
		}
	})
}

// parse returns the batches of a segment, and how it ends.
func parse(tb testing.TB, segment []byte) (batches []string, end ending) {
	r := newSegmentReader(bytes.NewReader(segment), int64(len(segment)))
	h, end, err := r.header()
	if end == intact && err == nil {
		end, err = r.frames(h.Start, func(b []byte, _ position) error { batches = append(batches, string(b)); return nil })
	}
	if err != nil {
		tb.Fatal(err)
	}
	return batches, end
}

// sample returns the bytes of a segment, the same on every run.
func sample(batches []string) []byte {
	at := position{Chain: 7}
	b := seal(segmentMagic, format, segmentHeader{ID: 7, Number: 1, Start: at})
	for _, batch := range batches {
		at = at.after([]byte(batch))
		b = appendFrame(b, []byte(batch), at.Chain)
	}
	return b
}

var sampleBatches = []string{"hold a fare", "", string(make([]byte, 600)), "book it"}

func TestNoFlippedBitPassesForATornTail(t *testing.T) {
	segment := sample(sampleBatches)
	for bit := range 8 * len(segment) {
		segment[bit/8] ^= 1 << (bit % 8)
		if _, end := parse(t, segment); end != damaged {
			t.Fatalf("bit %d gave ending %d", bit, end)
		}
		segment[bit/8] ^= 1 << (bit % 8)
	}
}

// FuzzSegment checks that whatever is done to a segment, only a prefix of its
// batches comes out, and it is intact only if it holds just those.
func FuzzSegment(f *testing.F) {
	f.Add(sample(sampleBatches))
	f.Add(make([]byte, 100))
	f.Fuzz(func(t *testing.T, segment []byte) {
		got, end := parse(t, segment)
		if len(got) > len(sampleBatches) || !slices.Equal(got, sampleBatches[:len(got)]) {
			t.Fatalf("replayed %q", got)
		}
		if (end == intact) != bytes.Equal(segment, sample(got)) {
			t.Fatalf("ending %d after %d batches", end, len(got))
		}
	})
}

// FuzzOpen splices bytes into one file of a real journal.
func FuzzOpen(f *testing.F) {
	f.Add(uint8(0), uint16(20), uint16(1), []byte{1})
	f.Add(uint8(3), uint16(999), uint16(0), []byte("trailing bytes that are no frame"))
	f.Fuzz(func(t *testing.T, file uint8, at, cut uint16, insert []byte) {
		s := newSpecimen(t, stops["killed"])
		name := slices.Sorted(maps.Keys(s.files))[int(file)%len(s.files)]
		content := s.files[name]
		from := min(int(at), len(content))
		got := s.openWith(name, slices.Concat(content[:from], insert, content[min(from+int(cut), len(content)):]))
		if got.Empty || got.Whole && len(s.batches) < len(s.all) {
			t.Fatalf("%+v with %d batches", got, len(s.batches))
		}
		s.add(1)
		s.expect(whole, len(s.batches))
	})
}

func TestOtherFilesAreLeftAlone(t *testing.T) {
	r := newRig(t)
	names := []string{"node.json", "journal-1.log", segmentName(0), fmt.Sprint(segmentName(1), ".bak")}
	for _, name := range names {
		r.must(os.WriteFile(r.path(name), []byte(name), fileMode))
	}
	r.add(1)
	r.must(r.DropBefore(r.rotate()))
	r.expect(whole, 0)
	for _, name := range names {
		if string(r.read(r.journal)[name]) != name {
			t.Fatalf("%s changed", name)
		}
	}
}
