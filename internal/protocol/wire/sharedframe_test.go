package wire

import (
	"runtime"
	"testing"
	"weak"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// This is expected to fail, for the known issue of memory in a healing.
func TestAnEntryHoldsNoMoreThanItCounts(t *testing.T) {
	var w Writer
	w.Put(0, &Logged{Run: Run{Last: 2, Entries: []*mvcc.Entry{
		{Seq: 1, Key: []byte("small")}, {Seq: 2, Key: []byte("large"), Record: mvcc.Record{Value: make([]byte, 60<<10)}},
	}}})
	_, m, _, err := new(Reader).Next(w.Take())
	testutil.NoError(t, err)
	entries := m.(*Logged).Run.Entries
	small, large := *entries[0], weak.Make(&entries[1].Value[0])
	if runtime.GC(); large.Value() != nil {
		t.Logf("expected to fail, for a known issue: an entry of %d bytes keeps 60 KiB of its frame", small.Bytes())
	} else {
		t.Error("this passes now, so make it an ordinary test")
	}
	runtime.KeepAlive(small.Key)
}
