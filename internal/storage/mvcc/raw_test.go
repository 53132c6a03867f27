package mvcc

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

func usualEntry() *Entry {
	const now = 1e15
	return &Entry{
		From: now, Safe: now + 1, Deps: stamp.Vector{now - 1, 0, now - narrowTimes + 1}, Seq: 7, Origin: 7, Coordinator: 3,
		Key: []byte("key"), Record: Record{Version: stamp.Version{Time: now - 9, Rand: math.MaxUint64}, Value: []byte("value")},
	}
}

func TestRawHoldsEveryEntry(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Entry)
		plain  bool
	}{
		"a set":                {func(*Entry) {}, true},
		"with all its bits":    {func(e *Entry) { e.Packed, e.Homebound, e.Expires = true, true, stamp.Never }, true},
		"a delete":             {func(e *Entry) { e.Flags, e.Value = Dead, []byte{} }, true},
		"with no past":         {func(e *Entry) { e.Deps = stamp.Vector{} }, true},
		"with an old past":     {func(e *Entry) { e.Deps[2]-- }, true},
		"with a late past":     {func(e *Entry) { e.Deps[7] = e.From }, true},
		"with an old version":  {func(e *Entry) { e.Version.Time = e.From - versionLead }, true},
		"with one less old":    {func(e *Entry) { e.Version.Time = e.From - versionLead + 1 }, true},
		"with one that leads":  {func(e *Entry) { e.Version.Time = e.From + versionLead }, true},
		"with one further on":  {func(e *Entry) { e.Version.Time = e.From + versionLead + 1 }, true},
		"with no key or value": {func(e *Entry) { e.Key, e.Value = []byte{}, []byte{} }, true},
		"a fill":               {func(e *Entry) { e.Flags = Filled }, false},
		"with a history":       {func(e *Entry) { e.History = []byte{0} }, false},
		"a list":               {func(e *Entry) { e.Type = table.List }, false},
		"of no log":            {func(e *Entry) { e.Coordinator = 0 }, false},
		"the cluster's own":    {func(e *Entry) { e.Key = keyspace.RetainKey }, false},
		"with an early time":   {func(e *Entry) { e.From, e.Deps = 5, stamp.Vector{4} }, true},
	} {
		e := usualEntry()
		c.change(e)
		e.Hash = keyspace.Hash(e.Key)
		data := slices.Concat(AppendRaw([]byte("before"), e)[len("before"):], []byte("after"))
		r, rest, ok := CutRaw(data)
		if !ok || string(rest) != "after" || len(r) != len(FirstRaw(data)) || len(r) > RawBytes(e) {
			t.Fatalf("%s: cut %d bytes, and left %q", name, len(r), rest)
		}
		if got := r.Entry(); !reflect.DeepEqual(got, e) || r.Plain() != c.plain || r.Bytes() != e.Bytes() {
			t.Errorf("%s: got %+v, plain: %v; want %+v", name, got, r.Plain(), e)
		}
		for n := range len(r) {
			if _, _, ok := CutRaw(r[:n]); ok {
				t.Errorf("%s: %d of its %d bytes pass for an entry", name, n, len(r))
			}
		}
	}
}

// Whatever CutRaw passes can be read, and means what AppendRaw would have meant.
func FuzzCutRaw(f *testing.F) {
	rare := usualEntry()
	rare.History, rare.Expires, rare.Deps[1] = []byte{0}, 1, 1
	for _, sound := range [][]byte{AppendRaw(nil, usualEntry()), AppendRaw(nil, rare)} {
		for i := range 8 * len(sound) {
			damaged := append([]byte(nil), sound...)
			damaged[i/8] ^= 1 << (i % 8)
			f.Add(damaged)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r, _, ok := CutRaw(data)
		if !ok {
			return
		}
		again, _, ok := CutRaw(AppendRaw(nil, r.Entry()))
		if !ok || again.Plain() != r.Plain() || !reflect.DeepEqual(again.Entry(), r.Entry()) {
			t.Errorf("%x became %x", r, again)
		}
	})
}
