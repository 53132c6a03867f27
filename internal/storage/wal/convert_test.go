package wal

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// numberer puts its count in front of each batch, so a piece that began from a wrong state shows.
type numberer struct {
	count   int
	said    Hearsay
	former  Former
	refuses string
}

func (n *numberer) Recall(old Former) (Hearsay, error) {
	n.former = old
	return n.said, nil
}

var errRefused = errors.New("refused")

func (n *numberer) Convert(batch []byte) ([]byte, error) {
	if n.count++; n.refuses != "" && string(batch) == n.refuses {
		return nil, errRefused
	}
	return fmt.Appendf(nil, "%d:%s", n.count, batch), nil
}

func (n *numberer) End() []byte {
	if n.count == 0 {
		return nil
	}
	return fmt.Append(nil, "end of ", n.count)
}

func (n *numberer) State() []byte { return fmt.Append(nil, n.count) }

func (n *numberer) SetState(state []byte) (err error) {
	n.count, err = strconv.Atoi(string(state))
	return err
}

func numbered(batches []string) (all []string) {
	for i, batch := range batches {
		all = append(all, fmt.Sprint(i+1, ":", batch))
	}
	if len(all) > 0 {
		all = append(all, fmt.Sprint("end of ", len(all)))
	}
	return all
}

// newOldRig is a rig that writes the given format. Its first segment is dropped.
func newOldRig(tb testing.TB, written uint32) *rig {
	r := newRig(tb)
	r.format = written
	r.must(r.DropBefore(r.rotate()))
	return r
}

// conversion has pieces of two or three of the rig's batches.
func (r *rig) conversion() conversion {
	return conversion{
		machine: r.machine, dir: r.journal, with: new(numberer), pieceBytes: 40,
		freeBytes: func(string) (int64, error) { return math.MaxInt64, nil }, passed: func(string) error { return nil },
	}
}

// convert does nothing if that has been done.
func (r *rig) convert() {
	r.Helper()
	needs, _, err := Outdated(r.journal)
	if r.must(err); needs {
		_, err = r.conversion().run()
		r.must(err)
	}
}

// pasts are the ways in which a journal can have ended.
var pasts = map[string]func(*rig){
	"closed":              func(r *rig) { r.must(r.Close()) },
	"killed":              func(*rig) {},
	"killed, all drained": (*rig).drain,
	"killed before the witness heard": func(r *rig) {
		before := r.end.Chain
		r.add(1)
		r.must(r.witness.store(appendedWord, before))
	},
	"rebooted":        (*rig).reboot,
	"rebooted synced": func(r *rig) { r.must(r.SetAlwaysSynced(true)); r.reboot() },
	"failed":          func(r *rig) { _ = r.fail(errRefused) },
	"copied": func(r *rig) {
		r.must(r.Close())
		all := r.read(r.journal)
		r.journal += "-copy"
		r.restore(r.journal, all)
	},
	"touched": func(r *rig) { r.must(r.witness.store(changedWord, 1)) },
	"torn": func(r *rig) {
		r.drain()
		r.reboot()
		r.edit(segmentName(r.number), func(b []byte) []byte { return b[:len(b)-3] })
	},
	"damaged": func(r *rig) {
		r.must(r.Close())
		r.edit(segmentName(2), func(b []byte) []byte { b[len(b)-30] ^= 1; return b })
	},
	"without its manifest": func(r *rig) { r.must(r.Close()); r.must(os.Remove(r.path(manifestName))) },
	"without its segments": func(r *rig) {
		r.must(r.Close())
		_, err := removeBefore(r.journal, math.MaxUint64)
		r.must(err)
	},
	"compacted to nothing": func(r *rig) { r.must(r.DropBefore(r.rotate())); r.batches = nil },
}

// verdict is what a start finds, but for its words.
type verdict struct {
	Recovery
	current bool
	batches string
}

func (r *rig) verdict(as func([]string) []string) verdict {
	r.Helper()
	found := r.begin()
	found.Problem = ""
	return verdict{found, r.Current(), fmt.Sprintf("%q", as(r.batches))}
}

func rigWithPast(t *testing.T, written uint32, past func(*rig)) *rig {
	r := newOldRig(t, written)
	r.add(5)
	r.rotate()
	r.rotate()
	r.add(2)
	r.must(r.Sync())
	r.add(3)
	past(r)
	r.kill()
	return r
}

var errStopped = errors.New("stopped")

// convertUntil stops after so many steps, and returns the last, or "" if there are no more.
func (r *rig) convertUntil(steps int) (last string) {
	r.Helper()
	c := r.conversion()
	c.passed = func(step string) error {
		if steps--; steps == 0 {
			last = step
			return errStopped
		}
		return nil
	}
	if _, err := c.run(); !errors.Is(err, errStopped) {
		r.must(err)
	}
	return last
}

// losePower takes what may not have been synced at a step: the witness, and a piece that has no name.
func (r *rig) losePower(copied bool) {
	r.reboot()
	if !copied {
		r.edit(witnessName, func(b []byte) []byte { return make([]byte, len(b)) })
	}
	if _, err := os.Stat(filepath.Join(r.journal, pieceName)); err == nil {
		r.edit(pieceName, func(b []byte) []byte { return b[:len(b)/2] })
	}
}

// The twin is of today's format, and so shows what the verdict must be.
func TestAConversionThatStopsAnywhereKeepsTheBatchesAndTheVerdict(t *testing.T) {
	for name, past := range pasts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			twin := rigWithPast(t, format, past).verdict(numbered)
			for steps, last := 1, "none"; last != ""; steps++ {
				for _, power := range []bool{true, false} {
					r, want := rigWithPast(t, format-1, past), twin
					if last = r.convertUntil(steps); !power {
						r.losePower(want.Copied)
						want.current = false
					}
					r.convert()
					r.batches = numbered(r.batches[:max(strings.Count(twin.batches, `" "`), 0)])
					for start := range 2 {
						if got := r.verdict(slices.Clone); got != want {
							t.Fatalf("stopped when %s, at step %d, with power %t, start %d finds\n%+v, want\n%+v", last, steps, power, start, got, want)
						}
					}
					r.add(1)
					r.must(r.Close())
					if found := r.begin(); !found.Whole || found.Copied {
						t.Fatalf("after a further batch and a clean stop: %+v", found)
					}
					r.kill()
				}
			}
		})
	}
}

func TestAConversionThatStopsAtEveryStepEnds(t *testing.T) {
	r := rigWithPast(t, format-1, pasts["killed"])
	for steps, needs := 1, true; needs; steps++ {
		r.convertUntil(steps)
		needs, _, _ = Outdated(r.journal)
	}
	r.batches = numbered(r.batches)
	r.expect(whole, 11)
	for name := range r.read(r.journal) {
		if n, ok := segmentNumber(name); ok && n < r.manifest.First || name == planName || name == pieceName {
			t.Errorf("%s is left", name)
		}
	}
}

func TestOnlyConvertOpensAnEarlierFormat(t *testing.T) {
	for steps, last := 1, ""; last != "cut"; steps++ {
		r := rigWithPast(t, format-1, pasts["closed"])
		last = r.convertUntil(steps)
		before := r.read(r.journal)
		if _, _, err := r.open(r.journal, Replayer{Replay: func([]byte) error { return errRefused }}); !errors.Is(err, ErrEarlierFormat) {
			t.Fatalf("when %s: %v", last, err)
		}
		if !maps.EqualFunc(before, r.read(r.journal), bytes.Equal) {
			t.Fatalf("when %s, Open changed the files", last)
		}
		// The earlier release refuses a directory in which any header is of a later format.
		_, untouched, err := Outdated(r.journal)
		r.must(err)
		for name, b := range before {
			if _, segment := segmentNumber(name); untouched && (segment || name == manifestName) && !outdated(order.Uint32(b[8:])) {
				t.Errorf("when %s, %s is of today's format", last, name)
			}
		}
		if untouched != (last == "opened" || last == "planned") {
			t.Errorf("when %s, untouched is %t", last, untouched)
		}
	}
}

func TestAConversionThatCannotSucceedChangesNothing(t *testing.T) {
	for want, harm := range map[error]func(*conversion){
		errRefused: func(c *conversion) { c.with = &numberer{refuses: "999"} },
		errNoRoom:  func(c *conversion) { c.freeBytes = func(string) (int64, error) { return 1 << 20, nil } },
	} {
		r := rigWithPast(t, format-1, pasts["killed"])
		before, c := r.read(r.journal), r.conversion()
		harm(&c)
		if _, err := c.run(); !errors.Is(err, want) || !maps.EqualFunc(before, r.read(r.journal), bytes.Equal) {
			t.Errorf("got %v, want %v and the same files", err, want)
		}
	}
}

func TestAPieceThatHasChangedSinceThePlanIsNotTaken(t *testing.T) {
	r := rigWithPast(t, format-1, pasts["closed"])
	r.convertUntil(3)
	flip := func(b []byte) []byte { b[len(b)-30] ^= 1; return b }
	r.edit(segmentName(2), flip)
	if _, err := r.conversion().run(); !errors.Is(err, errOffPlan) {
		t.Fatal(err)
	}
	r.edit(segmentName(2), flip)
	r.convert()
	r.batches = numbered(r.batches)
	r.expect(whole, 11)
}

func TestAHalfConvertedJournalThatLosesAFileIsDamaged(t *testing.T) {
	for _, name := range []string{planName, manifestName} {
		r := rigWithPast(t, format-1, pasts["closed"])
		r.convertUntil(6)
		r.must(os.Remove(r.path(name)))
		r.convert()
		if r.batches = numbered(r.batches); name == manifestName { // what is left is converted afresh
			r.batches = numbered(rigWithPast(t, format, pasts["closed"]).batches[:9])
		}
		if found := r.begin(); found.Whole || !found.Damaged {
			t.Errorf("without %s: %+v", name, found)
		}
	}
}

// Its old segments are beside the converted ones, which must not pass for their sequel.
func TestABackupOfTheEarlierReleaseCanBeCopiedOverAConvertedJournal(t *testing.T) {
	r := rigWithPast(t, format-1, pasts["closed"])
	backup, want := r.read(r.journal), numbered(r.batches)
	r.convert()
	r.batches = want
	r.expect(whole, 11)
	r.add(3)
	r.must(r.Close())
	for name, b := range backup {
		r.must(os.WriteFile(r.path(name), b, fileMode))
	}
	r.convert()
	r.batches = want
	if found := r.begin(); !found.Copied || r.Current() || len(r.batches) != 11 {
		t.Errorf("%+v with %d batches", found, len(r.batches))
	}
}

// The first release kept no witness in the directory.
func TestHearsayStandsInForAWitness(t *testing.T) {
	for _, c := range []struct {
		name                     string
		closed, rebooted, proved bool
		abandoned, whole         bool
	}{
		{name: "killed", proved: true, whole: true},
		{name: "killed in a container"},
		{name: "rebooted", rebooted: true, abandoned: true},
		{name: "closed and rebooted", closed: true, rebooted: true, whole: true},
	} {
		r := rigWithPast(t, 1, pasts[map[bool]string{true: "closed", false: "killed"}[c.closed]])
		r.must(os.Remove(r.path(witnessName)))
		if c.rebooted {
			r.boot, r.bootedAt = r.boot+1, time.Now().Add(time.Hour)
		}
		with, conversion := &numberer{said: Hearsay{Copied: c.abandoned}}, r.conversion()
		if conversion.with = with; c.proved {
			with.said.Appended = r.end.Chain
		}
		_, err := conversion.run()
		r.must(err)
		r.batches = numbered(r.batches)
		for range 2 { // the finding stands until the next batch
			if found := r.reopen(); found.Whole != c.whole || found.Copied != c.abandoned || with.former.Abandoned != c.abandoned {
				t.Errorf("%s: %+v, of %+v", c.name, found, with.former)
			}
		}
	}
}

func TestARebootAbandonsNoJournalThatHasAWitness(t *testing.T) {
	r := rigWithPast(t, format-1, (*rig).reboot)
	r.bootedAt = time.Now().Add(time.Hour)
	with, conversion := new(numberer), r.conversion()
	conversion.with = with
	if problem, err := conversion.run(); err != nil || !strings.Contains(problem, "was not closed") || with.former.Abandoned {
		t.Errorf("%q, %v, %+v", problem, err, with.former)
	}
}
