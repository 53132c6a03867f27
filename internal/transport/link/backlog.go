package link

import (
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/threads"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// backlogTurns makes those who send or read a backlog give way to other work.
//
// A reader with a backlog can always run, and five of them would keep clients and
// local peers waiting for 50 ms at each step. So they take turns, and after a
// slice of work the one whose turn it is waits for the poller, which wakes every
// reader that has input. That takes microseconds if none has.
type backlogTurns struct {
	mu sync.Mutex // is held for a turn, and guards the rest
	// left is what remains of the slice.
	left   time.Duration
	poller socket.Poller
}

// burst measures the input that a reader has had without a pause. A backlog may come
// in batches of any size.
type burst struct {
	bytes   int
	endedAt time.Time
}

// add counts input that has just come, and reports whether it is part of a backlog.
func (b *burst) add(bytes int) bool {
	if time.Since(b.endedAt) > burstGap {
		b.bytes = 0
	}
	b.bytes += bytes
	return b.bytes >= backlogBytes
}

// rest notes that the input has been dealt with.
func (b *burst) rest() { b.endedAt = time.Now() }

// BacklogTurn runs a step of work on a backlog when its turn comes. It is called
// without the Owner's lock.
func (m *Mesh) BacklogTurn(work func()) {
	b := &m.turns
	b.mu.Lock()
	defer b.mu.Unlock()
	began := time.Now()
	work()
	b.left -= time.Since(began)
	if b.left > 0 {
		return
	}
	time.Sleep(restAfter(-b.left))
	began = time.Now()
	b.poller.Await()
	b.left = min(max(time.Since(began), minSlice), maxSlice)
	if b.left >= crowdedSlice {
		threads.Behind()
	}
}

// restAfter returns how long the backlog leaves the node alone, after a turn that ran
// so far past its slice. A long overrun shows a machine that is short of processors. The
// poller then finds no input, because the peers that would send it are not running.
func restAfter(overrun time.Duration) time.Duration {
	if overrun <= ordinaryOverrun {
		return 0
	}
	return min(2*overrun, maxRest)
}
