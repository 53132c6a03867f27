package trunk

import (
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// readLine keeps the lanes of a recovery from all being ready to run at once. Go serves sockets in the order in
// which their input came, so each step of a call would wait while hundreds of lanes were read. They wait here
// instead, and the line gives way to all other input now and then. No work is done in it.
type readLine struct {
	mu sync.Mutex // is held to pass, and guards the rest
	// passed counts the lanes since it last gave way. It may next do so at movesUntil.
	passed     int
	movesUntil time.Time
	poller     socket.Poller
}

// await returns in the caller's turn. The line moves for as long as it last gave way, so other work cannot stop it.
func (l *readLine) await() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.passed++; l.passed < lanesInARow {
		return
	}
	began := time.Now()
	if began.Before(l.movesUntil) {
		return
	}
	l.poller.Await()
	now := time.Now()
	l.passed, l.movesUntil = 0, now.Add(min(now.Sub(began), longestRun))
}
