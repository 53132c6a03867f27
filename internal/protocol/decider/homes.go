package decider

import (
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// When a key's home moves, the old home publishes a release, after which no batch of its own has the key.
// The heir decides nothing of the key until it reflects that release and has indexed the receipts before it.
//
// A shard that may have lost decisions could grant a hold twice. So it decides and releases nothing
// until an operator says so, and it then refuses the IDs from before the loss, whose receipts may be gone.
// The same goes for the heir of a region that was retired before it had released, in whatever way.

// estate is what a turn has taken over from other deciders, and from what it has read.
type estate struct {
	legacies [stamp.MaxRegions]legacy
	// past covers the legacies.
	past stamp.Vector
	// shown covers the entries of the group's logs that the turn's replies may tell of.
	shown wire.Positions
}

// legacy is what one earlier home has left.
type legacy struct {
	// epoch is the last that it has released. That of a region whose history has ended is the greatest.
	epoch uint64
	// lostAt is its last loss before that, and goneAt when an operator gave up its decisions.
	lostAt, goneAt stamp.Time
}

// title says whether this region may decide the keys of one of its rules.
type title struct {
	// clear says that it may. If not, halted says that only an operator's word on region awaits can change that.
	clear, halted bool
	awaits        stamp.Region
	// lostAt is the last loss that may have left stray results, and firstID the time of the first ID that is good.
	lostAt, firstID stamp.Time
}

var noHomes topology.Homes

func (d *Decider) homes() *topology.Homes {
	if d.Env.Scopes == nil {
		return &noHomes
	}
	return &d.Env.Scopes.Homes
}

// Halted reports whether the shard waits for an operator's word on its last loss.
func (d *Decider) Halted() bool { return d.homes().Awaits(d.LostAt()) }

// InUse reports whether anybody is known to need the shard's decisions in this region.
func (d *Decider) InUse() bool {
	return d.asked || d.used || d.homes().Owed(d.Regions, d.home) != 0
}

// LostAt returns the time of that loss, or zero.
func (d *Decider) LostAt() stamp.Time {
	return max(d.Replica.LostAt(), d.Replica.RestoredAt(), d.turn.last.LostAt)
}

func (d *Decider) owesRelease(last *wire.Succession) bool {
	homes, released := d.homes(), last.Released
	if len(homes.List) == 0 || d.Halted() || homes.Epoch < last.Epoch {
		return false
	}
	if max(d.Replica.LostAt(), d.turn.last.LostAt) > last.LostAt {
		released = 0
	}
	return homes.Owed(d.Regions, d.home) > released
}

// giveNotice tells the heirs if a halt keeps their release back. They hear of losses anyway, but not of a start from copies.
func (d *Decider) giveNotice(last *wire.Succession) {
	at := d.Replica.RestoredAt()
	if at == d.noticed || !d.homes().Awaits(at) || d.homes().Owed(d.Regions, d.home) <= last.Released || d.noticeOf(d.home) >= at {
		return
	}
	d.noticed = at
	record := mvcc.Record{Version: stamp.Version{Time: d.Replica.Clock()}}
	d.log(reservedKey(noticeClass, d.home), record, &wire.Proposal{Succession: wire.Succession{LostAt: at}}, stamp.Vector{})
}

// noticeOf returns the time of the last halt that region r has given notice of, or zero.
func (d *Decider) noticeOf(r stamp.Region) stamp.Time {
	return wire.ProposalHead(d.Replica.Highest(reservedKey(noticeClass, r)).Value).LostAt
}

// release logs that of the batch which is being published, or else leaves it to the next.
//
// It depends on the batch's proposal, and so on all earlier results and receipts. Its place in the log would
// not do: a replica of the heir may commit it again in its own name, and that keeps only the dependencies.
func (d *Decider) release(b *wire.Proposal) {
	found := d.Replica.Read(d.proposalKey)
	if found == nil || found.Record.Version != d.turn.ballot.Plus(d.turn.proposals) {
		b.Released = 0
		return
	}
	past := b.Past
	past.Raise(d.home, found.Past[d.home])
	record := mvcc.Record{Version: stamp.Version{Time: b.Time, Rand: b.Number}}
	d.log(reservedKey(releaseClass, d.home), record, &wire.Proposal{Succession: b.Succession}, past)
}

// afterLoss returns the batch to go on from. It drops an open one, which may rest on what is lost. Its
// number lies above those of all lost batches, since none took less than a microsecond.
func afterLoss(last *wire.Succession, lostAt stamp.Time) wire.Proposal {
	number := max(last.Number, uint64(lostAt))
	return wire.Proposal{Succession: wire.Succession{Number: number, Oldest: number + 1, Epoch: last.Epoch, LostAt: lostAt, Unused: last.Unused}}
}

func (d *Decider) titleTo(rule *topology.Home, b *batch) title {
	if d.Halted() {
		return title{halted: true, awaits: d.home}
	}
	return d.titleInherited(rule, b)
}

// titleInherited leaves out this region's own halt.
func (d *Decider) titleInherited(rule *topology.Home, b *batch) title {
	if d.homes().Awaits(rule.Halt.At) {
		return title{halted: true, awaits: rule.Halt.Region}
	}
	t := title{clear: true, lostAt: b.LostAt, firstID: max(rule.FirstID, rule.Halt.At)}
	for r, since := range rule.Since {
		r, left := stamp.Region(r), &d.turn.estate.legacies[r]
		if since == 0 || r == d.home {
			continue
		}
		if left.epoch < since && !d.inherit(r, since, b) {
			halt := d.unreleased(rule)
			return title{halted: halt.At != 0, awaits: halt.Region}
		}
		t.lostAt, t.firstID = max(t.lostAt, left.lostAt), max(t.firstID, left.goneAt)
	}
	t.firstID = max(t.firstID, t.lostAt) + nodeview.MaxLead
	return t
}

// unreleased returns the loss that keeps an earlier home from releasing a rule's keys, or zero.
func (d *Decider) unreleased(rule *topology.Home) topology.Halt {
	for r, since := range rule.Since {
		r := stamp.Region(r)
		if since == 0 || r == rule.Region {
			continue
		}
		if halt := d.haltOf(r); halt.At != 0 && d.releasedBy(r) < since {
			return halt
		}
	}
	return topology.Halt{}
}

// releasedBy returns the last epoch that region r is known to have released.
func (d *Decider) releasedBy(r stamp.Region) uint64 {
	return wire.ProposalHead(d.Replica.Highest(reservedKey(releaseClass, r)).Value).Released
}

// awaitsRelease reports whether an earlier home that is still live has yet to release a rule's keys.
func (d *Decider) awaitsRelease(rule *topology.Home) bool {
	for r := range d.Env.Map.LiveIn(d.Regions) {
		if r != d.home && d.releasedBy(r) < rule.Since[r] {
			return true
		}
	}
	return false
}

// haltOf returns the loss that region r's part of the shard is known to wait on, or zero.
func (d *Decider) haltOf(r stamp.Region) topology.Halt {
	lostAt := max(d.Replica.LostIn(r), d.noticeOf(r))
	switch homes := d.homes(); {
	case r == d.home && d.Halted():
		return topology.Halt{At: d.LostAt(), Region: r}
	case homes.Unreleasing(r, d.Env.Map):
		return topology.Halt{At: d.Env.Now, Region: r}
	case d.Env.Map.Live(r) && homes.Awaits(lostAt):
		return topology.Halt{At: lostAt, Region: r}
	}
	return topology.Halt{}
}

// Bereft reports whether some keys of this region wait for an operator, since an earlier home will not release them.
func (d *Decider) Bereft() bool {
	return slices.ContainsFunc(d.homes().List, func(rule topology.Home) bool {
		return rule.Set == d.Regions && rule.Region == d.home && d.Env.Scopes.Applies(rule) && d.unreleased(&rule).At != 0
	})
}

// Handover tells of any loss that keeps keys with a prefix from being decided, in any region.
func (d *Decider) Handover(prefix string) (known topology.Handover) {
	for _, rule := range d.homes().Under(d.Regions, prefix, d.Env.Map) {
		known.Note(rule.Prefix, d.haltOf(rule.Region))
		known.Note(rule.Prefix, d.unreleased(&rule))
	}
	return known
}

// RanAt returns the time of the batch whose receipts a record has or may yet give, if one of those is for
// a key that passes a test and that got no result. Otherwise it returns zero.
//
// Receipts stay behind when a key's scope changes. So that waits until their IDs are too old, as it does for the results' tombstones.
func RanAt(key []byte, r *mvcc.Record, passes func(key []byte) bool) stamp.Time {
	if _, commits := mvcc.MarkOfCommit(key); commits || !keyspace.Reserved(key) {
		return 0
	}
	class := key[len(keyspace.ReservedPrefix):]
	if len(class) < 2 || class[1] >= stamp.MaxRegions || class[0] != receiptsClass && class[0] != proposalClass {
		return 0
	}
	switch b := wire.DecodeProposal(r.Value); {
	case !slices.ContainsFunc(b.Unchanged, passes) && (!b.AnyKey || len(b.Receipts) == 0):
		return 0
	case class[0] == proposalClass:
		return b.Time
	}
	return r.Version.Time
}

// inherit takes over from region r, if that has released an epoch or is written off.
func (d *Decider) inherit(r stamp.Region, epoch uint64, b *batch) bool {
	found := d.Replica.Read(reservedKey(releaseClass, r))
	if found == nil {
		return false
	}
	last, past := wire.ProposalHead(found.Record.Value), found.Past
	left := legacy{epoch: last.Released, lostAt: last.LostAt}
	if left.epoch >= epoch {
		last.Number-- // its own batch has none of the released keys, and those receipts may be on their way
	} else {
		goneAt, writtenOff := d.homes().WrittenOff(r, d.Env.Map)
		if !writtenOff || !d.Replica.HoldsAll(r) {
			return false
		}
		last = wire.ProposalHead(d.Replica.Highest(ProposalKeys[r]).Value)
		past.Merge(&last.Past)
		past.Raise(r, d.Env.Final[r])
		d.Env.Clamp(&past)
		left = legacy{epoch: math.MaxUint64, lostAt: last.LostAt, goneAt: goneAt}
	}
	if last.Time > b.Time || !d.Replica.Reflects(&past) || !d.catchUp(r, &last.Succession, holdsAll) {
		return false
	}
	if left.epoch == math.MaxUint64 && !d.finishedPagesOf(r) {
		return false
	}
	d.turn.estate.legacies[r] = left
	d.turn.estate.past.Merge(&past)
	return true
}
