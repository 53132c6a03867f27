package gateway

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// progress is an Op's way through the gateway. An Op takes one or more
// rounds, and a round asks one replica of each shard involved.
type progress struct {
	slot  int
	round uint32
	// started is false while the Op is held, and brief is as in brief.go.
	started, brief bool
	// excused says that the deadline has been moved for a stall of the node.
	excused bool
	// waits says that the Op is among the node's waiting ones.
	waits bool
	// heldFor says why the Op is held, unless the node is starting.
	heldFor error
	// since is when the Op came, and deadline when it will be refused.
	since, deadline stamp.Time
	parts           []part
	open            int
	values          []byte
	// An Op of one key has its part and its result here, and so lies in one piece.
	onlyPart   [1]part
	onlyResult [1]Result
	tail
}

// tail is what a brief Op does without.
type tail struct {
	// request is what the round asks, but for each part's ID and keys.
	request wire.Request
	// sentWrite says that some round has been a write. The verb cannot, since its zero is Write.
	sentWrite bool
	// keys are grouped by shard, and order gives each one's place in Op.Keys.
	keys      [][]byte
	order     []keyPlace
	onlyKey   [1][]byte
	onlyOrder [1]keyPlace

	// What the round's replies add up to. Retake says that a replica refused the view or its
	// time, and viewRefused that it was the view.
	past                stamp.Vector
	until               stamp.Vector
	now                 stamp.Time
	wrote               token.Write
	top                 stamp.Time
	retake, viewRefused bool
	// era is the latest that a poll has met.
	era stamp.Time
	// readBytes is the size of the round's values.
	readBytes int
	lookups
	// sentNow is a write's Token.Now as its client sent it, and so the same in every copy.
	sentNow stamp.Time
	// version is a write's, once that is fixed. Verdict is its answer once it has been logged.
	version  stamp.Version
	verdict  error
	retiming *retiming
	// ttlFrom is when the TTL of a write without an ID begins.
	ttlFrom  stamp.Time
	yielding *yielding
	// mustYield says that a delete is to yield once it has read its key.
	mustYield bool
	// ceiling is the highest that its replicas gave for request.Arrived.
	ceiling stamp.Time
	// atomic is set for an atomic write.
	atomic *atomicWrite
	charge charge
	far    farCharge
	// answeredIn has a bit for each region whose replicas have answered any round.
	answeredIn uint8
}

// keyPlace is a shard in its high half and an index in its low, so that it sorts by shard.
type keyPlace uint32

// split makes a part for each shard that the Op needs.
func (g *Gateway) split(op *Op) {
	switch op.Kind {
	case Scan:
		op.parts = append(op.parts, part{shard: ScanShard(op.Cursor)})
		return
	case Count:
		for shard := range g.shardsInUse {
			if g.env.Map.SetOf(shard).Has(g.home) {
				op.parts = append(op.parts, part{shard: shard})
			}
		}
		return
	default:
	}
	if len(op.Keys) == 1 {
		g.onePart(op)
		op.oneKey()
		return
	}
	for i, key := range op.Keys {
		op.order = append(op.order, keyPlace(g.shardOf(key))<<16|keyPlace(i))
	}
	slices.Sort(op.order)
	for i, place := range op.order {
		op.keys = append(op.keys, op.Keys[uint16(place)])
		if shard := keyspace.Shard(place >> 16); i == 0 || shard != op.parts[len(op.parts)-1].shard {
			op.parts = append(op.parts, part{shard: shard, first: i})
		}
		op.parts[len(op.parts)-1].end = i + 1
	}
	op.Results = append(op.Results[:0], make([]Result, len(op.Keys))...)
}

// onePart and oneKey are split for an Op of one key.
func (g *Gateway) onePart(op *Op) *part {
	op.onlyPart[0], op.onlyResult[0] = part{shard: g.shardOf(op.Keys[0]), end: 1}, Result{}
	op.parts, op.Results = op.onlyPart[:], op.onlyResult[:]
	return &op.onlyPart[0]
}

func (op *Op) oneKey() {
	op.onlyKey[0], op.onlyOrder[0] = op.Keys[0], 0
	op.keys, op.order = op.onlyKey[:], op.onlyOrder[:]
}

// absorb adds one part's reply, from a replica in region r, to its Op.
func (g *Gateway) absorb(op *Op, part *part, r stamp.Region, m *wire.Reply) {
	op.Token.Visited |= 1 << r
	op.answeredIn |= 1 << r
	op.Token.Cross(m.Restart)
	op.past.Merge(&m.Past)
	op.until.Limit(&m.Until)
	op.now, op.wrote = max(op.now, m.Now), token.Write{Safe: m.Safe, Replica: m.Replica, Region: r}
	switch verb := op.request.Verb; {
	case m.Outcome == wire.Raise:
		op.retake, op.viewRefused = true, op.viewRefused || m.Past != stamp.Vector{}
	case verb == wire.Write:
		op.past.Raise(r, m.Safe)
	case op.forCommits(part):
		op.absorbCommits(part, m)
	case verb == wire.Tally, verb == wire.Barrier:
		op.era = max(op.era, stamp.Time(m.Cursor))
	case verb == wire.Count:
		op.Cursor, op.top = op.Cursor+m.Cursor, max(op.top, m.Safe)
	case verb == wire.List:
		for i := range m.Values {
			op.Results = append(op.Results, Result{Found: !m.Values[i].Hint, Value: op.keep(m.Values[i].Bytes)})
		}
		op.Cursor = ScanCursor(part.shard, m.Cursor)
		if m.Cursor == 0 {
			op.Cursor = ScanCursor(g.nextListed(int(part.shard)+1), 0)
		}
	default:
		op.absorbMarks(part, m)
		op.ceiling = max(op.ceiling, stamp.Time(m.Cursor))
		for i := range min(len(m.Values), part.end-part.first) {
			v, result := &m.Values[i], &op.Results[uint16(op.order[part.first+i])]
			op.take(result, v)
			result.madeBy = m.Safe
			op.top = max(op.top, v.Version.Time)
			op.readBytes += len(v.Bytes)
			if m.Miss != nil {
				result.Ticket = Ticket{Miss: m.Miss, At: g.env.Now}
			}
		}
	}
}

func (op *Op) take(result *Result, v *wire.Value) {
	result.Found, result.Value, result.Expires = v.Found, op.keep(v.Bytes), v.Expires
	result.deleted = v.Deleted
	result.Withheld, result.Version, result.Ticket, result.hint = v.Withheld, v.Version, Ticket{}, v.Hint
	result.retained, result.outline, result.retimed = v.Retained, v.Outline, v.Retimed
}

// keep copies b into the Op's buffer.
func (op *Op) keep(b []byte) []byte {
	if len(b) > cap(op.values)-len(op.values) {
		// Earlier values stay where they are.
		op.values = make([]byte, 0, max(len(b), min(2*cap(op.values), keptValueBytes), 512))
	}
	start := len(op.values)
	op.values = append(op.values, b...)
	return op.values[start:len(op.values):len(op.values)]
}

// endRound takes an Op whose parts have all answered to its next round, or its end.
func (g *Gateway) endRound(op *Op) {
	t, req := &op.Token, &op.request
	switch {
	case op.Kind == Retain, op.Kind == tallying:
		g.finish(op, nil)
	case op.keyless():
		g.endKeylessRound(op)
	case op.retake && req.Verb == wire.Write:
		g.retimeAgain(op, errUnacked)
	case op.retake:
		g.retake(op)
	case req.Verb == wire.Write && op.atomic != nil:
		g.endStep(op)
	case req.Verb == wire.Write:
		t.Now = max(t.Now, req.Record.Version.Time, req.Retiming.Time)
		if op.wrote.Safe != 0 {
			op.wrote.Tag = token.TagOf(keyspace.Hash(op.Keys[0]))
			t.Wrote(op.wrote)
		}
		g.finish(op, op.verdict)
	case op.Kind == Count:
		g.endCountRound(op)
	case op.Kind == Fill:
		g.endProbe(op)
	case op.forgotten():
		g.finish(op, ErrForgotten)
	default:
		g.endLook(op)
	}
}

// endLook follows a round that has looked at the Op's keys.
func (g *Gateway) endLook(op *Op) {
	switch t, verdict := &op.Token, g.judgeLate(op); {
	case verdict != goOn:
		g.holdLate(op, verdict)
	case op.Kind == Outbid:
		top := min(op.top, g.ceiling(op))
		t.Now, op.Beats = max(t.Now, top), max(op.Beats, top)
		g.finish(op, nil)
	case len(op.marks) == 0 || g.resolveMarks(op):
		g.endRead(op)
	}
}

// beginAgain holds an Op until the next tick.
func (op *Op) beginAgain(why error) {
	op.started, op.heldFor = false, why
	op.parts, op.keys, op.order = op.parts[:0], op.keys[:0], op.order[:0]
}

// retake begins a snapshot again, at the later view or time that some replica demanded. If
// both are the same, it is sent only at the next tick: this node's own replica would otherwise
// answer alike without end.
func (g *Gateway) retake(op *Op) {
	req, queued := &op.request, len(g.ready)
	view, now := req.Cut, req.Now
	g.counts.SnapshotRetries++
	if req.Lasting && !op.viewRefused {
		// Only a later time was demanded, for a version that is ahead of the clock. A trip to
		// another region later, a new view of a busy key would have another such version.
		op.picked = true
	} else {
		req.Cut.Merge(&op.past)
	}
	req.Now, req.Lasting = max(req.Now, op.now), op.Far
	// A view that waits for long falls behind the replicas' history, and is raised. The
	// same wait then goes on in the next round, so its time does not begin again.
	waitEnds := op.waitEnds()
	g.startSnapshot(op)
	for i := range op.parts {
		op.parts[i].waitEnds = waitEnds
	}
	if req.Cut == view && req.Now == now {
		g.ready = g.ready[:queued]
	}
}

// waitEnds returns the earliest of its parts', or zero if no replica has kept it waiting.
func (op *Op) waitEnds() (at stamp.Time) {
	for i := range op.parts {
		if ends := op.parts[i].waitEnds; ends != 0 && (at == 0 || ends < at) {
			at = ends
		}
	}
	return at
}

// endRead follows a round that has read the Op's keys.
func (g *Gateway) endRead(op *Op) {
	if op.readsVersions() && op.request.Verb != wire.Peek {
		g.startWrite(op)
		return
	}
	if op.Yielded() {
		g.endYield(op)
	}
	blind := op.writes() && !op.heedsMarks()
	if !blind {
		op.Token.Saw(&op.past, op.now)
	}
	switch {
	case op.mustYield && !op.Yielded():
		op.forgetCommits()
		g.yield(op)
	case op.writes() && op.Kind != Expire && !op.readsVersions():
		g.startWrite(op)
	case op.request.Verb == wire.Peek:
		g.startSnapshot(op)
	case op.Kind == Expire:
		g.retimeFound(op)
	default:
		g.finishRead(op)
	}
}

func (g *Gateway) finishRead(op *Op) {
	for i := range op.Results {
		op.Withheld += op.Results[i].Withheld
	}
	g.finish(op, nil)
}
