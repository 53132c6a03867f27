package server

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// budget adds up the bytes that all connections hold for one purpose.
type budget struct {
	atomic.Int64
	limit int64
}

// take counts so many bytes, if they fit.
func (b *budget) take(bytes int) bool {
	if b.Add(int64(bytes)) > b.limit {
		b.Add(-int64(bytes))
		return false
	}
	return true
}

// replies is the budget of replies that clients have not read. A large one is
// counted before it is built, and waits until there is room.
type replies struct {
	budget
	// waiting is the length of claims, for those who do not hold the lock.
	waiting atomic.Int32
	mu      sync.Mutex
	claims  []*claim
}

// claim is a reply that waits for room.
type claim struct {
	bytes int64
	// unread is what its connection already holds.
	unread  *atomic.Int64
	granted chan struct{}
}

var errNoRoom = errors.New("BUSY replies that other clients have not read leave no room for this one")

// fits reports whether a claim may be granted. The largest read must be possible
// under any limit, and no connection adds to a backlog beyond half of the budget.
func (r *replies) fits(c *claim) bool {
	room := max(r.limit, keyspace.MaxReadBytes+2*headroom) - r.Load()
	if c.bytes > headroom {
		room -= headroom
	}
	unread := c.unread.Load()
	return c.bytes <= room && (unread == 0 || unread+c.bytes <= r.limit/2)
}

// reserve counts bytes that the caller must later release. It waits for as long as
// the caller's own client is behind with reading, which the Server's watch bounds.
func (r *replies) reserve(bytes int, unread *atomic.Int64, abandon <-chan struct{}) error {
	c := &claim{int64(bytes), unread, make(chan struct{})}
	r.mu.Lock()
	r.claims = append(r.claims, c)
	r.waiting.Add(1)
	r.grant(len(r.claims) - 1)
	r.mu.Unlock()
	for behind := true; behind; {
		behind = unread.Load() > 0
		select {
		case <-c.granted:
			return nil
		case <-abandon:
			return errAbandoned
		case <-time.After(claimWait):
			behind = behind || unread.Load() > 0
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.Index(r.claims, c)
	if i < 0 {
		return nil // granted after all
	}
	r.claims = slices.Delete(r.claims, i, i+1)
	r.waiting.Add(-1)
	return errNoRoom
}

// release gives bytes back. A negative number takes them, room or no room.
func (r *replies) release(bytes int64) {
	r.Add(-bytes)
	if bytes > 0 && r.waiting.Load() > 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.grant(0)
	}
}

// grant lets the claims from first on go ahead if they fit, oldest first.
func (r *replies) grant(first int) {
	left := slices.DeleteFunc(r.claims[first:], func(c *claim) bool {
		if !r.fits(c) {
			return false
		}
		r.Add(c.bytes)
		r.waiting.Add(-1)
		close(c.granted)
		return true
	})
	r.claims = r.claims[:first+len(left)]
}

// reserve waits for room for a reply that the connection's goroutine is about to build in out.
func (c *pipeline) reserve(bytes int) error {
	if bytes == 0 {
		return nil
	}
	c.submit() // the client may have to read earlier replies to make room
	return c.server.unread.reserve(bytes, &c.unread, c.server.abandon)
}

// release ends such a reservation, once the reply counts as unread.
func (c *pipeline) release(bytes int) {
	if bytes > 0 {
		c.submit()
		c.server.unread.release(int64(bytes))
	}
}

// countUnread records how many bytes the connection's client has yet to read.
func (c *pipeline) countUnread(bytes int) {
	if n := int64(bytes); n != c.unread.Load() {
		c.server.unread.release(c.unread.Swap(n) - n)
	}
}

// backedUp reports whether the client should read before it sends more.
func (c *pipeline) backedUp() bool {
	for {
		// The socket tells of progress only above smallBytes, so less is not counted.
		queued := c.sock.Queued()
		c.countUnread(queued * bit(queued > smallBytes))
		if queued == c.sock.Queued() { // or a newer figure may just have been overwritten
			return queued > maxUnreadBytes || queued > smallBytes && c.server.unread.short()
		}
	}
}

// short reports whether unread replies have used up their budget. What is brought without a reservation then stays small.
func (r *replies) short() bool { return r.Load() > r.limit }

// windowBytes is what one connection's unfinished commands may bring.
func (s *Server) windowBytes() int {
	if s.unread.short() {
		return smallBytes
	}
	return windowBytes
}
