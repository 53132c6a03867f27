package gateway

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// The short path of a write at its entry node. The usual write is a Set or a Del that needs no round of
// reading, which can be sent at once, and whose first replica acknowledges it. It has no command, part or
// request, and ticks do not look at its Op: all that they need is in a sentWrite.
//
// Invariant: at any moment such a write can be spelt out, into the Op that would have sent
// the same write to the same replica at the same time. That Op has the same ID for its request, so it
// takes any answer to the first copy, and knows that a copy is out. Every refusal, hedge and
// deadline is left to it.

// usualWrites are those that are under way.
type usualWrites struct {
	// sent is indexed by slot, as forwarding.ops is, which has nil for them.
	sent  []sentWrite
	count int
	// ownAcks are queued for the same reason as ownReplies.
	ownAcks []wire.Ack
	// message and reply are room for one.
	message wire.UsualWrite
	reply   wire.Reply
}

// sentWrite is one of them. Its fields are as in a part, or in an Op.
type sentWrite struct {
	op                           *Op
	to                           *peer
	id                           uint64
	sentAt, queuedTill, deadline stamp.Time
	number                       uint32
	shard                        keyspace.Shard
	tag                          uint16
	// vouched has a bit for each peer of its coordinator that has.
	vouched uint8
}

// isUsualWrite judges a Set or a Del by itself.
func (op *Op) isUsualWrite() bool {
	return (op.ID.Time > op.Follows || op.ID == stamp.Version{}) && !op.FixedVersion && !op.Plain && op.Revision == 0 &&
		op.dropped == nil && len(op.Keys) == 1 && len(op.Keys[0]) <= keyspace.MaxKeyBytes && !keyspace.Reserved(op.Keys[0]) &&
		len(op.Value) <= largeBytes && op.TTL >= 0 && op.TTL <= stamp.Never/2
}

// PrefetchWrite fetches as much of the Op as a usual write uses.
func (op *Op) PrefetchWrite() {
	prefetch.Head(op, &op.onlyResult)
	prefetch.Head(&op.slot, &op.command)
	prefetch.Head(&op.Value, &op.Ticket)
}

// resetUsualWrite clears what one has besides a usual read's fields.
func (op *Op) resetUsualWrite() {
	op.Kind, op.Value, op.packed, op.compressible, op.TTL = Get, nil, nil, false, 0
	op.ID, op.Due, op.Place, op.version, op.sentWrite = stamp.Version{}, 0, Place{}, stamp.Version{}, false
}

// takesUsualWrites sums up the gateway: no group is out, and few calls wait.
func (g *Gateway) takesUsualWrites() bool {
	return len(g.outages) == 0 && g.waiting < crowdInVain && g.inFlight < maxInFlight/2 && !g.env.Tuning.Has(nodeview.LongPath)
}

// isTimely reports whether a write's ID is good and has not been asked for again, and neither its deadline nor its TTL has passed.
// One without an ID must not have waited anywhere.
func (g *Gateway) isTimely(op *Op) bool {
	if op.lacksID() {
		return !g.late(op) && !g.needsGuard(op) && !g.pauses.since(op)
	}
	_, resent := g.askedAgain(op.ID)
	return !resent && !g.isOverdue(op) && g.checkAge("ID", op.ID.Time) == nil && (op.TTL == 0 || op.ID.Time+op.TTL > g.env.Now)
}

// beginUsualWrite reports whether it has sent the Op.
func (g *Gateway) beginUsualWrite(op *Op) bool {
	if !op.isUsualWrite() || !g.takesUsualWrites() || !g.isTimely(op) {
		return false
	}
	key, t, u := op.Keys[0], &op.Token, &g.usualWrites
	shard := g.shardOf(key)
	if set := g.env.Map.SetOf(shard); !set.Has(g.home) || !g.env.Scopes.WritesAsUsual(key, set) || g.isHomedAbroad(key) {
		return false
	}
	to, _ := g.choose(shard, 0)
	if to == nil || to.silent || !g.summary.Admits(t) {
		return false
	}
	if op.short, op.sentWrite = true, true; op.lacksID() {
		g.giveVersion(op, max(t.Now+token.AboveToken, g.env.Now))
	} else {
		op.version = op.versionAbove(t.Now)
		op.joinLine()
	}
	op.packed = g.vetPacked(op, key, op.Value, op.packed)
	g.mixPrefixes(op)

	g.track(op)
	g.round++
	g.ops[op.slot], op.round = nil, g.round
	for op.slot >= len(u.sent) {
		u.sent = append(u.sent, sentWrite{})
	}
	w := &u.sent[op.slot]
	*w = sentWrite{
		op: op, to: to, id: op.partID(0), shard: shard, tag: token.TagOf(keyspace.Hash(key)),
		sentAt: g.env.Mono, deadline: g.env.Mono + g.writeWait(op),
	}
	w.number, w.queuedTill = to.backlog.add(g.env.Mono)
	u.count++
	g.counts.Writes++
	g.counts.UsualWrites++
	if to != g.self {
		g.counts.Forwarded++
	}
	g.network.Write(to.id, shard, g.describeUsual(op))
	u.message.Key, u.message.Value = nil, nil
	return true
}

// describeUsual returns the Op's message, which is good until the next call.
func (g *Gateway) describeUsual(op *Op) *wire.UsualWrite {
	m, t := &g.usualWrites.message, &op.Token
	m.ID, m.Deps, m.Era, m.Restart, m.Visited = op.partID(0), t.Past(), t.Era, t.Restart, t.Visited
	m.Until = op.Due
	m.Version, m.Key, m.Value, m.Expires, m.Deletes, m.Packed = op.version, op.Keys[0], nil, 0, op.Kind == Del, false
	if m.Deletes {
		return m
	}
	if m.Value, m.Packed = op.Value, op.packed != nil; m.Packed {
		m.Value = op.packed
	}
	if op.TTL != 0 {
		m.Expires = cmp.Or(op.ID.Time, op.version.Time) + op.TTL
	}
	return m
}

// usualWriteOf returns the one that a request's ID names, or nil.
func (g *Gateway) usualWriteOf(id uint64) *sentWrite {
	if slot, sent := slotOf(id), g.usualWrites.sent; slot < len(sent) && sent[slot].id == id && sent[slot].op != nil {
		return &sent[slot]
	}
	return nil
}

// Ack takes a replica's acknowledgement of any write, as Reply would.
func (g *Gateway) Ack(from topology.NodeID, m *wire.Ack) {
	if u := &g.usualWrites; from == g.env.Self {
		u.ownAcks = append(u.ownAcks, *m)
	} else {
		g.onAck(from, m)
	}
}

func (g *Gateway) takeOwnAcks() {
	u := &g.usualWrites
	for i := range u.ownAcks {
		g.onAck(g.env.Self, &u.ownAcks[i])
	}
	u.ownAcks = u.ownAcks[:0]
}

func (g *Gateway) onAck(from topology.NodeID, m *wire.Ack) {
	w := g.usualWriteOf(m.ID)
	if w != nil && w.to.id == from && g.confirmedInTime(w, m.Safe) {
		g.endUsualWrite(w, m)
	} else if w != nil || g.inSlot(m.ID) != nil { // most have ended by then, on the peers' word
		g.usualWrites.reply = m.Reply()
		g.onReply(g.peer(from), &g.usualWrites.reply)
	}
}

// Vouch takes the word of a coordinator's peer. A write that has been spelt out waits for an Ack.
func (g *Gateway) Vouch(m *wire.Vouch) {
	w := g.usualWriteOf(m.ID)
	if w == nil || m.Restart != g.env.Restart {
		return
	}
	if w.vouched |= 1 << m.Peer; bits.OnesCount8(w.vouched) == topology.Replicas-1 && g.confirmedInTime(w, m.Safe) {
		g.counts.Vouched++
		g.endUsualWrite(w, &wire.Ack{Safe: m.Safe, Restart: m.Restart, Replica: m.Replica})
	}
}

// confirmedInTime is the opposite of committedTooLate.
func (g *Gateway) confirmedInTime(w *sentWrite, safe stamp.Time) bool {
	return safe-g.env.Tuning.Grace < w.op.version.Time
}

func (g *Gateway) endUsualWrite(w *sentWrite, m *wire.Ack) {
	op, t := w.op, &w.op.Token
	w.to.backlog.answer(w.number, g.env.Mono)
	if w.to != g.self {
		g.trips.note(g.env.Mono - w.sentAt)
	}
	g.endOutage(w.shard)
	t.Cross(m.Restart)
	t.Saw(&m.Past, op.version.Time)
	t.Wrote(token.Write{Safe: m.Safe, Tag: w.tag, Region: g.home, Replica: m.Replica})
	w.op, g.free = nil, append(g.free, op.slot)
	g.usualWrites.count--
	op.Err = nil
	g.answer(op)
}

// spellOutWrite makes a usual write an Op like any other.
func (g *Gateway) spellOutWrite(w *sentWrite) {
	op := w.op
	w.op, g.ops[op.slot] = nil, op
	g.usualWrites.count--
	g.counts.SpeltOut++
	op.short = false
	_ = g.bind(op).check(g) // a write's own never fails
	op.started, op.open, op.since, op.deadline = true, 1, w.sentAt-op.Waited, w.deadline+op.transferTime()
	g.split(op)
	op.parts[0], op.request.Keys = g.partOfWrite(w), op.onlyKey[:0]
	if place := slices.Index(g.routes[w.shard], w.to); place >= 0 {
		op.parts[0].tried = 1 << place
	}
	g.describeUsual(op).SpellOut(&op.request)
	g.noteWaiting(op)
}

func (g *Gateway) partOfWrite(w *sentWrite) part {
	return part{end: 1, shard: w.shard, out: 1, to: w.to, firstOwn: w.to == g.self, sentAt: w.sentAt, firstAt: w.sentAt, queuedTill: w.queuedTill, number: w.number}
}

// spellOutWrites does so for each that is picked.
func (g *Gateway) spellOutWrites(picks func(*sentWrite) bool) {
	u := &g.usualWrites
	for slot, left := 0, u.count; left > 0; slot++ {
		if w := &u.sent[slot]; w.op != nil {
			if left--; picks(w) {
				g.spellOutWrite(w)
			}
		}
	}
}

// sweepUsualWrites spells out those that the rest of a tick may have to hedge, or whose time could end before
// the next two. The tick was due so long ago, and unless it is prompt their answers may be waiting unread; see excuse.
func (g *Gateway) sweepUsualWrites(late stamp.Time, prompt bool) {
	now := g.env.Mono
	soon := now + 2*(g.env.Tuning.Heartbeat+g.flushGap)
	g.spellOutWrites(func(w *sentWrite) bool {
		if !prompt {
			w.deadline += min(late, now-w.sentAt)
		}
		if w.deadline <= soon || !prompt {
			return w.deadline <= soon
		}
		overdue, _ := g.hasHadItsTime(new(g.partOfWrite(w)), now-max(w.sentAt, w.queuedTill), true)
		return overdue
	})
}
