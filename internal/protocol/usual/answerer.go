package usual

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// Node is what an Answerer needs of its own. None of these may call the Answerer.
type Node interface {
	Replicas
	// Served says that the keys at these spots are being asked for.
	Served(spots []Spot)
	// Pass hands a request to its replica, which replies in the ordinary way.
	Pass(from topology.NodeID, shard keyspace.Shard, req *wire.Request)
	// SendAnswers keeps nothing of m.
	SendAnswers(to topology.NodeID, m *wire.Usual)
}

// Answerer answers the frames that come to a node.
type Answerer struct {
	summary *Summary
	node    Node
	looker
	// bytes holds the frames that wait.
	bytes  []byte
	frames []frame
	// asks and spots are the items in hand.
	asks    []heldAsk
	spots   []Spot
	request request
	// out has, from itemsAt, the answers to frame to.
	to      *frame
	out     wire.Usual
	itemsAt int
}

type frame struct {
	header
	from topology.NodeID
	// end is where its items end in bytes.
	end int
}

type heldAsk struct {
	frame *frame
	rawAsk
}

// Init must come first.
func (a *Answerer) Init(summary *Summary, node Node) {
	a.summary, a.node, a.out.Answers = summary, node, true
}

// Take keeps a copy of a frame of asks for Answer. It reports whether the frame was well formed.
func (a *Answerer) Take(from topology.NodeID, bytes []byte) bool {
	f := frame{from: from}
	items, ok := f.parse(bytes)
	for rest := items; ok && len(rest) > 0; {
		_, rest, ok = cutAsk(rest)
	}
	if ok {
		a.bytes = append(a.bytes, items...)
		f.end = len(a.bytes)
		a.frames = append(a.frames, f)
	}
	return ok
}

// Loaded reports whether Answer has anything to do.
func (a *Answerer) Loaded() bool { return len(a.frames) > 0 }

// Full reports whether so many asks wait that more would gain nothing.
func (a *Answerer) Full() bool { return len(a.bytes) >= fullBytes }

// Answer answers the frames that have been taken.
func (a *Answerer) Answer() {
	a.begin(a.summary.Env, a.node)
	start := 0
	for i := range a.frames {
		f := &a.frames[i]
		for items := a.bytes[start:f.end]; len(items) > 0; {
			var raw rawAsk
			raw, items, _ = cutAsk(items) // Take has checked them
			a.asks, a.spots = append(a.asks, heldAsk{f, raw}), append(a.spots, Spot{keyspace.Hash(raw.key()), raw.shard()})
			if len(a.asks) == together {
				a.answerThoseInHand()
			}
		}
		start = f.end
	}
	a.answerThoseInHand()
	a.turnTo(nil)
	a.bytes, a.frames = a.bytes[:0], a.frames[:0]
}

func (a *Answerer) answerThoseInHand() {
	a.warm(a.spots)
	a.node.Served(a.spots)
	for i, ask := range a.asks {
		if ask.frame != a.to || len(a.out.Frame) >= fullBytes {
			a.turnTo(ask.frame)
		}
		a.answer(ask.rawAsk, a.spots[i])
	}
	a.asks, a.spots = a.asks[:0], a.spots[:0]
}

// turnTo sends the answers so far, and begins those to a frame.
func (a *Answerer) turnTo(f *frame) {
	if len(a.out.Frame) > a.itemsAt {
		a.node.SendAnswers(a.to.from, &a.out)
	}
	a.to, a.out.Frame, a.out.Uses = f, a.out.Frame[:0], a.out.Uses[:0]
	if f != nil {
		a.out.Frame = f.append(a.out.Frame)
		a.itemsAt = len(a.out.Frame)
	}
}

// answer drops an ask that is malformed. Its call will be overdue.
func (a *Answerer) answer(raw rawAsk, spot Spot) {
	f, req := a.to, &a.request.Request
	if !f.parseAsk(raw, &a.request) {
		return
	}
	req.Hash = spot.Hash
	if req.Verb == wire.Snapshot {
		req.Read.Guessed = 1 << f.from.Region()
	}
	var m *wire.Reply
	if a.summary.Open && f.restart == a.summary.Env.Restart { // an answer can tell of no other restart
		m = a.look(spot.Shard, req)
	}
	if m == nil || !fits(m) {
		a.pass(spot.Shard, req)
		return
	}
	if v := &m.Values[0]; v.Packed {
		if id := pack.DictionaryOf(v.Bytes); id != 0 && !slices.Contains(a.out.Uses, id) {
			a.out.Uses = append(a.out.Uses, id)
		}
	}
	a.out.Frame = f.appendAnswer(a.out.Frame, m, recovery.TokenCut(req))
}

func (a *Answerer) pass(shard keyspace.Shard, req *wire.Request) {
	if req.Verb != wire.Fresh { // which always waits, but not for long
		a.out.Frame = appendHeld(a.out.Frame, req.ID)
	}
	if load := req.Read.Load; load != nil {
		req.Read.Load = new(*load) // the replica may keep it
	}
	a.node.Pass(a.to.from, shard, req)
}
