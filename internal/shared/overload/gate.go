// Package overload decides when new sessions are turned away, so that those under
// way can finish. Each node has a Gate for the calls that it takes, and each Go client
// one for those that it makes. The package reads no clock: times are durations since
// any fixed instant.
//
// As in CoDel, a queue counts only if it stands. It must also keep growing. A pause
// or a burst leaves a queue that shrinks, and a fixed number of callers one that is
// level, however long. Turning sessions away would help with neither.
//
// During overload, as in RED, the share that is turned away rises with the wait. That
// is counted from its baseline; see baseline.go.
package overload

import (
	"sync"
	"sync/atomic"
	"time"
)

// Reason follows "BUSY " in the reply to a session that is turned away.
// Clients know that reply by Mark.
const (
	Mark   = "new sessions"
	Reason = Mark + " are turned away during overload"
)

const (
	// A queue stands in a window whose calls wait standingWait on average, standingCalls
	// at a time. A busy machine that keeps up has waits of up to normalWait.
	window        = 250 * time.Millisecond
	standingWait  = 80 * time.Millisecond
	standingCalls = 128
	normalWait    = 50 * time.Millisecond
	// Overload begins once a standing queue has outgrown its longest by an eighth in so many
	// windows, and ends after as many with a normal wait.
	proof = 4
	// Timeouts cap a queue, so one beyond hopelessWait need not grow.
	hopelessWait = 500 * time.Millisecond
	// Turning sessions away helps only if one call in firstShare, or more, begins one.
	firstShare = 32

	// The gate is shut for a share of each slice: none at openWait, and all at shutWait.
	slice    = 20 * time.Millisecond
	openWait = 25 * time.Millisecond
	shutWait = 125 * time.Millisecond

	// In an overload there is room for the calls that would end within shutWait, and leastRoom more.
	// That holds for roomLasts after the last answer, since a starved process may get none for seconds.
	leastRoom = 4
	roomLasts = 5 * time.Second
)

// Calls counts some calls that have been answered. One that was refused or timed out
// may have met a partition, and says nothing of load.
type Calls struct {
	// First began a session, Later belong to one under way, and Fills load the cache.
	First, Later, Fills int
	// TurnedAway is how many of the First a server turned away.
	TurnedAway int
	// Waited is the sum of the time that the Later ones spent in queues, and InLobby that
	// which the First spent in a Lobby.
	Waited, InLobby time.Duration
	// Excused is the sum of the time that all spent elsewhere: on their way, or waiting for a token.
	Excused time.Duration
}

// tally is the calls since some time.
type tally struct {
	Calls
	since time.Duration
}

// add takes calls that ended at now. Once a span has passed, it returns all and begins anew.
func (t *tally) add(now, span time.Duration, calls Calls) (all Calls, took time.Duration) {
	t.Calls = Calls{t.First + calls.First, t.Later + calls.Later, t.Fills + calls.Fills, t.TurnedAway + calls.TurnedAway,
		t.Waited + calls.Waited, t.InLobby + calls.InLobby, t.Excused + calls.Excused}
	if now-t.since < span {
		return Calls{}, 0
	}
	all, took, *t = t.Calls, now-t.since, tally{since: now}
	return all, took
}

// meanWait is zero unless there are sessions under way to protect.
func (c Calls) meanWait() time.Duration {
	if c.Later == 0 {
		return 0
	}
	return max(c.Waited/time.Duration(c.Later), c.InLobby/time.Duration(max(c.First, 1)))
}

// crowd reports whether the calls of a span waited in numbers, and sessions were the load.
func (c Calls) crowd(span time.Duration) bool {
	all := c.First + c.Later + c.Fills
	queued := (c.Waited + c.InLobby) / span // by Little's law
	return queued >= standingCalls && c.First*firstShare >= all && 2*c.Fills < all
}

// Gate is safe for concurrent use. The zero Gate is open.
type Gate struct {
	shutUntil, congestedUntil atomic.Int64
	// room is how many calls may be under way, until roomUntil.
	room, roomUntil atomic.Int64

	mu            sync.Mutex // guards the rest
	window, slice tally
	overloaded    bool
	// windows counts toward the proof that overload has begun, or that it has ended.
	windows  int
	recent   time.Duration // the wait of the last few slices
	longest  time.Duration // the wait of the standing queue
	baseline baseline
}

// Shut reports whether new sessions must be turned away.
func (g *Gate) Shut(now time.Duration) bool { return int64(now) < g.shutUntil.Load() }

// Full reports whether a new session must be turned away although the gate may be open, since so many
// calls are under way. Waits are known only as they end, and this count at once. So the gate lets
// in no more than it can serve, however late the answers are that would shut it.
func (g *Gate) Full(now time.Duration, underWay int) bool {
	return int64(now) < g.roomUntil.Load() && int64(underWay) > g.room.Load()
}

// Congested reports whether there is overload, or a standing queue that may become one.
func (g *Gate) Congested(now time.Duration) bool { return int64(now) < g.congestedUntil.Load() }

// Note takes calls that ended at about the same time, now.
func (g *Gate) Note(now time.Duration, calls Calls) {
	if calls == (Calls{}) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if all, took := g.window.add(now, window, calls); took > 0 {
		g.noteBaseline(now, all)
		g.judge(now, all, took)
		g.measureRoom(now, all, took)
		if g.overloaded || g.windows > 0 {
			g.congestedUntil.Store(int64(now + 2*window))
		}
	}
	if g.window.TurnedAway >= standingCalls {
		g.turn(now, true)
	}
	if !g.overloaded {
		return
	}
	if all, took := g.slice.add(now, slice, calls); took > 0 {
		// Slow answers come in clumps, which most slices miss. So a fall counts by degrees.
		g.recent = max(all.meanWait(), (all.meanWait()+g.recent)/2)
		g.shutUntil.Store(int64(now + shutFor(g.recent-g.baseline.wait(), took)))
	}
}

// measureRoom takes a window's calls, and applies Little's law.
func (g *Gate) measureRoom(now time.Duration, calls Calls, span time.Duration) {
	if !g.overloaded {
		g.roomUntil.Store(0)
		return
	}
	allowed := time.Duration(calls.First+calls.Later+calls.Fills)*(shutWait+g.baseline.wait()) + calls.Excused
	g.room.Store(leastRoom + int64(allowed/span))
	g.roomUntil.Store(int64(now + roomLasts))
}

// shutFor returns how long to shut the gate after a slice of some length. A wait beyond
// shutWait shuts it for longer than a slice, since answers then come in bursts.
func shutFor(wait, length time.Duration) time.Duration {
	share := min(float64(wait-openWait)/float64(shutWait-openWait), 1)
	return time.Duration(share*float64(min(length, shutWait))) + min(max(wait-shutWait, 0)/4, window)
}

// judge takes a window's calls, and decides whether there is overload.
func (g *Gate) judge(now time.Duration, calls Calls, span time.Duration) {
	switch wait := calls.meanWait(); {
	case g.overloaded && wait > normalWait+g.baseline.wait():
		g.windows = 0
	case g.overloaded:
		g.windows += int(span / window)
	case wait < standingWait: // a queue that moves between servers may be out of sight for a moment
		g.windows = max(g.windows-int(span/window), 0)
		if g.windows == 0 {
			g.longest = 0
		}
	case calls.crowd(span) && wait > min(g.longest+g.longest/8, hopelessWait):
		g.windows, g.longest = g.windows+1, wait
	}
	if g.windows >= proof {
		g.turn(now, !g.overloaded)
	}
}

func (g *Gate) turn(now time.Duration, overloaded bool) {
	if overloaded && !g.overloaded {
		g.baseline.probe(now)
	}
	g.overloaded, g.windows, g.longest = overloaded, 0, 0
}

func (g *Gate) noteBaseline(now time.Duration, calls Calls) {
	switch {
	case calls.Later == 0:
	case g.overloaded:
		g.baseline.hold(now, calls.Waited/time.Duration(calls.Later))
	default:
		g.baseline.note(now, calls.Waited/time.Duration(calls.Later))
	}
}
