package upgrade

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/mixed"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/wal"
)

// converted puts each frame through a Batches of its own, which has only the last one's State. It lists what comes out.
func converted(t *testing.T, frames ...any) (all []string) {
	cluster := &topology.Map{Regions: [stamp.MaxRegions]*topology.Region{{}}}
	b := NewBatches(cluster)
	var out []byte
	for _, frame := range frames {
		b.put(1, frame)
		out = append(out, b.out.Take()...)
		state := b.State()
		b = NewBatches(cluster)
		testutil.NoError(t, b.SetState(state))
	}
	out = append(out, b.End()...)
	for reader := new(wire.Reader); len(out) > 0; {
		var shard keyspace.Shard
		var m wire.Message
		var err error
		shard, m, out, err = reader.Next(out)
		testutil.NoError(t, err)
		switch m.(type) {
		case *wire.Mixed, *wire.Unsealed:
			all = append(all, fmt.Sprintf("%T%v of %d", m, m, shard))
		default:
			all = append(all, fmt.Sprintf("%T", m))
		}
	}
	return all
}

func loggedSet(deps stamp.Vector) *logged {
	set := &mvcc.Entry{From: 9, Safe: 9, Seq: 1, Deps: deps, Key: []byte("fare"), Record: mvcc.Record{Version: stamp.Version{Time: 9}, Value: []byte("399")}}
	return &logged{last: 1, entries: []*mvcc.Entry{set}}
}

func TestWhatAConversionAdds(t *testing.T) {
	const every, unsealed = "*wire.Mixed&{[0]} of 0", "*wire.Unsealed&{2} of 1"
	for name, c := range map[string]struct {
		frames []any
		want   []string
	}{
		"a value with no prefix ahead of it mixes all, once": {
			[]any{loggedSet(stamp.Vector{}), loggedSet(stamp.Vector{})}, []string{every, "*wire.Logged", "*wire.Logged"}},
		"one with its prefix does not": {
			[]any{&wire.Mixed{Prefixes: []mixed.Prefix{7}}, loggedSet(stamp.Vector{})}, []string{"*wire.Mixed&{[7]} of 1", "*wire.Logged"}},
		"a seal ends with the journal": {
			[]any{&meta{sealed: 2}, &meta{sealed: 2}}, []string{"*wire.Meta", "*wire.Meta", unsealed}},
		"or where a later release took that over": {
			[]any{&meta{sealed: 2}, &meta{}, &meta{}}, []string{"*wire.Meta", unsealed, "*wire.Meta", "*wire.Meta"}},
	} {
		if got := converted(t, c.frames...); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestOnlyTheFirstReleaseLosesDependenciesOnNoRegion(t *testing.T) {
	heard := &meta{Meta: wire.Meta{Marks: wire.Marks{1: {Watermark: 5}}}}
	first, later := loggedSet(stamp.Vector{3, 4, 5}), loggedSet(stamp.Vector{3, 4, 5})
	converted(t, heard, first, &wire.ClockOffsets{}, later)
	if a, b := first.entries[0].Deps, later.entries[0].Deps; a != (stamp.Vector{3, 4}) || b != (stamp.Vector{3, 4, 5}) {
		t.Errorf("they depend on %v and %v", a, b)
	}
}

// weigher notes the most memory that is in use at every hundredth batch.
type weigher struct {
	*leftovers
	*Batches
	batches int
	most    uint64
}

func liveBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func (w *weigher) Convert(batch []byte) ([]byte, error) {
	if w.batches++; w.batches%100 == 0 {
		w.most = max(w.most, liveBytes())
	}
	return w.Batches.Convert(batch)
}

func TestALongJournalIsConvertedInLittleMemory(t *testing.T) {
	const batches, mostBytes = 800, 4 << 20
	dir := oldJournal(t, slices.Repeat([][]byte{oldSets(100, 1000)}, batches)...)
	before, w := liveBytes(), &weigher{leftovers: &leftovers{shared: t.TempDir()}, Batches: NewBatches(new(topology.Map))}
	if _, err := wal.Convert(dir, w); err != nil || w.batches != 2*batches || w.most > before+mostBytes {
		t.Errorf("%d batches took %d bytes: %v", w.batches, w.most-before, err)
	}
	expectUpgrade(t, dir, w.shared, false, batches)
}
