package upgrade

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/waypoint-cache/waypoint/internal/protocol/clock"
	"github.com/waypoint-cache/waypoint/internal/protocol/mixed"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// A batch of format 1 or 2 is frames: a kind (1 byte), a shard (2), a length (4) and a body. Each release
// read all that the ones before it had written, and appended to it, so one reader serves for them all.
// Go evaluates the calls in a literal from left to right, so the order of fields here is the format.

const frameHeadBytes = 7

var errMalformed = errors.New("malformed frame")

// bodies has a reader for each kind that a journal could hold. Each returns a wire.Message, or one of the types below.
var bodies = [math.MaxUint8 + 1]func(*reader) any{
	0: (*reader).logged,
	1: func(r *reader) any { return &wire.Acked{Through: r.uint(), Late: r.time()} },
	2: (*reader).meta,
	3: (*reader).state,
	4: func(*reader) any { return &wire.Cleared{} },
	17: func(r *reader) any {
		return &wire.ClockOffsets{Offsets: clock.Offsets{Wall: stamp.Time(r.fixed()), Boot: stamp.Time(r.fixed()), BootID: r.fixed()}}
	},
	18: func(r *reader) any { return &wire.Seals{Sealed: uint8(r.regionSet()), Final: r.vector()} },
	21: (*reader).history,
	22: func(r *reader) any {
		return &wire.Watermarks{Last: keyspace.Shard(r.below(1 << 16)), Watermark: r.vector()}
	},
	23: func(r *reader) any { return &wire.Restarted{Restarts: list(r, r.restart), Depended: r.vector()} },
	24: func(r *reader) any {
		return &wire.Witnessed{Nodes: list(r, func() wire.NodeReach { return wire.NodeReach{Node: r.node(), Reached: r.time()} })}
	},
	25: func(r *reader) any { return &wire.Destroyed{Times: r.intervalsByRegion()} },
	26: func(r *reader) any { return &wire.Proposed{Names: list(r, r.time)} },
	27: (*reader).scopes,
	28: func(r *reader) any { return &wire.Dictionary{Content: r.bytes(pack.MaxDictionaryBytes)} },
	31: func(r *reader) any { return &wire.OldRestarts{Restarts: list(r, r.restart)} },
	32: func(r *reader) any {
		return &wire.Mixed{Prefixes: list(r, func() mixed.Prefix { return mixed.Prefix(r.fixed()) })}
	},
	33: func(r *reader) any {
		m := new(wire.Crossed)
		m.Entry, m.Limit, m.Highest, m.Since, m.Stable = r.entry(0), r.version(), r.version(), r.time(), r.time()
		return m
	},
}

// eachFrame gives a batch's frames to take. Each points into the batch, and is good only during the call.
func (r *reader) eachFrame(batch []byte, take func(shard keyspace.Shard, frame any)) error {
	for len(batch) > 0 {
		if len(batch) < frameHeadBytes {
			return errMalformed
		}
		kind, shard, size := batch[0], binary.LittleEndian.Uint16(batch[1:]), int(binary.LittleEndian.Uint32(batch[3:]))
		if batch = batch[frameHeadBytes:]; bodies[kind] == nil || size > len(batch) {
			return fmt.Errorf("%w: kind %d, %d bytes", errMalformed, kind, size)
		}
		*r = reader{data: batch[:size], spare: r.spare}
		frame := bodies[kind](r)
		if !r.done() {
			return fmt.Errorf("%w: %T", errMalformed, frame)
		}
		take(keyspace.Shard(shard), frame)
		batch = batch[size:]
	}
	return nil
}

// logged is a wire.Logged whose entries can still be changed.
type logged struct {
	origin     stamp.Region
	log        int
	prev, last uint64
	entries    []*mvcc.Entry
}

func (r *reader) logged() any {
	m := &logged{origin: r.region(), log: int(r.below(replicas))}
	m.prev, m.last, m.entries = r.run()
	return m
}

// meta is a wire.Meta with a field that only the first release set.
type meta struct {
	wire.Meta
	// sealed has the retired regions, to which that release gave no final time.
	sealed topology.RegionSet
}

func (r *reader) meta() any {
	m := &meta{Meta: wire.Meta{
		Identity: r.identity(), Ceiling: r.time(), Marks: r.marks(), OwnLast: r.uint(),
		Horizon: r.vector(), Gap: r.gap(), Stable: r.time(), Purged: r.time(),
	}}
	owesSalvage := r.time() != 0 // the first release's way to say that there are strays
	m.Strays, m.Era, m.sealed = r.epochs(), r.time(), r.regionSet()
	for region := range regions {
		if owesSalvage && m.Marks[region].Loss.At != 0 {
			m.Strays[region] = 1
		}
	}
	return m
}

func (r *reader) state() any {
	m := &wire.State{
		Step: r.fixed(), Life: r.fixed(), Cursor: r.uint(), Marks: r.marks(),
		Horizon: r.vector(), Gap: r.gap(), Stable: r.time(), Purged: r.time(),
	}
	r.time() // as in a Meta, but no replay used it
	m.Strays, m.Entries = r.epochs(), r.unsettled()
	m.Records = list(r, func() (kr wire.KeyRecord) {
		kr.Key, kr.Record = r.record()
		return kr
	})
	list(r, func() (lostFill struct{}) { // the first release listed those
		_, _, _ = r.bytes(keyspace.MaxKeyBytes), r.version(), r.vector()
		return lostFill
	})
	if len(r.data) > 0 {
		r.flags(&m.Forgot)
	}
	return m
}

func (r *reader) node() topology.NodeID { return topology.NodeID(r.below(math.MaxInt32)) }

func (r *reader) regionSet() topology.RegionSet { return topology.RegionSet(r.below(1 << regions)) }

func (r *reader) positions() wire.Positions { return wire.Positions{r.uint(), r.uint(), r.uint()} }

func (r *reader) epochs() (e wire.Epochs) {
	for region := range regions {
		e[region] = r.uint()
	}
	return e
}

func (r *reader) intervalsByRegion() (all [stamp.MaxRegions]stamp.Intervals) {
	for region := range regions {
		all[region] = r.intervals()
	}
	return all
}

func (r *reader) restart() wire.Restart {
	return wire.Restart{Name: r.time(), Reached: r.time(), Depended: r.vector()}
}

func (r *reader) identity() (id wire.Identity) {
	id.Replica = int(r.below(replicas))
	for i := range replicas {
		id.Members[i] = wire.Member{Node: r.node(), Inc: r.fixed(), Founder: r.uint()&1 != 0}
	}
	id.Earlier, id.Served = list(r, r.fixed), r.uint()
	var pledged, solid bool // releases up to 6069996 kept no track of evictions, and left solid unset
	r.flags(&id.Complete, &id.Survivor, &pledged, &solid, &id.Remembers)
	id.Holes = !solid
	for i := 0; pledged && i < replicas; i++ {
		id.Pledged[i] = r.positions()
	}
	return id
}

func (r *reader) marks() (marks wire.Marks) {
	for region := range regions {
		marks[region] = wire.Mark{Epoch: r.uint(), Held: r.positions(), Watermark: r.time(), Loss: r.loss()}
	}
	return marks
}

func (r *reader) loss() (loss wire.Loss) {
	if loss.At = r.time(); loss.At == 0 {
		return loss
	}
	loss.Recovered = r.time()
	// The epoch's top bits say which of the later releases' fields follow.
	const hides, until, destroyed, spares = 1 << 63, 1 << 62, 1 << 61, 1 << 60
	word := r.uint()
	loss.Epoch = word % spares
	if word&destroyed != 0 {
		loss.Destroyed = r.interval()
	}
	loss.Until, loss.Hides, loss.Spares = r.timeIf(word&until != 0), r.timeIf(word&hides != 0), r.timeIf(word&spares != 0)
	loss.Held = r.positions()
	return loss
}

func (r *reader) timeIf(present bool) stamp.Time {
	if !present {
		return 0
	}
	return r.time()
}

// gap reads an end for each region or, from earlier releases, one vector that ends every part.
func (r *reader) gap() (g wire.Gap) {
	const endsFollow = 1 << regions // it begins no vector
	g.Low = r.vector()
	word := r.uint()
	high := r.vectorOf(word)
	for region := range regions {
		if word == endsFollow {
			g.Ends[region] = r.vector()
		} else if g.Low[region] != 0 {
			g.Ends[region] = high
		}
	}
	return g
}

func (r *reader) history() any {
	m := new(wire.History)
	for region := range regions {
		for j := range replicas {
			m.Lineages[region][j] = list(r, func() wire.Branch { return wire.Branch{After: r.uint(), Name: r.name()} })
		}
	}
	const audited, ended, refused, unproved, barred = 1 << regions, 2 << regions, 4 << regions, 8 << regions, 16 << regions
	word := r.below(2 * barred)
	m.Forked, m.Unproved = uint8(word), word&unproved != 0
	m.Doubts, m.Ceiling, m.Uptime, m.Audited = r.doubts(), r.time(), r.intervals(), r.timeIf(word&audited != 0)
	if word&ended != 0 {
		m.End = wire.End{Reached: r.time(), Attended: r.time(), Coordinated: r.time(), Whole: r.uint()&1 != 0}
	}
	if word&refused != 0 {
		m.Refused = r.intervalsByRegion()
	}
	m.Bar = r.timeIf(word&barred != 0)
	return m
}

func (r *reader) doubts() wire.Doubts {
	d := wire.Doubts{Outages: r.intervals(), Margins: r.intervals(), Unwitnessed: r.intervals(), Known: r.time(), Restarted: r.time()}
	var more, restored bool
	r.flags(&d.Provisional, &d.Copied, &d.Unasked, &d.Unproved, &d.Unheard, &more, &restored)
	if d.RestoredAt = r.timeIf(restored); more {
		d.Absent, d.Forsaken = r.node(), r.intervals()
	}
	return d
}

func (r *reader) prefix() string { return string(r.bytes(topology.MaxPrefixBytes)) }

func (r *reader) scope() topology.Scope {
	return topology.Scope{Prefix: r.prefix(), Regions: r.regionSet()}
}

func (r *reader) scopes() any {
	t := new(topology.Scopes)
	t.Version.Step, t.Version.Term = r.uint(), r.uint()
	t.List, t.Sets, t.Founding, t.Change = list(r, r.scope), list(r, r.regionSet), list(r, r.regionSet), r.scope()
	var lossy, hasNarrow, hasHomes, movesHomes, hasHalts bool
	if r.flags(&t.Fenced, &lossy, &hasNarrow, &hasHomes, &movesHomes, &hasHalts); hasHomes {
		t.Homes = r.homes(hasHalts)
	}
	if movesHomes {
		t.NextHomes = new(r.homes(hasHalts))
	}
	if lossy {
		t.Losses = list(r, func() (loss topology.LeftLoss) {
			loss.Prefix, loss.Gone, loss.At = r.prefix(), r.regionSet(), r.time()
			for region := range regions {
				loss.Outages[region] = r.intervals()
				if narrow := &loss.Narrow[region]; hasNarrow {
					narrow.At, narrow.Recovered, narrow.End = r.time(), r.time(), r.time()
				}
			}
			return loss
		})
	}
	return &wire.Scopes{Table: t}
}

// homes reads a table. Those of 2ca5181a have no halts.
func (r *reader) homes(hasHalts bool) (h topology.Homes) {
	if h.Epoch, h.Resumed = r.uint(), r.vector(); hasHalts {
		h.Accepted, h.GivenUp = r.time(), r.vector()
	}
	h.List = list(r, func() (rule topology.Home) {
		rule.Prefix, rule.Set, rule.Region = r.prefix(), r.regionSet(), r.region()
		for region := range regions {
			rule.Since[region] = r.uint()
		}
		if hasHalts {
			rule.Follows, rule.FirstID, rule.Halt.At, rule.Halt.Region = r.uint()&1 != 0, r.time(), r.time(), r.region()
		}
		return rule
	})
	return h
}
