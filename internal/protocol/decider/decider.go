package decider

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Decider is one replica's part in its shard's decisions.
type Decider struct {
	Config
	home                  stamp.Region
	claimKey, proposalKey []byte

	turn  turn
	index index
	kept  keptReplies
	// queue has the calls that are in no batch, and answers those whose batches are published.
	queue   []*call
	answers []answers
	// calls counts all that are in hand.
	calls int
	spare []*call

	// rival is the last claim or proposal that the replica has given way to, and restUntil how long it will.
	rival     stamp.Version
	restUntil stamp.Time
	// seen is the highest proposal as of lookedAt, which has stood since seenAt.
	seen             stamp.Version
	seenAt, lookedAt stamp.Time
	// owing says that the shard has work for which no call waits.
	owing bool
	// crossings are by key, and mending says that some are this replica's to mend now; see crossing.go.
	crossings map[string]*crossing
	mending   bool
	// asked says that a call has come, and used that a batch has run one. Neither goes by counted deletes.
	asked, used bool
	// released has the last epoch that the replica knows each region to have released.
	released [stamp.MaxRegions]uint64
	// noticed is the last halt that it has given notice of.
	noticed stamp.Time

	// These are used again for each batch and call.
	reflected stamp.Vector
	cells     map[string]*cell
	buffer    []byte
	reply     wire.Reply
	running   running
	pageKey   []byte
	// call has the methods that commands use, bound once.
	call keycmd.Call
}

// Config is what a Decider is made from.
type Config struct {
	Replica Replica
	// Env is kept current by the caller.
	Env *nodeview.View
	// Regions are those that hold the shard.
	Regions  topology.RegionSet
	Commands *keycmd.Runner
}

// New returns a Decider that has no claim.
func New(cfg Config) *Decider {
	home := cfg.Env.Self.Region()
	d := &Decider{
		Config: cfg, home: home, claimKey: reservedKey(claimClass, home), proposalKey: ProposalKeys[home],
		crossings: map[string]*crossing{}, cells: map[string]*cell{},
	}
	d.bind()
	return d
}

func (d *Decider) bind() {
	d.call = keycmd.Call{Other: d.otherKey, Page: d.page, NewCollection: d.newCollection}
}

// Stop sends the calls in hand elsewhere, and forgets everything.
func (d *Decider) Stop() {
	d.endTurn()
	for _, a := range d.answers {
		d.queue = append(d.queue, a.calls...)
	}
	for _, c := range d.queue {
		d.refuse(c, wire.Undecided)
	}
	*d = *New(d.Config)
	d.bind()
}

// Busy reports whether a peer's report could give Answer or Step something to do.
func (d *Decider) Busy() bool {
	return d.calls > 0 || d.owing || d.mending || d.turn.stage == claiming || d.turn.stage == proposing
}

// Bytes returns about the memory that the Decider holds for long.
func (d *Decider) Bytes() int64 {
	return int64(d.index.receipts)*indexedBytes + int64(d.index.erasures)*erasureBytes + int64(len(d.turn.shared.references))*referenceBytes
}

// Step goes as far as it can without another report.
func (d *Decider) Step() {
	if !d.Busy() {
		return
	}
	t, claim := &d.turn, d.Replica.Highest(d.claimKey).Version
	if t.stage != idle && (t.ballot.Less(claim) || t.lostAt != d.Replica.LostAt()) {
		d.endTurn()
	}
	if t.stage == idle {
		d.follow()
		d.queue = slices.DeleteFunc(d.queue, d.repeats)
		if (len(d.queue) > 0 || d.owing || d.mending) && !d.awaitsRival(claim) {
			d.claim(claim)
		}
		return
	}
	if d.Replica.Collected() < t.position {
		return
	}
	switch {
	case t.stage == claiming:
		d.adopt()
	case t.last.Open:
		d.publish()
		d.propose(d.evaluate())
		d.Replica.CloseLogged()
	default:
		t.stage = leading
		if b := d.evaluate(); b.Open {
			d.propose(b)
		}
	}
}

// Tick does the work that time brings.
func (d *Decider) Tick() {
	if d.calls > 0 {
		d.Answer()
		d.tickAnswers()
		d.queue = slices.DeleteFunc(d.queue, func(c *call) bool { return d.lapsed(c, d.Env.Now) })
	}
	d.mending = len(d.crossings) > 0 && d.tendCrossings()
	if d.Env.Mono-d.lookedAt < lookEvery && d.Env.Mono-d.seenAt > finishAfter {
		return
	}
	d.lookedAt = d.Env.Mono
	d.index.forget(d.Env.Now-d.Env.Tuning.Grace, d.span())
	d.kept.forget(d.Env.Now, d.span())
	d.turn.shared.forgetBefore(d.Env.Now - d.sharedFor())
	if d.turn.stage == leading && d.turn.ballot.Less(d.Replica.Highest(d.claimKey).Version) {
		d.endTurn()
	}
	last := d.follow()
	d.giveNotice(&last.Succession)
	fences := d.owesFence(&last.Succession)
	stands := d.turn.stage == leading || d.Env.Mono-d.seenAt > finishAfter
	d.owing = stands && (last.Open || d.owesRelease(&last.Succession) || fences)
}

// follow returns the head of the highest proposal. A replica with no claim also indexes the
// receipts up to there, so that it can take over at once.
func (d *Decider) follow() wire.Proposal {
	record := d.Replica.Highest(d.proposalKey)
	last := wire.ProposalHead(record.Value)
	if record.Version != d.seen {
		d.seen, d.seenAt, d.used = record.Version, d.Env.Mono, d.used || !last.Unused
	}
	if d.turn.stage == idle {
		d.catchUp(d.home, &last.Succession, mayLack)
	}
	return last
}

// awaitsRival reports whether the last claimant is still on its way to publishing a batch of
// its own. Only progress depends on this: two replicas would otherwise outbid each other without end.
func (d *Decider) awaitsRival(claim stamp.Version) bool {
	// Its first proposal may be its predecessor's, and its third follows the results of its second.
	const proposalsToPublish = 3
	latest := claim
	if proposal := d.Replica.Highest(d.proposalKey); !proposal.Version.Less(claim) {
		latest = proposal.Version
		if !latest.Less(claim.Plus(proposalsToPublish)) || !wire.ProposalHead(proposal.Value).Open {
			return false
		}
	}
	if latest != d.rival {
		d.rival, d.restUntil = latest, d.Env.Mono+d.Replica.Patience()
	}
	return d.Env.Mono < d.restUntil
}
