package host

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// inbox gathers the calls of several connections, so that one goroutine starts them all
// under one hold of the lock, with the node's state in its own cache. The others go on
// with their replies meanwhile. That is flat combining.
type inbox struct {
	// loaded says that takeInbox has work.
	loaded atomic.Bool

	mu    sync.Mutex // guards the next four
	calls []*Call
	// room is what the node last had, less the calls that have been posted since.
	room int
	// since is when the first of the calls came. Claimed says that a goroutine will start them.
	since   stamp.Time
	claimed bool

	// The Host's lock guards spare.
	spare []*Call
}

// post is Submit by way of the inbox. It reports false, and does nothing, if the node may have no room.
func (h *Host) post(calls []*Call, more bool) bool {
	in, now := &h.inbox, stamp.Span(time.Since(h.born))
	in.mu.Lock()
	if in.room <= 0 {
		in.mu.Unlock()
		return false
	}
	in.room -= len(calls)
	if len(in.calls) == 0 {
		in.since = now
	}
	in.calls = append(in.calls, calls...)
	in.loaded.Store(true)
	overdue := len(in.calls) >= maxInboxCalls || now-in.since > maxYield
	claims := !more && !in.claimed
	in.claimed = in.claimed || claims
	in.mu.Unlock()
	if claims && !overdue {
		runtime.Gosched() // as in unlock
	}
	if claims || overdue {
		h.lock()
		h.takeInbox()
		h.unlockAndSend(false)
	}
	return true
}

// offer tells the inbox how many more calls the node has room for.
func (in *inbox) offer(room int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.room = room - len(in.calls)
}

// takeInbox starts the calls that have been posted. It needs the lock.
func (h *Host) takeInbox() {
	in := &h.inbox
	if !in.loaded.Load() {
		return
	}
	in.mu.Lock()
	calls := in.calls
	in.calls, in.claimed = in.spare, false
	in.loaded.Store(false)
	in.mu.Unlock()
	if !h.stopped {
		h.submit(calls)
	}
	in.spare = emptied(calls)
}
