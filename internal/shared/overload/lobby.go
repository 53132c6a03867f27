package overload

import (
	"math"
	"time"
)

// leastInHand is how many calls a server may have in hand, however few it has served.
const leastInHand = 64

// Lobby is where the first calls of sessions wait while a server has too much in hand, so that
// sessions begin only as fast as they are served. A Gate learns of a queue from the calls that
// leave it, which is too late for a sudden peak: by then they all time out.
//
// Too much is more than leastInHand and the calls served in about the last normalWait and baseline. So by
// Little's law, calls under way take about that long. First calls always get one part in
// firstShare, so sessions that never end cannot keep all others out. One that has waited for
// hopelessWait is turned away.
//
// The zero value is ready. It is not safe for concurrent use.
type Lobby[T any] struct {
	waiting []visitor[T]
	// inHand counts the calls that have begun and not ended, and firsts those of them that are first calls.
	inHand, firsts int
	// served counts calls, each for less as time passes, as of fadedAt.
	served  float64
	fadedAt time.Duration
	// ended counts calls since spanBegan, and held adds up the time that any were in hand.
	ended           int
	held, spanBegan time.Duration
	baseline        baseline
}

type visitor[T any] struct {
	call  T
	since time.Duration
}

// Began takes a call that the server has started, whether or not it waited.
func (l *Lobby[T]) Began(first bool) {
	if l.inHand++; first {
		l.firsts++
	}
}

// Ended takes such a call when it is over. One that was refused shows no capacity.
func (l *Lobby[T]) Ended(first, served bool) {
	if served {
		l.served++
		l.ended++
	}
	if l.inHand--; first {
		l.firsts--
	}
}

// InHand returns how many calls have begun and not ended.
func (l *Lobby[T]) InHand() int { return l.inHand }

// Waiting returns how many are in the Lobby.
func (l *Lobby[T]) Waiting() int { return len(l.waiting) }

// Advance tells the time, which the other methods go by.
func (l *Lobby[T]) Advance(now time.Duration) {
	passed := now - l.fadedAt
	if passed < time.Millisecond {
		return
	}
	l.served, l.fadedAt = l.served*math.Exp(-float64(passed)/float64(normalWait)), now
	if l.held += passed * time.Duration(l.inHand); now-l.spanBegan >= window {
		if l.ended > 0 {
			l.baseline.note(now, l.held/time.Duration(l.ended)) // by Little's law
		}
		l.ended, l.held, l.spanBegan = 0, 0, now
	}
}

// Hold reports whether a first call must wait, and then keeps it. Idle tells how many of the calls
// in hand wait for something other than processors. Those do not count.
func (l *Lobby[T]) Hold(call T, idle func() int) bool {
	held := len(l.waiting) > 0 || !l.hasRoom(idle)
	if held {
		l.waiting = append(l.waiting, visitor[T]{call, l.fadedAt})
	}
	return held
}

// Due reports whether the oldest call should leave.
func (l *Lobby[T]) Due(idle func() int) bool {
	return len(l.waiting) > 0 && (l.hasRoom(idle) || l.fadedAt-l.waiting[0].since > hopelessWait)
}

// Next removes that call, and says how long it waited. If that was in vain it must be
// turned away, and otherwise begun.
func (l *Lobby[T]) Next() (call T, waited time.Duration, inVain bool) {
	call, waited = l.waiting[0].call, l.fadedAt-l.waiting[0].since
	l.waiting[0], l.waiting = visitor[T]{}, l.waiting[1:]
	return call, waited, waited > hopelessWait
}

func (l *Lobby[T]) hasRoom(idle func() int) bool {
	limit := leastInHand + int(l.served*float64(normalWait+l.baseline.wait())/float64(normalWait))
	return l.inHand < limit || l.firsts*firstShare < l.inHand || l.inHand-idle() < limit
}
