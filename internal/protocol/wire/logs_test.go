package wire

import (
	"bytes"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestARunSurvivesBeingFrozenAndJournalled(t *testing.T) {
	for _, size := range []int{10, 100 << 10} {
		sent := &mvcc.Entry{From: 500, Safe: 600, Deps: stamp.Vector{400, 0, 300}, Seq: 8, Key: []byte("key")}
		sent.Value = bytes.Repeat([]byte{7}, size)
		ship := &Append{Watermark: 9000}
		ship.Runs[1] = RunOf(6, 9, sent)
		var frozen Frozen
		frozen.Freeze(ship)

		var link, journal Writer
		link.Put(3, &frozen)
		batch := link.Take()
		_, m, _, err := new(Reader).Next(batch)
		if err != nil {
			t.Fatal(err)
		}
		received := m.(*Append).Runs[1]
		journal.Put(3, &Logged{Log: 1, Run: received})
		clear(batch)
		if _, m, _, err = new(Reader).Next(journal.Take()); err != nil {
			t.Fatal(err)
		}
		run := m.(*Logged).Run
		if e := run.Entries[0].Entry(); run.Prev != 6 || run.Last != 9 || e.Seq != 8 || e.From != 500 || e.Safe != 600 || e.Deps != sent.Deps ||
			e.Hash != keyspace.Hash(sent.Key) || !bytes.Equal(e.Key, sent.Key) || !bytes.Equal(e.Value, sent.Value) {
			t.Errorf("a value of %d bytes came back in (%d, %d] as %+v", size, run.Prev, run.Last, e)
		}
	}
}
