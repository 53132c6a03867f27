package replica

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// rewritten has what a checkpoint had written of a replica when a crash cut it short. The
// checkpoint walks the store again, and leaves out exactly those records and entries. So it needs
// no cursor, which would mean something else after a replay.
type rewritten struct {
	// name is the checkpoint's, or zero.
	name    uint64
	digests []digest
}

// digest stands for all of a record or an entry. Its seeds are secret, so none can be crafted.
type digest [2]uint64

var digestSeeds = [len(digest{})]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func digestOf(e *mvcc.Entry) (d digest) {
	head := make([]byte, 0, 192)
	for _, t := range e.Deps {
		head = binary.LittleEndian.AppendUint64(head, uint64(t))
	}
	for _, n := range [...]uint64{uint64(e.From), uint64(e.Safe), e.Seq, uint64(e.Version.Time), e.Version.Rand, uint64(e.Expires)} {
		head = binary.LittleEndian.AppendUint64(head, n)
	}
	type whole struct {
		head, key, value, history        uint64
		origin, coordinator, flags, kind uint8
		packed, homebound                bool
	}
	for i, seed := range digestSeeds {
		d[i] = maphash.Comparable(seed, whole{
			maphash.Bytes(seed, head), maphash.Bytes(seed, e.Key), maphash.Bytes(seed, e.Value), maphash.Bytes(seed, e.History),
			uint8(e.Origin), e.Coordinator, e.Flags, uint8(e.Type), e.Packed, e.Homebound,
		})
	}
	return d
}

// digestOfRecord is no entry's, since each of those has a stamp.
func digestOfRecord(r *wire.KeyRecord) digest {
	return digestOf(&mvcc.Entry{From: -1, Key: r.Key, Record: r.Record})
}

func compareDigests(a, b digest) int { return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1])) }

// replay follows the journal's States. A checkpoint that began the journal is never resumed.
func (w *rewritten) replay(m *wire.State, beganJournal bool) {
	switch {
	case m.Step == checkpointName && !beganJournal:
		*w = rewritten{name: m.Life}
	case m.Step == checkpointName, m.Step == checkpointEnd, m.Step == checkpointBroken:
		w.forget()
	case w.name != 0:
		for _, e := range m.Entries {
			w.digests = append(w.digests, digestOf(e))
		}
		for i := range m.Records {
			w.digests = append(w.digests, digestOfRecord(&m.Records[i]))
		}
	}
}

// resume must come between the replay and leaveOut.
func (w *rewritten) resume() { slices.SortFunc(w.digests, compareDigests) }

func (w *rewritten) forget() { *w = rewritten{} }

// leaveOut drops from a step of the named checkpoint what that has already.
func (w *rewritten) leaveOut(step *wire.State, name uint64) {
	if w.name == name && len(w.digests) > 0 {
		step.Entries = slices.DeleteFunc(step.Entries, func(e *mvcc.Entry) bool { return w.has(digestOf(e)) })
		step.Records = slices.DeleteFunc(step.Records, func(r wire.KeyRecord) bool { return w.has(digestOfRecord(&r)) })
	}
	if w.name != name || step.Step == checkpointEnd {
		w.forget()
	}
}

func (w *rewritten) has(d digest) bool {
	_, found := slices.BinarySearchFunc(w.digests, d, compareDigests)
	return found
}
