package gateway

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// How an Op takes the short path of package usual. Between its steps its memory leaves the
// processor's cache, so its cost is the cache lines that it touches. So it uses only its head,
// which ends with its call. It has no slot, command, part or request until spellOut.

type shortPath struct {
	summary usual.Summary
	entry   usual.Entry
	// spelled has the ID of the first part of each Op that was spelled out, by its call's number.
	spelled map[uint64]uint64
	// prompt says that the tick in hand is on time.
	prompt bool
}

// Summarize brings the Summary up to date.
func (g *Gateway) Summarize() {
	g.summary.Open, g.summary.Floor = g.clock.Agreed() && !g.Closed(), g.floor()
}

// Summary says which tokens are usual.
func (g *Gateway) Summary() *usual.Summary { return &g.summary }

// Prefetch fetches as much of the Op as a usual read of a few keys uses.
func (op *Op) Prefetch() { prefetch.Head(op, &op.call.Places[4]) }

// beginUsual reports whether it has begun a Get.
func (g *Gateway) beginUsual(op *Op) bool {
	c := &op.call
	if g.inFlight >= maxInFlight || g.env.Tuning.Has(nodeview.LongPath) || !op.describeCall() {
		return false
	}
	for i, key := range op.Keys {
		if !g.place(c, key, &c.Places[i]) {
			return false
		}
	}
	if !g.summary.Admits(&op.Token) {
		return false
	}
	if n := len(op.Keys); n == 1 {
		op.Results = op.onlyResult[:]
	} else {
		op.Results = slices.Grow(op.Results[:0], n)[:n]
	}
	op.short, op.since, op.deadline = true, g.env.Mono-op.Waited, g.env.Mono+g.readWait(op)
	g.inFlight++
	g.counts.Reads += uint64(len(op.Keys))
	g.entry.Begin(c)
	return true
}

// describeCall reports false if the Get asks for more than a usual.Call can.
func (op *Op) describeCall() bool {
	c, several := &op.call, len(op.Keys) > 1
	c.Op, c.Token, c.Keys, c.MaxValue, c.Manner, c.Loader = op, &op.Token, op.Keys, op.MaxValue, 0, 0
	switch {
	case len(op.Keys) == 0 || len(op.Keys) > usual.MaxKeys || op.Transfer != 0 || op.Outlines || op.Excerpts:
		return false
	case op.Plain:
		c.Manner = usual.Fresh
		return !op.ReadsThrough && op.Load == nil && !op.OwnReplica && op.Exact == nil && !op.announces
	case several && !op.Each:
		c.Manner = usual.Snapshot
	}
	if op.ReadsThrough {
		if c.Manner |= usual.ReadsThrough; wire.NamesGroup(op.Keys) {
			c.Manner |= usual.OnlyRows
		}
	}
	if op.Load == nil {
		return true
	}
	if c.Manner, c.Loader = c.Manner|usual.Loads, op.Load.Loader; op.Load.Absences {
		c.Manner |= usual.Absences
	}
	return !several && op.Load.TakesAnyValue()
}

// place chooses the replica that a key is asked of. It reports false if the key needs special care.
func (g *Gateway) place(c *usual.Call, key []byte, at *usual.Place) bool {
	if len(key) > usual.MaxKeyBytes || keyspace.Reserved(key) {
		return false
	}
	if table := g.env.Scopes; table != nil && (!table.Of(key).Has(g.home) || table.Fences(key)) {
		return false
	}
	at.Shard = g.shardOf(key)
	var to *peer
	if c.Loader == 0 {
		to, _ = g.choose(at.Shard, 0)
	} else {
		to, _ = g.chooseLessor(key, &part{shard: at.Shard})
	}
	if to == nil || len(g.outages) > 0 && g.outages[at.Shard] != nil {
		return false
	}
	at.Lane = &to.lane
	at.Lane.Prefetch()
	return true
}

// UsualDue reports whether FlushUsual has anything to do.
func (g *Gateway) UsualDue() bool {
	return g.entry.Loaded() || g.entry.Gathered() > 0 || g.hotTag.due()
}

// FlushUsual takes the answers that have been gathered, and sends the frames of asks.
func (g *Gateway) FlushUsual() {
	g.entry.TakeAnswers()
	g.unpark()
	g.entry.Flush()
}

// gatherBytes are as many answers as stay in the processor's cache.
const gatherBytes = 32 << 10

// TakeAnswers takes a frame of them, and reports whether it was well formed. In rounds, no
// call would end sooner than by the next FlushUsual.
func (g *Gateway) TakeAnswers(from topology.NodeID, frame []byte) bool {
	sound := g.entry.Gather(&g.peer(from).lane, frame)
	if g.flushGap == 0 || g.entry.Gathered() >= gatherBytes {
		g.entry.TakeAnswers()
	}
	return sound
}

// entryOwner is the Gateway as a usual.Gateway.
type entryOwner Gateway

func (o *entryOwner) SendAsks(to *usual.Lane, frame []byte) { o.network.SendAsks(to.To, frame) }

func (o *entryOwner) ExpandReply(m *wire.Reply) bool { return (*Gateway)(o).ExpandReply(m) }

func (*entryOwner) Expect(c *usual.Call) {
	op := c.Op.(*Op)
	prefetch.Head(&op.Results, &op.onlyResult)
}

func (*entryOwner) ExpectEnd(c *usual.Call) {
	op := c.Op.(*Op)
	prefetch.Head(op, &op.Results)
}

func (*entryOwner) ExpectValue(c *usual.Call, key, bytes int) {
	op := c.Op.(*Op)
	prefetch.Value(&op.Results[key])
	prefetch.Slice(op.values[len(op.values):min(len(op.values)+bytes, cap(op.values))])
}

func (o *entryOwner) NoteTrip(from *usual.Lane, asked stamp.Time, m *wire.Reply) {
	if g, to := (*Gateway)(o), from.Peer.(*peer); to != g.self {
		g.counts.Forwarded++
		g.noteReadTrip(to, g.env.Mono-asked-stamp.Time(m.WaitedMicros))
	}
}

func (*entryOwner) Show(c *usual.Call, key int, m *wire.Reply) {
	op := c.Op.(*Op)
	op.Results[key].madeBy, op.TokenWait = 0, max(op.TokenWait, stamp.Time(m.WaitedMicros))
	op.take(&op.Results[key], &m.Values[0])
	op.Withheld += m.Values[0].Withheld
}

func (o *entryOwner) End(c *usual.Call) { (*Gateway)(o).deliver(c.Op.(*Op)) }
