package mvcc

import (
	"bytes"
	"encoding/hex"
	"math"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestAWriteIsDisputedOnlyIfARowMayBeNewer(t *testing.T) {
	const ms, east, west = stamp.Millisecond, 0, 3
	set := func(log stamp.Log, version, at stamp.Time, revision Revision) *Entry {
		r := Record{Version: stamp.Version{Time: longAgo + version}, Value: []byte("480")}
		SetRevision(&r, revision)
		return stamped(log, longAgo+at, r)
	}
	fill := func(log stamp.Log, at stamp.Time, value string, revision Revision) *Entry {
		return stamped(log, longAgo+at, NewFill(Miss{Version: stamp.Version{Time: 1}}, longAgo-ms, []byte(value), 0, revision))
	}
	for name, c := range map[string]struct {
		a, b     *Entry
		disputed bool
	}{
		"a fill after it began":          {set(east, 0, 2*ms, 0), fill(west, ms, "399", 0), true},
		"a fill before its leading ID":   {set(east, 9*ms, 0, 0), fill(east+1, ms, "399", 0), true},
		"the same in another region":     {set(east, 9*ms, 0, 0), fill(west, ms, "399", 0), true},
		"an earlier fill with none":      {set(east, ms, ms, 1), fill(east, 0, "399", 0), true},
		"an earlier write with none":     {set(east, ms, ms, 1), set(west, 0, 0, 0), true},
		"one with none long ago":         {set(east, ms, ms, 1), set(west, -StandbyLag, -StandbyLag, 0), false},
		"one with none, at its stamp":    {set(east, ms, ms, 1), fill(east+1, ms, "399", 0), true},
		"a higher one, at its stamp":     {set(east, ms, ms, 1), set(east+1, 0, ms, 2), true},
		"a revised fill of its own row":  {set(east, 0, 0, 0), fill(west, ms, "480", 2), false},
		"none after a revision":          {set(east, ms, ms, 0), set(west, 0, 0, 2), false},
		"a fill of the same row":         {set(east, 0, 0, 2), fill(west, ms, "480", 2), false},
		"an earlier fill":                {set(east, ms, ms, 2), fill(east, 0, "399", 1), false},
		"an earlier, higher fill":        {set(east, ms, ms, 1), fill(east, 0, "399", 2), true},
		"an earlier, higher write":       {set(east, ms, ms, 1), set(west, 0, 0, 2), true},
		"a higher write that came later": {set(east, ms, ms, 1), set(west, 0, 2*ms, 2), true},
		"a lower write that came later":  {set(east, ms, ms, 2), set(west, 0, 2*ms, 1), false},
	} {
		for _, order := range [][]*Entry{{c.a, c.b}, {c.b, c.a}} {
			for settling := range 3 {
				s, hash := New(slab.NewOnHeap()), keyspace.Hash(fare)
				s.Horizon = Everything.At
				for i, e := range order {
					if s.Add(stamped(e.log(), e.From, e.Record)); i < settling {
						s.Settle(math.MaxInt)
					}
				}
				for _, when := range []string{"at once", "long after"} {
					shown, e := s.Find(hash, fare, &Everything)
					if got := s.Disputed(hash, fare, &shown, e, &Everything, func(r Record) []byte { return r.Value }); got != c.disputed {
						t.Errorf("%s, with %d settled, %s: disputed is %v", name, settling, when, got)
					}
					s.Settle(math.MaxInt)
					s.joiner.forgotten = 2 * longAgo
					s.Put(fare, fill(west+1, -2*StandbyLag, "480", 0).Original())
				}
			}
		}
	}
}

// The write's ID leads, so that only revisions tell. A slow load of its own row comes last,
// and takes the place of its revision.
func TestALateFillOfTheSameRowEndsNoDispute(t *testing.T) {
	const ms = stamp.Millisecond
	fill := func(log stamp.Log, at stamp.Time, value string, revision Revision) *Entry {
		return stamped(log, longAgo+at, NewFill(Miss{Version: stamp.Version{Time: 1}}, longAgo-ms, []byte(value), 0, revision))
	}
	write := Record{Version: stamp.Version{Time: longAgo + 9*ms}, Value: []byte("480")}
	SetRevision(&write, 1)
	entries := []*Entry{stamped(0, longAgo, write), fill(3, ms, "399", 2), fill(6, 2*ms, "480", 1)}
	for settled := range 1 << len(entries) {
		if !disputedWith(entries, settled) {
			t.Errorf("with entries %03b settled, the write is not disputed", settled)
		}
	}
}

// The write's ID leads, and its last dot comes after the fill too.
func TestAnEarlierCopyOrMarkTellsWhenAWriteBegan(t *testing.T) {
	const ms = stamp.Millisecond
	write := Record{Version: stamp.Version{Time: longAgo + 9*ms}, Value: []byte("480")}
	fill := NewFill(Miss{Version: stamp.Version{Time: 1}}, longAgo, []byte("399"), 0, 0)
	for _, first := range []Record{write, Mark{Version: write.Version}.Record()} {
		entries := []*Entry{stamped(0, longAgo, first), stamped(3, longAgo+ms, fill), stamped(0, longAgo+2*ms, write)}
		for settled := range 1 << len(entries) {
			if !disputedWith(entries, settled) {
				t.Errorf("after %+v, with entries %03b settled, the write is not disputed", first, settled)
			}
		}
	}
}

// disputedWith judges the highest of some entries, once those that have a bit in settled have settled.
func disputedWith(entries []*Entry, settled int) bool {
	s, hash := New(slab.NewOnHeap()), keyspace.Hash(fare)
	s.Horizon = Everything.At
	for _, early := range []bool{true, false} {
		for i, e := range entries {
			if settled>>i&1 != 0 == early {
				s.Add(stamped(e.log(), e.From, e.Record))
			}
		}
		if early {
			s.Settle(math.MaxInt)
		}
	}
	shown, e := s.Find(hash, fare, &Everything)
	return s.Disputed(hash, fare, &shown, e, &Everything, asWritten)
}

// The two rows have the same 32 bits at the top of their xxHash.
func TestRowsWithOneShortHashAreRivals(t *testing.T) {
	s := New(slab.NewOnHeap())
	for i, row := range []string{`{"fare":399,"at":112383}`, `{"fare":455,"at":316375}`} {
		s.Add(stamped(stamp.Log(i), longAgo, NewFill(Miss{Version: stamp.Version{Time: 1}}, longAgo, []byte(row), 0, 0)))
	}
	if shown, _ := s.Find(keyspace.Hash(fare), fare, &Everything); shown.Flags&Dead == 0 {
		t.Errorf("a read finds %s", shown.Value)
	}
}

func TestAFillWithAShortDigestStillShows(t *testing.T) {
	fill := Record{Version: stamp.Version{Time: longAgo, Rand: 14332627133668}, Flags: Filled, Value: []byte("399")}
	var err error
	// As 7bc46f7 stored it once it had settled.
	if fill.History, err = hex.DecodeString("cd0a0355bd254cbd53bd254cbd4c03c80949cac893b1b2a2c206"); err != nil {
		t.Fatal(err)
	}
	s := New(slab.NewOnHeap())
	s.Put(fare, fill)
	shown, _ := s.Find(keyspace.Hash(fare), fare, &Everything)
	if shown.Flags != Filled || !bytes.Equal(shown.History, fill.History) {
		t.Errorf("the fill has become %+v", shown)
	}
}
