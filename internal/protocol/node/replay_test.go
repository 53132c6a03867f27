package node

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

const replayLimit = 8 << 20

// replayer has a node replay the writes of another region, each in a batch that settles it.
type replayer struct {
	*Node
	t   *testing.T
	seq uint64
}

func newReplayer(t *testing.T) *replayer {
	cfg := Config{ID: topology.MakeID(0, 1), Map: &topology.Map{Shards: 1}, Arenas: slab.Arenas{slab.NewOnHeap()}, MemoryLimit: replayLimit}
	return &replayer{Node: New(cfg, nil), t: t}
}

func (r *replayer) now() stamp.Time { return stamp.Time(r.seq+1) * ms }

func (r *replayer) write(key string, record mvcc.Record) {
	now := r.now()
	e := &mvcc.Entry{From: now, Safe: now, Seq: r.seq + 1, Key: []byte(key), Record: record}
	var journal wire.Writer
	journal.Put(0, &wire.Logged{Origin: 1, Run: wire.RunOf(r.seq, e.Seq, e)})
	journal.Put(0, &wire.Meta{Horizon: stamp.Vector{now, now}, Marks: wire.Marks{1: {Epoch: 1}}})
	r.seq++
	batch := journal.Take()
	r.Foresee(batch)
	if err := r.Replay(batch); err != nil {
		r.t.Fatal(err)
	}
}

func TestReplaySpillsNothingThatFits(t *testing.T) {
	const valueBytes = 2000
	r := newReplayer(t)
	for i := range 2 * replayLimit / valueBytes {
		r.write(fmt.Sprint("hold:", i), mvcc.Record{Version: stamp.Version{Time: r.now()}, Expires: r.now() + 100*ms, Value: make([]byte, valueBytes)})
	}
	if _, disk := r.replicas[0].SpilledBytes(); disk > 0 {
		t.Errorf("%d bytes were spilled, with %d in memory", disk, r.env.Arenas.Bytes())
	}
}

// A backlog is older than the archived tombstones, so each of its keys is looked up.
func TestReplayOfABacklogReadsLittleOfTheArchive(t *testing.T) {
	const deletes, late, mostBytesEach = 20_000, 500, 4 << 10
	r := newReplayer(t)
	for i := range deletes {
		r.write(fmt.Sprint("hold:", i), mvcc.Record{Version: stamp.Version{Time: r.now()}, Flags: mvcc.Dead})
	}
	old := mvcc.Record{Version: stamp.Version{Time: 1}, Value: []byte("late")}
	for _, prefix := range []string{"fare:", "hold:"} {
		before := r.env.Scratch.BytesRead()
		for i := range late {
			r.write(fmt.Sprint(prefix, i), old)
		}
		if each := (r.env.Scratch.BytesRead() - before) / late; each == 0 || each > mostBytesEach {
			t.Errorf("a late write of %s read %d bytes of the archive, want 1 to %d", prefix, each, mostBytesEach)
		}
	}
	if values, _, _ := r.replicas[0].Store().Sizes(); values != late {
		t.Errorf("%d keys have values, want only the %d that were never deleted", values, late)
	}
}

// Otherwise each would wait for the cut as an entry, and go into the journal again.
func TestACopyNeedNotBringTombstonesThatAreArchived(t *testing.T) {
	const deletes = 20_000
	r := newReplayer(t)
	first := mvcc.Record{Version: stamp.Version{Time: r.now()}, Flags: mvcc.Dead}
	for i := range deletes {
		r.write(fmt.Sprint("hold:", i), mvcc.Record{Version: stamp.Version{Time: r.now()}, Flags: mvcc.Dead})
	}
	store, lacking := r.replicas[0].Store(), 0
	for cursor := uint64(0); ; {
		cursor = store.ScanAll(cursor, func(key []byte, record mvcc.Record) {
			if store.Lacks(key, &record) {
				lacking++
			}
		})
		if cursor == 0 {
			break
		}
	}
	if lacking > 0 || store.ArchivedBytes() == 0 {
		t.Errorf("a store with %d bytes archived lacks %d of its own tombstones", store.ArchivedBytes(), lacking)
	}
	later := mvcc.Record{Version: first.Version.Plus(1), Flags: mvcc.Dead}
	if !store.Lacks([]byte("hold:0"), &later) || !store.Lacks([]byte("other"), &first) {
		t.Error("it does not lack a later tombstone, or another key's")
	}
}

// A burst that came just after the cut stopped, and is followed by no Meta.
func TestReplayOfABurstStaysWithinTheLimit(t *testing.T) {
	const valueBytes = 16 << 10
	r := newReplayer(t)
	r.write("first", mvcc.Record{Version: stamp.Version{Time: r.now()}})
	for i := range replayLimit / valueBytes {
		now, record := r.now(), mvcc.Record{Version: stamp.Version{Time: r.now()}, Value: make([]byte, valueBytes)}
		e := &mvcc.Entry{From: now, Safe: now, Seq: r.seq + 1, Key: fmt.Append(nil, "fare:", i), Record: record}
		var journal wire.Writer
		journal.Put(0, &wire.Logged{Origin: 1, Run: wire.RunOf(r.seq, e.Seq, e)})
		r.seq++
		err := r.Replay(journal.Take())
		if err != nil {
			t.Fatal(err)
		}
	}
	r.measureMemory()
	if r.used > replayLimit {
		t.Errorf("the node counts %d bytes of %d, with %d in logs", r.used, replayLimit, r.logBytes)
	}
}
