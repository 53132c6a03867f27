package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/replica"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/token"
	"github.com/waypoint-cache/waypoint/internal/versions"
	"github.com/waypoint-cache/waypoint/internal/wire"
)

// progress is an Op's way through the entry server. An Op takes one or more
// rounds, and a round asks one seat of each shard involved.
type progress struct {
	slot     int
	deadline stamp.Time
	// started is false while the Op waits for the node's clock.
	started bool
	// request is what the round asks, but for each part's ID and keys.
	request wire.Request
	round   uint32
	parts   []part
	open    int
	// keys are grouped by shard, and order gives each one's place in Op.Keys.
	keys  [][]byte
	order []keyPlace

	// What the round's replies add up to. Retake says that a seat refused the view.
	past   stamp.Vector
	until  stamp.Vector
	now    stamp.Time
	wrote  token.Write
	top    stamp.Time
	retake bool
	// A snapshot that copies spoilt is taken again without them.
	usedCopies, shunCopies bool
	values                 []byte
}

// keyPlace is a shard in its high half and an index in its low, so that it sorts by shard.
type keyPlace uint32

// keptValueBytes is the largest buffer that an Op keeps for reuse.
const keptValueBytes = 64 << 10

func (p *progress) recycled() progress {
	if cap(p.values) > keptValueBytes {
		p.values = nil
	}
	clear(p.keys)
	return progress{parts: p.parts[:0], keys: p.keys[:0], order: p.order[:0], values: p.values[:0]}
}

const (
	// idLead is how long before its time a write's ID is good.
	idLead = 250 * ms
	// farFuture is the lead from which a token cannot be of this cluster's making.
	farFuture = 10 * stamp.Second
	// scanShardShift puts the shard above a seat's cursor in an Op's.
	scanShardShift = 40
)

var (
	errStarting = fmt.Errorf("%w the node is starting", ErrTryAgain)
	errAhead    = fmt.Errorf("%w the token is ahead of this server's clock", ErrTryAgain)
	errReadLate = fmt.Errorf("%w no replica could cover the token within 100 ms", ErrTryAgain)
	errUnacked  = fmt.Errorf("%w two replicas did not confirm the write in time; it may have taken effect, so send it again with the same token and ID", ErrTryAgain)
	errBusy     = fmt.Errorf("%w the node has too many operations in hand", ErrBusy)
	errForeign  = fmt.Errorf("%w %w", ErrBadToken, token.ErrForeign)
	errFuture   = fmt.Errorf("%w the token is from the far future", ErrBadToken)
	errLost     = fmt.Errorf("%w the token may depend on writes that were destroyed with their replicas", ErrLost)
	errFull     = fmt.Errorf("%w a replica of this key is near its memory limit; nothing was written, and deletes still work", ErrOOM)
	errKeys     = fmt.Errorf("ERR a read takes 1 to %d keys, and a write takes one", keyspace.MaxKeysPerGet)
	errKeySize  = fmt.Errorf("ERR the key is over the limit of %d bytes", keyspace.MaxKeyBytes)
	errValue    = fmt.Errorf("ERR the value is over the limit of %d bytes", keyspace.MaxValueBytes)
	errTTL      = errors.New("ERR invalid expire time")
	errCursor   = errors.New("ERR invalid cursor")
)

// Admit checks a token as Submit would, and begins its session if it is new.
func (n *Node) Admit(t *token.Token) error {
	switch lead := t.Now - n.env.Now; {
	case t.Cluster != 0 && t.Cluster != n.env.Map.Cluster:
		return errForeign
	case !n.clock.Agreed():
		return errStarting
	case lead > farFuture:
		return errFuture
	case lead > replica.MaxLead:
		return errAhead
	case t.Cluster == 0:
		t.Cluster, t.Began = n.env.Map.Cluster, n.env.Now
	}
	return nil
}

// Submit starts an operation.
func (n *Node) Submit(op *Op) {
	n.busyAt = n.env.Mono
	op.Err = n.validate(op)
	if op.Err != nil {
		op.Done(op)
		return
	}
	// The deadline is noticed at a tick, which must still be within 100 ms.
	op.deadline, op.started = n.env.Mono+min(replica.ReadWait, 100*ms-3*n.env.Tuning.Heartbeat/2), false
	if op.writes() {
		op.deadline = n.env.Mono + n.env.Tuning.WriteWait + stamp.Time(len(op.Value)/slowBytesPerMicro)
		n.env.Counters.Writes++
	} else {
		n.env.Counters.Reads += uint64(len(op.Keys))
	}
	n.track(op)
	n.begin(op)
	n.proceed()
}

func (op *Op) reads() bool { return op.Kind == Get || op.Kind == View }

func (op *Op) writes() bool { return op.Kind == Set || op.Kind == Del || op.Kind == Fill }

func (n *Node) validate(op *Op) error {
	switch {
	case (op.reads() || op.Kind == Outbid) && (len(op.Keys) == 0 || len(op.Keys) > keyspace.MaxKeysPerGet), op.writes() && len(op.Keys) != 1:
		return errKeys
	case slices.ContainsFunc(op.Keys, func(key []byte) bool { return len(key) > keyspace.MaxKeyBytes }):
		return errKeySize
	case len(op.Value) > keyspace.MaxValueBytes:
		return errValue
	case op.TTL < 0 || op.TTL > stamp.Never/2:
		return errTTL
	case op.Kind == Scan && op.Cursor>>scanShardShift >= uint64(len(n.seatOf)):
		return errCursor
	case n.inFlight >= maxInFlight:
		n.env.Counters.Refusals++
		return errBusy
	}
	return nil
}

// begin starts the Op's first round, once the node has a clock to judge it by.
func (n *Node) begin(op *Op) {
	if !n.clock.Agreed() {
		return
	}
	op.started = true
	if err := n.Admit(&op.Token); err != nil {
		n.finish(op, err)
		return
	}
	t := &op.Token
	if op.Kind == Fill && t.Now > n.env.Now+n.env.Tuning.Heartbeat {
		// It waits, or its stamp would lead the clock. Admit bounds how long.
		op.started, op.deadline = false, n.env.Mono+n.env.Tuning.WriteWait
		return
	}
	if op.reads() || op.Plain && op.Kind == Del {
		n.requestFor(t, op.Keys, &op.request)
	} else {
		n.requestFor(t, nil, &op.request)
	}
	n.split(op)
	switch {
	case op.Kind == Scan:
		op.request.Cursor = op.Cursor % (1 << scanShardShift)
		n.startRound(op, wire.List)
	case op.Kind == Count:
		op.Cursor = 0
		n.startRound(op, wire.Count)
	case op.Kind == Fill:
		n.startFill(op)
	case op.Kind == Outbid || op.Plain && op.Kind == Set:
		op.request.Cut = stamp.Vector{}
		n.startRound(op, wire.Peek)
	case op.Plain && (op.Kind == Del || len(op.Keys) > 1):
		n.startRound(op, wire.Peek)
	case op.Plain:
		n.startRound(op, wire.Fresh)
	case op.writes():
		n.startWrite(op, 0)
	case len(op.Keys) > 1 || op.Kind == View:
		n.startSnapshot(op)
	default:
		n.startRound(op, wire.Read)
	}
}

// requestFor folds what the token need no longer list, and its writes of keys
// that are about to be read, and starts req from it.
func (n *Node) requestFor(t *token.Token, keys [][]byte, req *wire.Request) {
	t.Visited |= 1 << n.home
	if len(t.Recent()) > 0 {
		floor := n.floor()
		t.FoldPassed(&floor)
	}
	req.Own = wire.Own{}
	for i := 0; i < len(keys) && len(t.Recent()) > 0; i++ {
		before := t.Cut[n.home]
		if w, only := t.FoldKey(keyspace.Hash(keys[i])); only && w.Region == n.home {
			req.Own = wire.Own{Before: before, Log: w.Seat + 1}
		}
	}
	req.Cut, req.Now, req.Began, req.Homebound = t.Cut, t.Now, t.Began, t.Visited == 1<<n.home
}

// split makes a part for each shard that the Op needs.
func (n *Node) split(op *Op) {
	shards := len(n.seatOf)
	switch op.Kind {
	case Scan:
		op.parts = append(op.parts, part{shard: keyspace.Shard(op.Cursor >> scanShardShift)})
		return
	case Count:
		for shard := range shards {
			op.parts = append(op.parts, part{shard: keyspace.Shard(shard)})
		}
		return
	default:
	}
	for i, key := range op.Keys {
		op.order = append(op.order, keyPlace(keyspace.ShardOf(key, shards))<<16|keyPlace(i))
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

// floor is a view that every shard has probably reached.
func (n *Node) floor() stamp.Vector {
	floor := n.env.Cut
	if len(n.seats) > 0 && n.seats[0].LocalFloor() > n.env.Now-2*replica.IdleBeat {
		floor[n.home] = n.seats[0].LocalFloor()
	} else { // with no seat to go by, allow for idle groups
		floor[n.home] = n.env.Now - replica.IdleBeat - 2*n.env.Tuning.Heartbeat
	}
	return floor
}

// pickView sets req to one view and one time for every shard of a snapshot, and
// returns the furthest that such a snapshot can hold.
func (n *Node) pickView(t *token.Token, req *wire.Request) (until stamp.Vector) {
	floor := n.floor()
	req.Cut.Merge(&floor)
	req.Cut.Merge(&t.Cut)
	req.Now = max(req.Now, t.Now, n.env.Now, req.Cut.Max())
	for r := range until {
		until[r] = req.Now
	}
	return until
}

func (n *Node) startSnapshot(op *Op) {
	op.until = n.pickView(&op.Token, &op.request)
	n.startRound(op, wire.Snapshot)
}

// startWrite fixes the version, above floor, before any copy of the write is sent.
func (n *Node) startWrite(op *Op, floor stamp.Time) {
	id := op.ID
	if id == (stamp.Version{}) {
		id = stamp.Version{Time: n.env.Now, Rand: n.env.Rand.Uint64()}
	} else if err := n.checkAge("ID", id.Time); err != nil {
		n.finish(op, err)
		return
	}
	record := versions.Record{Version: stamp.Version{Time: max(id.Time, op.Token.Now+1, floor+1), Rand: id.Rand}}
	if op.Kind == Del {
		record.Flags = versions.Dead
	} else if record.Value = op.Value; op.TTL != 0 {
		record.Expires = record.Version.Time + op.TTL
	}
	op.request.Record, op.request.Cut = record, op.Token.Past()
	n.startRound(op, wire.Write)
}

func (n *Node) startFill(op *Op) {
	ticket := &op.Ticket
	if err := n.checkAge("ticket", ticket.At); err != nil {
		n.finish(op, err)
		return
	}
	if latest := max(ticket.Beat.Time, ticket.Seen.Max()); latest > n.env.Now+replica.MaxLead {
		n.finish(op, n.checkAge("ticket", latest))
		return
	}
	record := versions.Record{Flags: versions.Filled, Value: op.Value}
	if op.TTL != 0 {
		record.Expires = ticket.At + op.TTL
	}
	record.Version = versions.FillVersion(ticket.Beat, op.Value, record.Expires)
	op.request.Record, op.request.Cut, op.request.Now, op.request.Seen = record, op.Token.Past(), ticket.At, ticket.Seen
	// A fill's version is low, so it is its stamp that must lift readers above
	// every version in its past.
	op.request.Cut.Raise(n.home, op.Token.Now)
	n.startRound(op, wire.Write)
}

func (n *Node) checkAge(what string, at stamp.Time) error {
	switch {
	case at > n.env.Now+idLead:
		return n.badID(what + " is from the future")
	case at < n.env.Now-n.env.Tuning.Grace:
		return n.badID(what + " is too old")
	}
	return nil
}

func (n *Node) badID(reason string) error {
	return fmt.Errorf("%w the %s; server time %d", ErrBadID, reason, n.env.Now)
}

// absorb adds one part's reply to its Op.
func (n *Node) absorb(op *Op, part *part, m *wire.Reply) {
	op.past.Merge(&m.Past)
	op.until.Limit(&m.Until)
	op.now, op.wrote = max(op.now, m.Now), token.Write{Safe: m.Safe, Seat: m.Seat, Region: n.home}
	switch verb := op.request.Verb; {
	case m.Outcome == wire.Raise:
		op.retake = true
	case verb == wire.Count:
		op.Cursor += m.Cursor
	case verb == wire.List:
		for i := range m.Values {
			op.Results = append(op.Results, Result{Found: true, Value: op.keep(m.Values[i].Bytes)})
		}
		if op.Cursor = uint64(part.shard)<<scanShardShift | m.Cursor; m.Cursor == 0 {
			op.Cursor = uint64((int(part.shard)+1)%len(n.seatOf)) << scanShardShift
		}
	default:
		for i := range min(len(m.Values), part.end-part.first) {
			v, result := &m.Values[i], &op.Results[uint16(op.order[part.first+i])]
			result.Found, result.Value, result.Expires, op.top = v.Found, op.keep(v.Bytes), v.Expires, max(op.top, v.Version.Time)
			if !v.Found {
				result.Ticket = Ticket{Beat: v.Version, At: n.env.Now, Seen: m.Seen}
			}
		}
	}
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
func (n *Node) endRound(op *Op) {
	t, req := &op.Token, &op.request
	if op.usedCopies && req.Verb == wire.Snapshot && !op.until.Covers(&op.past) {
		op.retake = true
	}
	switch {
	case op.retake:
		op.usedCopies, op.shunCopies = false, true
		n.env.Counters.SnapshotRetries++
		req.Cut.Merge(&op.past)
		req.Now = max(req.Now, op.now)
		n.startSnapshot(op)
	case req.Verb == wire.Write:
		if t.Now = max(t.Now, req.Record.Version.Time); op.wrote.Safe != 0 {
			op.wrote.Tag = token.TagOf(keyspace.Hash(op.Keys[0]))
			t.Wrote(op.wrote)
		}
		n.finish(op, nil)
	case req.Verb != wire.Peek:
		t.Saw(&op.past, op.now)
		n.finish(op, nil)
	case op.Kind == Outbid:
		t.Now = max(t.Now, op.top)
		n.finish(op, nil)
	case op.Kind == Get:
		t.Saw(&op.past, op.now)
		n.startSnapshot(op)
	default:
		if op.Kind == Del {
			t.Saw(&op.past, op.now)
		}
		n.startWrite(op, op.top)
	}
}
