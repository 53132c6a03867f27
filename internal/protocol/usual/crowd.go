package usual

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Reads of one key that meet in a frame share one ask. A Lane's window bounds its frames, so a
// hot key costs its replicas a few asks for each entry node and trip, however often it is read.
// Nothing is kept after the answer.
//
// Invariants:
//   - A rider comes before its crowd's ask has first left. So the answer is as fresh as its own
//     would be, and a plain read still sees every write that was acknowledged before it began.
//   - The crowd's view covers each rider's, and in a snapshot is the same.
//   - Nobody takes on another's token, whose times are only claims. For other regions the view is
//     the node's floor, and the answer has the whole past of its value, as for a new session.
//   - A replica answers only if it has nothing against any token from the riders' least times
//     up to that view; see recovery.Clearance. After any odd reply, each rider asks for itself.

// Crowd is an ask that several Calls ride on.
type Crowd struct {
	// Call has its number and its view, and its one Place is where it was last asked.
	Call
	// SentAt is when that was. Tried is the gateway's.
	SentAt stamp.Time
	Tried  uint8

	terms   terms
	key     []byte
	hash    uint64
	visited uint8
	// recent says that its riders need this region's writes beyond the floor. Others do not wait for those.
	recent bool
	// least has, for each region, the earliest time of any rider that has one.
	least stamp.Vector
	// riders are the IDs of their items.
	riders []uint64
}

// maxCrowds bounds the search in a frame.
const maxCrowds = 128

// repeats notes that a call asks the lane's frame for a key, and reports whether one probably has before.
// Few calls take another key's slot, or two hot keys could push each other out for ever.
func (l *Lane) repeats(c *Call, hash uint64) bool {
	slot, tag := &l.asked[hash%uint64(len(l.asked))], uint16(hash>>48)|1
	again := *slot == tag
	if again {
		*slot = 0
	} else if *slot == 0 || c.number%3 == 0 {
		*slot = tag
	}
	return again
}

// rides reports whether a crowd will answer one of a call's keys, whose view is in the call.
func (e *Entry) rides(c *Call, key int, hash uint64) bool {
	l, s, again := c.Places[key].Lane, e.summary, false
	manner, recent := c.Manner&^(Loads|Absences)|shared, c.view.cut[s.Home] > s.Floor[s.Home]
	var crowd *Crowd
	for _, other := range slices.Backward(l.crowds) {
		if other.hash != hash || !bytes.Equal(other.key, c.Keys[key]) {
			continue
		}
		if again = true; other.Manner == manner && other.MaxValue == c.MaxValue && other.recent == recent &&
			(manner&Snapshot == 0 || other.view.cut == c.view.cut) {
			crowd = other
			break
		}
	}
	if crowd == nil {
		if !again && !l.repeats(c, hash) || len(l.crowds) == maxCrowds {
			return false
		}
		crowd = e.gather(c, key)
		crowd.hash, crowd.Manner, crowd.recent = hash, manner, recent
	}
	crowd.join(c, key, s)
	return true
}

// gather begins a crowd for one of a call's keys.
func (e *Entry) gather(c *Call, key int) *Crowd {
	var crowd *Crowd
	if last := len(e.spare) - 1; last >= 0 {
		crowd, e.spare = e.spare[last], e.spare[:last]
	} else {
		crowd = new(Crowd)
	}
	crowd.key, crowd.riders = append(crowd.key[:0], c.Keys[key]...), crowd.riders[:0]
	crowd.crowd, crowd.MaxValue, crowd.view, crowd.Places[0] = crowd, c.MaxValue, c.view, c.Places[key]
	crowd.SentAt, crowd.Tried, crowd.visited, crowd.least = c.Began, 0, 0, stamp.Vector{}
	e.enter(&crowd.Call)
	l := crowd.Places[0].Lane
	e.open(l, &crowd.Call)
	crowd.terms, l.crowds = l.header.terms, append(l.crowds, crowd)
	return crowd
}

func (crowd *Crowd) join(c *Call, key int, s *Summary) {
	claims := &c.Token.Cut
	if crowd.Manner&Snapshot == 0 {
		floor := s.Floor
		floor[s.Home], claims = c.view.cut[s.Home], &c.view.cut
		crowd.view.cut.Merge(&floor)
		crowd.view.now = max(crowd.view.now, c.view.now, floor.Max())
	}
	for r, t := range claims {
		if t != 0 && (t < crowd.least[r] || crowd.least[r] == 0) {
			crowd.least[r] = t
		}
	}
	crowd.visited |= c.Token.Visited
	crowd.riders = append(crowd.riders, c.number<<keyBits|uint64(key))
	c.Rides |= 1 << key
}

// ask puts a crowd's item in the frame of its lane.
func (crowd *Crowd) ask() {
	l := crowd.Places[0].Lane
	l.frame = l.header.appendAsk(l.frame, &ask{
		id: uint32(crowd.number << keyBits), shard: crowd.Places[0].Shard, manner: crowd.Manner, visited: crowd.visited,
		maxValue: crowd.MaxValue, view: &crowd.view, tokenCut: &crowd.least,
	}, crowd.key)
}

// rider returns the call that awaits an item, or nil.
func (e *Entry) rider(item uint64) (_ *Call, key int) {
	return e.call(item >> keyBits), int(item % MaxKeys)
}

// answerCrowd takes the reply of any replica that the crowd has asked.
func (e *Entry) answerCrowd(crowd *Crowd, from *Lane, m *wire.Reply) {
	if m.Outcome == wire.Held {
		crowd.Held = 1
		return
	}
	if !simple(m) || !e.gateway.ExpandReply(m) {
		e.disband(crowd)
		return
	}
	if from == crowd.Places[0].Lane {
		e.gateway.NoteTrip(from, crowd.SentAt, m)
	}
	for _, item := range crowd.riders {
		if c, key := e.rider(item); c != nil && c.mayTake(m) {
			e.Shared++
			e.show(c, key, m)
		}
	}
	e.disband(crowd)
}

// mayTake reports whether a crowd's answer is right for a rider. A load that misses needs a
// ticket of its own, and a snapshot judges deadlines by its own time.
func (c *Call) mayTake(m *wire.Reply) bool {
	v := &m.Values[0]
	return m.Restart == c.Token.Restart && (v.Found || c.Manner&Loads == 0) && (v.Expires == 0 || v.Expires > c.view.now)
}

// disband ends a crowd. The riders that have no answer ask for themselves.
func (e *Entry) disband(crowd *Crowd) {
	for _, item := range crowd.riders {
		if c, key := e.rider(item); c != nil && c.Open&(1<<key) != 0 {
			e.spellOut(c)
		}
	}
	l := crowd.Places[0].Lane
	l.crowds = slices.DeleteFunc(l.crowds, func(other *Crowd) bool { return other == crowd })
	e.leave(&crowd.Call)
	if len(e.spare) < maxSpare && cap(crowd.riders) <= maxSpare {
		e.spare = append(e.spare, crowd)
	}
}

// maxSpare bounds the crowds that are kept for reuse, and the room for riders in each.
const maxSpare = 1 << 10

// sweepCrowd hedges a crowd as one, or its riders would flood the next replica.
func (e *Entry) sweepCrowd(crowd *Crowd) {
	waited := slices.ContainsFunc(crowd.riders, func(item uint64) bool { return e.call(item>>keyBits) != nil })
	if !waited {
		e.disband(crowd)
		return
	}
	next, hopeless := e.gateway.Hedge(crowd)
	env, l := e.summary.Env, crowd.Places[0].Lane
	if hopeless || next != nil && crowd.terms != e.termsOf(&crowd.Call) {
		e.disband(crowd)
	} else if next != nil {
		l.crowds = slices.DeleteFunc(l.crowds, func(other *Crowd) bool { return other == crowd })
		crowd.Places[0].Lane, crowd.SentAt = next, env.Mono
		e.open(next, &crowd.Call)
		crowd.ask()
	}
}
