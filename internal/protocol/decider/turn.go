package decider

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

type stage uint8

const (
	idle stage = iota
	// claiming and proposing wait for that entry to be collected.
	claiming
	proposing
	// leading has nothing to decide.
	leading
)

// turn is what a replica knows under one claim.
type turn struct {
	stage  stage
	ballot stamp.Version
	// lostAt is the replica's LostAt when it claimed.
	lostAt stamp.Time
	// position is that of the claim or the last proposal, and proposals counts those.
	position, proposals uint64
	// last is the latest batch. Unless it was adopted, calls has those that it ran.
	last    wire.Proposal
	adopted bool
	calls   []*call
	estate  estate
	shared  sharedReplies
	// before covers all that earlier turns have published, and unfinished has the pages that a loss has kept them from publishing.
	before     stamp.Vector
	unfinished []wire.KeyRecord
	// finished has a bit for each region whose own it has looked for.
	finished uint8
}

func (d *Decider) claim(highest stamp.Version) {
	// A node has one replica of a shard. The bits below its ID count the proposals.
	const countBits = 32
	lostAt := d.Replica.LostAt()
	ballot := stamp.Version{Time: max(d.Env.Now, highest.Time+1, lostAt), Rand: uint64(d.Env.Self) << countBits}
	d.turn = turn{stage: claiming, ballot: ballot, lostAt: lostAt}
	d.turn.position = d.Replica.Log(d.claimKey, mvcc.Record{Version: ballot}, stamp.Vector{})
	d.Replica.CloseLogged()
}

// endTurn gives up the claim. A batch that was proposed may yet be published by the next
// decider, in which case its calls find their receipts.
func (d *Decider) endTurn() {
	t := &d.turn
	for _, c := range t.calls {
		if c.writes {
			d.index.remove(c.name, d.span())
		}
	}
	d.queue = append(t.calls, d.queue...)
	*t = turn{}
}

// adopt goes on from the highest proposal. If that is open it may have been chosen, and so is proposed again.
//
// A copy may have brought the proposal without the results before it. So the replica first waits, as a
// reader with the proposal in its token would. That also puts its own stamps above its predecessor's.
func (d *Decider) adopt() {
	t, found := &d.turn, d.Replica.Read(d.proposalKey)
	if found == nil {
		return
	}
	last, past, shown := wire.DecodeProposal(bytes.Clone(found.Record.Value)), found.Past, found.Shown
	if last.Unused = last.Unused || len(found.Record.Value) == 0; t.lostAt > last.LostAt {
		t.unfinished = d.unfinishedPages(&last)
		last = afterLoss(&last.Succession, t.lostAt)
	}
	last.LostAt = max(last.LostAt, d.Replica.RestoredAt())
	past.Merge(&last.Past)
	d.Env.Clamp(&past)
	published := last.Succession
	if last.Open {
		published.Number--
	}
	if !d.Replica.Reflects(&past) || !d.catchUp(d.home, &published, holdsAll) {
		return
	}
	t.last, t.estate.shown = last, shown
	t.before = past
	if last.Open {
		d.propose(&batch{Proposal: last})
		t.adopted = true
	} else {
		d.propose(d.evaluate()) // even if it is empty, since it replaces any that was not chosen
	}
}

func (d *Decider) propose(b *batch) {
	t := &d.turn
	t.stage, t.last, t.calls, t.adopted, d.owing = proposing, b.Proposal, b.calls, false, false
	t.proposals++
	t.position = d.log(d.proposalKey, mvcc.Record{Version: t.ballot.Plus(t.proposals)}, &t.last, stamp.Vector{})
}

// publish logs the last batch, which has been chosen. Whoever holds its receipts holds its results.
func (d *Decider) publish() {
	t := &d.turn
	b, name := &t.last, nameOf(d.home, t.last.Number)
	if slices.ContainsFunc(b.Results, func(r wire.KeyRecord) bool { _, isHead := mvcc.HeadOf(&r.Record); return isHead }) {
		b.Past.Merge(&t.before) // their pages may be in other logs
	}
	for _, pages := range [...]bool{false, true} {
		for i := range b.Results {
			if _, isPage := keyspace.PageOf(b.Results[i].Key); isPage == pages {
				d.Replica.Log(b.Results[i].Key, b.Results[i].Record, b.Past)
			}
		}
	}
	receipts := d.receiptsOf(b)
	position := d.log(receiptsKey(name), receipts, &wire.Proposal{Receipts: b.Receipts, Unchanged: b.Unchanged, AnyKey: b.AnyKey, Erasures: b.Erasures}, b.Past)
	if b.Releases {
		d.release(b)
	}
	if t.adopted {
		d.index.addAll(b.Receipts, name, d.span())
	}
	d.index.addErasures(b.Erasures, name, b.Time, d.span())
	if b.Number > d.index.through[d.home] {
		d.kept.add(b.Receipts, receipts.Expires, d.span())
	}
	d.index.through[d.home] = max(d.index.through[d.home], b.Number)
	if len(t.calls) > 0 {
		d.answers = append(d.answers, answers{batch: name, position: position, calls: t.calls, shown: t.estate.shown, since: d.Env.Mono})
	}
}

// log writes a reserved key.
func (d *Decider) log(key []byte, record mvcc.Record, value *wire.Proposal, deps stamp.Vector) (position uint64) {
	if record.Value = value.Append(d.buffer[:0]); len(record.Value) <= batchBytes {
		d.buffer = record.Value
	}
	return d.Replica.Log(key, record, deps)
}
