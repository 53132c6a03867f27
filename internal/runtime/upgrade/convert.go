package upgrade

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/mixed"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Batches converts the batches of one journal, which it must be given in order. It remembers a few
// bytes for each shard, and nothing for a key.
type Batches struct {
	in  reader
	out wire.Writer
	// raws and rawBytes have the last run's entries.
	raws     []mvcc.Raw
	rawBytes []byte
	state
}

type state struct {
	// Known has the cluster's regions, and those that the journal has had a watermark of.
	Known topology.RegionSet
	// PastFirstRelease is set by the first wire.ClockOffsets. The first release wrote none, and
	// later ones write one ahead of any entry.
	PastFirstRelease bool
	// Sealed has that field of each shard's last meta, unless it was zero.
	Sealed map[keyspace.Shard]topology.RegionSet
	// MarksHints is set by the first wire.Mixed. Releases that mark hints write one ahead of a checkpoint's values.
	MarksHints bool
	// MixesAny and MixesEvery describe the mixed prefixes so far.
	MixesAny, MixesEvery bool
}

// NewBatches is for a journal of the given cluster.
func NewBatches(cluster *topology.Map) *Batches {
	b := &Batches{state: state{Sealed: map[keyspace.Shard]topology.RegionSet{}}}
	for r, region := range &cluster.Regions {
		if region != nil {
			b.Known |= 1 << r
		}
	}
	return b
}

// Convert returns a batch in today's format, which is good until the next call.
func (b *Batches) Convert(batch []byte) ([]byte, error) {
	err := b.in.eachFrame(batch, b.put)
	return b.out.Take(), err
}

// End returns what must follow the last batch, which may be nothing.
func (b *Batches) End() []byte {
	for _, shard := range slices.Sorted(maps.Keys(b.Sealed)) {
		b.unseal(shard)
	}
	return b.out.Take()
}

// State returns all that b remembers.
func (b *Batches) State() []byte {
	text, err := json.Marshal(b.state)
	if err != nil {
		panic(err) // it holds nothing that JSON refuses
	}
	return text
}

// SetState is the reverse of State.
func (b *Batches) SetState(text []byte) error {
	b.state = state{}
	return json.Unmarshal(text, &b.state)
}

func (b *Batches) put(shard keyspace.Shard, frame any) {
	switch m := frame.(type) {
	case *logged:
		b.MendEntries(m.entries)
		b.raws, b.rawBytes = b.raws[:0], b.rawBytes[:0]
		for _, e := range m.entries {
			start := len(b.rawBytes)
			b.rawBytes = mvcc.AppendRaw(b.rawBytes, e)
			b.raws = append(b.raws, b.rawBytes[start:])
		}
		frame = &wire.Logged{Origin: m.origin, Log: m.log, Run: wire.Run{Prev: m.prev, Last: m.last, Entries: b.raws}}
	case *wire.State:
		b.MendState(m)
	case *meta:
		b.noteMeta(shard, m)
		frame = &m.Meta
	case *wire.ClockOffsets:
		b.PastFirstRelease = true
	case *wire.Mixed:
		b.MarksHints, b.MixesAny = true, b.MixesAny || len(m.Prefixes) > 0
		b.MixesEvery = b.MixesEvery || slices.Contains(m.Prefixes, mixed.Every)
	}
	b.out.Put(shard, frame.(wire.Message))
}

func (b *Batches) noteMeta(shard keyspace.Shard, m *meta) {
	for r := range m.Marks {
		if m.Marks[r].Watermark != 0 {
			b.Known |= 1 << r
		}
	}
	if m.sealed != 0 {
		b.Sealed[shard] = m.sealed
	} else if b.Sealed[shard] != 0 { // here the journal changed hands
		b.unseal(shard)
	}
}

// unseal undoes what the first release did to retired regions. It showed all their writes, and let the horizon
// run on with the clock. The survivors can then agree on final times, as for any retired region.
func (b *Batches) unseal(shard keyspace.Shard) {
	b.out.Put(shard, &wire.Unsealed{Regions: b.Sealed[shard]})
	delete(b.Sealed, shard)
}

// MendState is what Convert does to a step of a copy or a checkpoint.
func (b *Batches) MendState(m *wire.State) {
	giveHistories(m)
	b.MendEntries(m.Entries)
	for i := range m.Records {
		b.mendRecord(m.Records[i].Key, &m.Records[i].Record, !b.MarksHints)
	}
}

// MendEntries is what Convert does to entries. It drops the first release's dependencies on regions that do not exist. It took such tokens,
// and their writes never became visible. A region that a later entry names may be one that the node has yet to hear of.
func (b *Batches) MendEntries(entries []*mvcc.Entry) {
	for _, e := range entries {
		for r := 0; !b.PastFirstRelease && r < regions; r++ {
			if b.Known&(1<<r) == 0 {
				e.Deps[r] = 0
			}
		}
		b.mendRecord(e.Key, &e.Record, false)
	}
}

// mendRecord marks a hint of a release that did not. Those kept no note of which rows and deletes depend on
// a value either, so the first value mixes every prefix. A later release that took a hint for a value did so too.
func (b *Batches) mendRecord(key []byte, r *mvcc.Record, surelyUnmarked bool) {
	if !b.MarksHints || b.MixesEvery {
		mvcc.MarkReleasedHint(r, surelyUnmarked)
	}
	if !b.MixesAny && r.Flags&mvcc.Dead == 0 && !keyspace.Reserved(key) && wire.IsWritten(key, r) {
		b.MixesAny, b.MixesEvery = true, true
		b.out.Put(0, &wire.Mixed{Prefixes: []mixed.Prefix{mixed.Every}})
	}
}
