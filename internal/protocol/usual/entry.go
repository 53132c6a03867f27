package usual

import (
	"math/bits"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Call is a read that has to ask some replica. Its gateway sets the exported fields down to
// Loader, and the Places of its keys.
type Call struct {
	// Op is the gateway's.
	Op any
	// Token has been admitted by the Summary.
	Token    *token.Token
	Keys     [][]byte
	Manner   Manner
	MaxValue int
	Loader   uint64

	// Open has a bit for each key that has no answer yet, and Held for one that its replica keeps waiting.
	// Rides has one for each that a Crowd asks for.
	Open, Held, Rides uint16
	// expected has one for each whose answer has been gathered.
	expected uint16
	// crowd is the one whose Call this is, or nil.
	crowd  *Crowd
	number uint64
	// Began is the monotonic time of Begin.
	Began stamp.Time
	// restart is the token's, which only the last answer need touch.
	restart stamp.Time
	// Past and Now are what the answers so far raise the token to.
	Now  stamp.Time
	Past stamp.Vector
	// view is that of a snapshot.
	view   view
	Places [MaxKeys]Place
	// until is the greatest past that all the answers to a Fresh call reflect.
	until stamp.Vector
}

// Place is where a key is asked for.
type Place struct {
	Lane  *Lane
	Shard keyspace.Shard
}

// Number returns the one that CallOf gives for its items.
func (c *Call) Number() uint64 { return c.number }

// View returns that of a Snapshot.
func (c *Call) View() (cut stamp.Vector, now stamp.Time) { return c.view.cut, c.view.now }

// Gateway is what an Entry needs of its own. None of these may call the Entry.
type Gateway interface {
	// SendAsks keeps nothing of the frame.
	SendAsks(to *Lane, frame []byte)
	// ExpandReply leaves a reply with no packed values, or reports false.
	ExpandReply(m *wire.Reply) bool
	// Expect says that a call is about to get an answer, and then ExpectValue for which key, and how large.
	// ExpectEnd says that those are its last.
	Expect(c *Call)
	ExpectEnd(c *Call)
	ExpectValue(c *Call, key, bytes int)
	// NoteTrip is told of a reply that ends an item, and when that was asked for.
	NoteTrip(from *Lane, asked stamp.Time, m *wire.Reply)
	// Show gives a call the value of one key. It keeps nothing of m.
	Show(c *Call, key int, m *wire.Reply)
	// End says that a call has all its values, and its new token.
	End(c *Call)
	// SpellOut hands over a call whose Open keys have been asked for, but for its Rides. Late then takes the replies.
	// If none is Open, the answers are not of one snapshot.
	SpellOut(c *Call)
	Late(from *Lane, m *wire.Reply)
	// Awaits reports whether a call that was spelled out has yet to end.
	Awaits(number uint64) bool
	// Hedge returns the next lane for a crowd that is overdue, or nil. The riders of a hopeless one may do better alone.
	Hedge(crowd *Crowd) (next *Lane, hopeless bool)
}

// Entry holds a node's Calls.
type Entry struct {
	summary *Summary
	gateway Gateway
	// ring has the calls from oldest up to next by their numbers, and nil for those that have
	// left. Its size is a power of two.
	ring         []*Call
	oldest, next uint64
	// loaded are the lanes whose frames the next Flush may send.
	loaded []*Lane
	// answer is the room for one.
	answer   wire.Reply
	gathered gathered
	spare    []*Crowd
	// Shared counts the keys that crowds have answered.
	Shared uint64
}

// Init must come first. The seed must differ each time that the node starts, since a replica
// may still owe replies to its last run.
func (e *Entry) Init(summary *Summary, gateway Gateway, seed uint64) {
	const room = 1 // bit, so that the numbers never wrap
	e.summary, e.gateway, e.ring = summary, gateway, make([]*Call, 256)
	e.oldest = seed>>(64-(highBits+lowBits-keyBits-room)) + 1
	e.next, e.answer.Values = e.oldest, make([]wire.Value, 1)
}

func (e *Entry) slot(number uint64) **Call { return &e.ring[number&uint64(len(e.ring)-1)] }

// call returns nil if the one with this number has left.
func (e *Entry) call(number uint64) *Call {
	if number-e.oldest >= e.next-e.oldest {
		return nil
	}
	return *e.slot(number)
}

func (e *Entry) enter(c *Call) {
	if e.next-e.oldest == uint64(len(e.ring)) {
		e.ring = append(e.ring, e.ring...) // each call is in its new place, and in one that is not in use
		for number := e.next; number < e.oldest+uint64(len(e.ring)); number++ {
			*e.slot(number) = nil
		}
	}
	c.number, c.Began, c.Open, c.Held, c.Rides = e.next, e.summary.Env.Mono, 1<<len(c.Keys)-1, 0, 0
	c.Past, c.Now, c.expected = stamp.Vector{}, 0, 0
	*e.slot(e.next) = c
	e.next++
}

func (e *Entry) leave(c *Call) {
	*e.slot(c.number) = nil
	for e.oldest != e.next && *e.slot(e.oldest) == nil {
		e.oldest++
	}
}

// Begin asks for a call's keys.
func (e *Entry) Begin(c *Call) {
	e.enter(c)
	s, t := e.summary, c.Token
	c.restart = t.Restart
	a := ask{manner: c.Manner, visited: t.Visited, maxValue: c.MaxValue, view: &c.view, tokenCut: &t.Cut, loader: c.Loader}
	if c.Manner&Snapshot != 0 {
		foldKeys(t, c.Keys)
		s.viewOfAll(t, &c.view)
	}
	if c.Manner&Fresh != 0 {
		for r := range c.until {
			c.until[r] = stamp.Never
		}
	}
	for i, key := range c.Keys {
		l, hash := c.Places[i].Lane, keyspace.Hash(key)
		if c.Manner&Snapshot == 0 {
			a.own = s.viewOfKey(t, hash, &c.view)
		}
		if e.open(l, c); !e.rides(c, i, hash) {
			a.id, a.shard = uint32(c.number<<keyBits)|uint32(i), c.Places[i].Shard
			l.frame = l.header.appendAsk(l.frame, &a, key)
		}
	}
}

func foldKeys(t *token.Token, keys [][]byte) {
	for i := 0; i < len(keys) && len(t.Recent()) > 0; i++ {
		t.FoldKey(keyspace.Hash(keys[i]))
	}
}

// Reply takes one whose ID IsItem.
func (e *Entry) Reply(from *Lane, m *wire.Reply) {
	number, key := CallOf(m.ID)
	c := e.call(number)
	e.pass(from, number)
	switch {
	case c == nil:
		e.gateway.Late(from, m)
	case c.crowd != nil:
		e.answerCrowd(c.crowd, from, m)
	case c.Open&(1<<key) == 0, c.Places[key].Lane != from:
	case m.Outcome == wire.Held:
		c.Held = 1 << key
		e.spellOut(c)
	case !simple(m) || m.Restart != c.restart || m.Values[0].Packed && !e.gateway.ExpandReply(m):
		e.spellOut(c)
		e.gateway.Late(from, m)
	default:
		e.gateway.NoteTrip(from, c.Began, m)
		e.show(c, key, m)
	}
}

func (e *Entry) show(c *Call, key int, m *wire.Reply) {
	c.Past.Merge(&m.Past)
	c.Now, c.Open, c.expected = max(c.Now, m.Now), c.Open&^(1<<key), 0
	e.gateway.Show(c, key, m)
	switch agree := c.Manner&Fresh == 0 || c.stillAgrees(m); {
	case c.Open != 0:
	case !agree, c.Manner&Snapshot != 0 && !c.view.cut.Covers(&c.Past) && c.AsksAShardTwice():
		e.spellOut(c)
	default:
		foldKeys(c.Token, c.Keys)
		c.Token.Saw(&c.Past, c.Now)
		e.leave(c)
		e.gateway.End(c)
	}
}

// AsksAShardTwice reports whether two of its keys are of one shard.
//
// Their answers may differ about an entry that was stamped late, so that its From is within the view and its
// Safe is not: a replica shows that once it has it. Nothing in the view depends on such an entry. But the same key, or
// another of the same decision, must show it too. An answer that shows one has a Past beyond the view.
func (c *Call) AsksAShardTwice() bool {
	places := c.Places[:len(c.Keys)]
	for i, at := range places {
		if slices.ContainsFunc(places[:i], func(other Place) bool { return other.Shard == at.Shard }) {
			return true
		}
	}
	return false
}

// stillAgrees takes an answer to a Fresh call, and reports whether those so far are of one snapshot. They are
// if each reflects the pasts of all, as it does unless some key has just been written or has expired.
func (c *Call) stillAgrees(m *wire.Reply) bool {
	c.until.Limit(&m.Until)
	for r := 0; r < len(c.until) && m.Values[0].Expires != 0; r++ {
		c.until[r] = min(c.until[r], m.Values[0].Expires-1)
	}
	return len(c.Keys) == 1 || c.until.Covers(&c.Past)
}

func (e *Entry) spellOut(c *Call) {
	e.leave(c)
	e.gateway.SpellOut(c)
}

// Sweep spells out each call that has an overdue key. It looks only at those that are so old.
func (e *Entry) Sweep(age stamp.Time, overdue func(c *Call, key int) bool) {
	for number := e.oldest; number < e.next; number++ {
		c := e.call(number)
		if c == nil {
			continue
		}
		if e.summary.Env.Mono-c.Began < age {
			return
		}
		if c.crowd != nil {
			e.sweepCrowd(c.crowd)
		} else if c.hasOpen(overdue) {
			e.spellOut(c)
		}
	}
}

func (c *Call) hasOpen(such func(c *Call, key int) bool) bool {
	for open := c.Open; open != 0; open &= open - 1 {
		if such(c, bits.TrailingZeros16(open)) {
			return true
		}
	}
	return false
}
