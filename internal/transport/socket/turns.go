package socket

import (
	"container/list"
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"
)

// Turns has TLS handshakes compute one at a time, and give way to input. Each costs about a
// millisecond, and Go reads no socket while a goroutine can run. So the thousands that follow
// a network fault would otherwise hold up every call. The zero Turns is ready.
//
// Handshakes that have sent something go first, and then the newest. The oldest of a crowd
// would be answered just as its caller gave up, and so would every one after it.
// See journal/decisions/membership/a-crowd-of-handshakes.md.
type Turns struct {
	// CatchUp is the longest that handshakes go on in a row, to match the time that they gave
	// to input. Without it, a process that is full of work makes few.
	CatchUp time.Duration

	mu   sync.Mutex // guards the next three
	busy bool
	// begun and fresh have a channel for each waiter, which is closed to give it the turn.
	begun, fresh list.List

	// The holder of the turn owns the rest.
	taken  int
	until  time.Time
	poller Poller
}

// turnsInARow make about three handshakes. With fewer, a node that sleeps between its
// rounds would be slow to make its links.
const turnsInARow = 16

// Secure is c.Secure, in turns.
func (t *Turns) Secure(ctx context.Context, c *Conn, side func(net.Conn, *tls.Config) *tls.Conn, cfg *tls.Config) error {
	h := &handshake{turns: t, conn: c}
	if err := h.take(); err != nil {
		return err
	}
	defer h.leave()
	c.handshake = h
	defer func() { c.handshake = nil }()
	return c.Secure(ctx, side, cfg)
}

// handshake is one that takes turns.
type handshake struct {
	turns *Turns
	conn  *Conn
	// begun says that it has sent something.
	begun, hasTurn bool
}

// take waits for the turn. It fails if the other end hangs up before anything was sent to it.
func (h *handshake) take() error {
	t := h.turns
	t.mu.Lock()
	if !t.busy {
		t.busy, h.hasTurn = true, true
		t.mu.Unlock()
	} else if given := make(chan struct{}); h.begun {
		t.begun.PushBack(given)
		t.mu.Unlock()
		<-given
		h.hasTurn = true
	} else {
		place := t.fresh.PushFront(given)
		t.mu.Unlock()
		if !h.awaitFresh(given, place) {
			h.leave()
			return io.ErrUnexpectedEOF
		}
	}
	t.giveWay()
	return nil
}

// awaitFresh returns with the turn or out of the line, and reports whether the other end still waits.
func (h *handshake) awaitFresh(given chan struct{}, place *list.Element) bool {
	recheck := time.NewTicker(recheckAfter)
	defer recheck.Stop()
	for {
		select {
		case <-given:
			h.hasTurn = true
			return !h.conn.hungUp()
		case <-recheck.C:
			if h.conn.hungUp() && h.turns.withdraw(given, place) {
				return false
			}
		}
	}
}

// withdraw takes a fresh waiter out of the line, unless it has been given the turn.
func (t *Turns) withdraw(given chan struct{}, place *list.Element) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-given:
		return false
	default:
		t.fresh.Remove(place)
		return true
	}
}

func (t *Turns) giveWay() {
	t.taken++
	if began := time.Now(); t.taken >= turnsInARow && !began.Before(t.until) {
		t.poller.Await()
		now := time.Now()
		t.taken, t.until = 0, now.Add(min(now.Sub(began), t.CatchUp))
	}
}

// leave passes the turn on, if h has it.
func (h *handshake) leave() {
	if !h.hasTurn {
		return
	}
	h.hasTurn = false
	t := h.turns
	t.mu.Lock()
	defer t.mu.Unlock()
	line := &t.begun
	if line.Len() == 0 {
		line = &t.fresh
	}
	t.busy = line.Len() > 0
	if t.busy {
		close(line.Remove(line.Front()).(chan struct{}))
	}
}

// outOfTurn does I/O, which may wait. A nil handshake takes no turns.
func (h *handshake) outOfTurn(do func([]byte) (int, error), p []byte) (int, error) {
	if h == nil {
		return do(p)
	}
	h.leave()
	n, err := do(p)
	if err != nil {
		return n, err
	}
	if err := h.take(); err != nil {
		return 0, err
	}
	return n, nil
}
