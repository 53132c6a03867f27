package server

import (
	"container/list"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// halfSent bounds the memory of commands whose rest has not come.
//
// A command cannot be pushed back once begun: it holds its bytes until it ends. So
// when the budget is used up, some connection must go. That is the one which has
// been silent longest, or a large command that only has busy ones to push out.
type halfSent struct {
	budget
	mu sync.Mutex
	// conns has those over trivialBytes, the longest silent first.
	conns list.List
}

// unfinished is one connection's part of halfSent, whose lock guards place and heard.
type unfinished struct {
	bytes atomic.Int64
	place *list.Element
	heard time.Time
	// evicted says that the connection has been told to stop reading.
	evicted atomic.Bool
}

func (h *halfSent) refusal() error {
	return fmt.Errorf("BUSY unfinished commands hold over %d bytes on this node; connect and send this one again", h.limit)
}

// hold records that c waits with so many bytes, or returns why it may not.
func (h *halfSent) hold(c *conn, bytes int) error {
	own := &c.unparsed
	if bytes <= trivialBytes && own.bytes.Load() <= trivialBytes {
		own.bytes.Store(int64(bytes))
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.forget(own)
	own.bytes.Store(int64(bytes))
	if bytes <= trivialBytes {
		return nil
	}
	now, limit := time.Now(), h.limit
	if bytes <= smallBytes {
		limit += smallReserve
	}
	for h.Load()+int64(bytes) > limit && h.conns.Len() > 0 {
		oldest := h.conns.Front().Value.(*conn)
		if bytes > smallBytes && now.Sub(oldest.unparsed.heard) < silentAfter {
			return h.refusal()
		}
		h.forget(&oldest.unparsed)
		oldest.unparsed.evicted.Store(true)
		oldest.sock.StopReading()
	}
	h.Add(int64(bytes))
	own.place, own.heard = h.conns.PushBack(c), now
	return nil
}

func (h *halfSent) forget(u *unfinished) {
	if u.place != nil {
		h.conns.Remove(u.place)
		h.Add(-u.bytes.Load())
		u.place = nil
	}
}

// holdInput accounts for the start of a command whose rest has not come, and for
// an open transaction, which is no different.
func (c *conn) holdInput(bytes int) error {
	if bytes > maxUnauthenticatedBytes && !c.authenticated() {
		return errNoAuth
	}
	return c.server.unparsed.hold(c, bytes+c.multi.held())
}
