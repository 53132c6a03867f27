package decider

import (
	"math"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// When a key's home moves, the old home publishes a release, after which no batch of its own has the key.
// The heir decides nothing of the key until it reflects that release and has indexed the receipts before it.
//
// A shard that may have lost decisions could grant a hold twice. So it decides and releases nothing
// until an operator says so, and it then refuses the IDs from before the loss, whose receipts may be gone.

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
func (d *Decider) Halted() bool { return d.LostAt() > d.homes().Resumed[d.home] }

// InUse reports whether anybody is known to need the shard's decisions in this region.
func (d *Decider) InUse() bool {
	return d.asked || d.seen != stamp.Version{} || d.homes().Owed(d.Regions, d.home) != 0
}

// LostAt returns the time of that loss, or zero.
func (d *Decider) LostAt() stamp.Time { return max(d.Replica.LostAt(), d.turn.last.LostAt) }

func (d *Decider) owesRelease(last *wire.Succession) bool {
	homes, released := d.homes(), last.Released
	if len(homes.List) == 0 || d.Halted() || homes.Epoch < last.Epoch {
		return false
	}
	if d.LostAt() > last.LostAt {
		released = 0
	}
	return homes.Owed(d.Regions, d.home) > released
}

// afterLoss returns the batch to go on from. It drops an open one, which may rest on what is lost. Its
// number lies above those of all lost batches, since none took less than a microsecond.
func afterLoss(last *wire.Succession, lostAt stamp.Time) wire.Proposal {
	number := max(last.Number, uint64(lostAt))
	return wire.Proposal{Succession: wire.Succession{Number: number, Oldest: number + 1, Epoch: last.Epoch, LostAt: lostAt}}
}

func (d *Decider) titleTo(rule *topology.Home, b *batch) title {
	if b.LostAt > d.homes().Resumed[d.home] {
		return title{halted: true, awaits: d.home}
	}
	t := title{clear: true, lostAt: b.LostAt}
	for r, since := range rule.Since {
		r, left := stamp.Region(r), &d.turn.estate.legacies[r]
		if since == 0 || r == d.home {
			continue
		}
		if left.epoch < since && !d.inherit(r, since, b) {
			return title{halted: d.Env.Map.Regions[r].Gone() && d.homes().Resumed[r] == 0, awaits: r}
		}
		t.lostAt, t.firstID = max(t.lostAt, left.lostAt), max(t.firstID, left.goneAt)
	}
	t.firstID = max(t.firstID, t.lostAt) + nodeview.MaxLead
	return t
}

// inherit takes over from region r, if that has released an epoch or its history has ended.
func (d *Decider) inherit(r stamp.Region, epoch uint64, b *batch) bool {
	found := d.Replica.Read(reservedKey(releaseClass, r))
	if found == nil {
		return false
	}
	last, past := wire.ProposalHead(found.Record.Value), found.Past
	left := legacy{epoch: last.Released, lostAt: last.LostAt}
	if left.epoch < epoch {
		region, goneAt := d.Env.Map.Regions[r], d.homes().Resumed[r]
		if region == nil || !region.WoundDown && goneAt == 0 || !d.Replica.HoldsAll(r) {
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
	d.turn.estate.legacies[r] = left
	d.turn.estate.past.Merge(&past)
	return true
}
