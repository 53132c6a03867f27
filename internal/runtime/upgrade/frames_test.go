package upgrade

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// sample is a frame that a58caa59 wrote from random fields, and what it read from that.
type sample struct {
	Frame []byte
	Type  string
	Read  json.RawMessage
}

func samples(tb testing.TB) (all []sample) {
	for line := range bytes.Lines(testutil.Must(os.ReadFile("testdata/frames.jsonl"))) {
		var s sample
		testutil.NoError(tb, json.Unmarshal(line, &s))
		all = append(all, s)
	}
	return all
}

// plainly returns a message's fields, with no difference between nil and empty.
func plainly(m any) string {
	text := testutil.Must(json.Marshal(m))
	return string(bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("[]"), []byte("null")), []byte(`""`), []byte("null")))
}

// oldLogged is a Logged as a58caa59 had it.
type oldLogged struct {
	Origin stamp.Region
	Log    int
	Run    struct {
		Prev, Last uint64
		Entries    []*mvcc.Entry
	}
}

func TestEveryFieldIsReadAsTheReleaseReadIt(t *testing.T) {
	kinds := map[byte]bool{}
	for i, s := range samples(t) {
		kinds[s.Frame[0]] = true
		var got any
		testutil.NoError(t, new(reader).eachFrame(s.Frame, func(_ keyspace.Shard, frame any) { got = frame }))
		var entries []*mvcc.Entry
		switch m := got.(type) {
		case *meta:
			got = &m.Meta
		case *logged:
			old := &oldLogged{Origin: m.origin, Log: m.log}
			old.Run.Prev, old.Run.Last, old.Run.Entries = m.prev, m.last, m.entries
			got, entries = old, m.entries
		case *wire.State:
			giveHistories(m)
			entries = m.Entries
		case *wire.Crossed:
			entries = append(entries, m.Entry)
		}
		for _, e := range entries {
			e.Hash = keyspace.Hash(e.Key)
		}
		want := reflect.New(reflect.TypeOf(got).Elem()).Interface()
		if testutil.NoError(t, json.Unmarshal(s.Read, want)); plainly(got) != plainly(want) {
			t.Errorf("sample %d, a %s, is\n%s, want\n%s", i, s.Type, plainly(got), plainly(want))
		}
	}
	for kind, body := range bodies {
		if body != nil && !kinds[byte(kind)] {
			t.Errorf("kind %d has no sample", kind)
		}
	}
}

// Whatever is converted, a node can read.
func FuzzConvert(f *testing.F) {
	for _, s := range samples(f) {
		f.Add(s.Frame)
		f.Add(s.Frame[:len(s.Frame)-1])
	}
	f.Fuzz(func(t *testing.T, batch []byte) {
		converted, err := NewBatches(new(topology.Map)).Convert(batch)
		for reader := new(wire.Reader); err == nil && len(converted) > 0; {
			var unread error
			if _, _, converted, unread = reader.Next(converted); unread != nil {
				t.Fatal(unread)
			}
		}
	})
}

func TestAGapOfAnEarlierReleaseHasOneEndForEveryRegion(t *testing.T) {
	want, high := wire.Gap{Low: stamp.Vector{1: 1, 2: 2}}, stamp.Vector{7, 8, 9}
	want.Ends[1], want.Ends[2] = high, high
	r := reader{data: []byte{0b110, 3, 3, 0b111, 11, 3, 3}}
	if got := r.gap(); !r.done() || got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAnIdentityOfAnEarlierReleaseMayHaveHoles(t *testing.T) {
	const complete, solid, before = 1, 1 << 3, 33
	for flags, holes := range map[byte]bool{complete: true, complete | solid: false} {
		r := reader{data: append(make([]byte, before), flags)}
		if id := r.identity(); !r.done() || !id.Complete || id.Holes != holes {
			t.Errorf("the flags %b are read as %+v", flags, id)
		}
	}
}

func TestTheHomesInAJournalOf2ca5181aOpen(t *testing.T) {
	frame, _ := hex.DecodeString("1b000046000000000000000000000e030113010865753a636172743a06020003000000000000010365753a0008" +
		"0000000000000000000000000000000000000000000000000000000000000000")
	var got *topology.Scopes
	testutil.NoError(t, new(reader).eachFrame(frame, func(_ keyspace.Shard, m any) { got = m.(*wire.Scopes).Table }))
	rule := topology.Home{Set: 6, Prefix: "eu:cart:", Region: 2, Waits: topology.Waits{Since: [stamp.MaxRegions]uint64{1: 3}}}
	want := topology.Homes{Epoch: 3, List: []topology.Home{rule}, Resumed: stamp.Vector{9}}
	if !reflect.DeepEqual(got.Homes, want) || got.Losses[0].At != 5 {
		t.Errorf("got %+v", got)
	}
}
