package overload

import (
	"container/list"
	"math"
	"os"
	"strconv"
	"sync"
	"time"
)

// StartWait is how long a session waits to start. One that waits in vain proves overload.
const StartWait = time.Second

var leastStarts, startSpan = knob("WP_FLOOR", standingCalls), time.Duration(knob("WP_SPAN", 125)) * time.Millisecond

func knob(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return usual
}

// Starts lets sessions begin only as fast as their first calls are answered, as TCP's window
// does for packets. A Gate learns of a wait when it ends, which is too late for a sudden peak.
// It is safe for concurrent use, and the zero value is ready.
type Starts struct {
	mu sync.Mutex
	// out counts the first calls on their way, and waiting holds each *Start that has no room.
	out     int
	waiting list.List
	// answered counts the first calls of about the last startSpan, as of answeredAt.
	answered   float64
	answeredAt time.Duration
}

// Start is a session's place in the queue.
type Start struct {
	// Turn is closed when the session may begin.
	Turn  chan struct{}
	calls int
	place *list.Element
}

// Begin returns nil if so many first calls may leave at once. Otherwise the caller waits
// for its turn, or gives up. Calls that leave must be passed to End.
func (s *Starts) Begin(now time.Duration, calls int) *Start {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting.Len() == 0 && s.hasRoom(now) {
		s.out += calls
		return nil
	}
	start := &Start{Turn: make(chan struct{}), calls: calls}
	start.place = s.waiting.PushBack(start)
	return start
}

// GiveUp leaves the queue. It reports false if the turn has come meanwhile.
func (s *Starts) GiveUp(start *Start) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if start.place != nil {
		s.waiting.Remove(start.place)
	}
	return start.place != nil
}

// End takes first calls whose attempt is over, how many were answered, and how much of
// their time was spent on distance.
func (s *Starts) End(now time.Duration, calls, answered int, distance time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fade(now)
	s.out -= calls
	s.answered += float64(answered) * float64(startSpan+distance) / float64(startSpan)
	for s.waiting.Len() > 0 && s.hasRoom(now) {
		start := s.waiting.Remove(s.waiting.Front()).(*Start)
		s.out, start.place = s.out+start.calls, nil
		close(start.Turn)
	}
}

func (s *Starts) hasRoom(now time.Duration) bool {
	if s.out < leastStarts {
		return true
	}
	s.fade(now)
	return s.out < leastStarts+int(s.answered)
}

func (s *Starts) fade(now time.Duration) {
	if passed := now - s.answeredAt; passed >= time.Millisecond {
		s.answered, s.answeredAt = s.answered*math.Exp(-float64(passed)/float64(startSpan)), now
	}
}

// Prove tells the Gate of overload that it has yet to see.
func (g *Gate) Prove(now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.overloaded, g.windows, g.longest = true, 0, 0
	g.shutUntil.Store(max(g.shutUntil.Load(), int64(now+slice)))
}
