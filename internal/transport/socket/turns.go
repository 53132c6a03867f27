package socket

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
)

// Turns has TLS handshakes compute one at a time, and give way to input. Each costs about a
// millisecond, and Go reads no socket while a goroutine can run. So the hundreds that follow
// a network fault would otherwise hold up every call. The zero Turns is ready.
type Turns struct {
	mu     sync.Mutex // is the turn
	taken  int
	poller Poller
}

// turnsInARow make about three handshakes. With fewer, a node that sleeps between its
// rounds would be slow to make its links.
const turnsInARow = 16

// Secure is c.Secure, in turns.
func (t *Turns) Secure(ctx context.Context, c *Conn, side func(net.Conn, *tls.Config) *tls.Conn, cfg *tls.Config) error {
	t.take()
	defer t.leave()
	c.turns = t
	defer func() { c.turns = nil }()
	return c.Secure(ctx, side, cfg)
}

func (t *Turns) take() {
	t.mu.Lock()
	t.taken++
	if t.taken%turnsInARow == 0 {
		t.poller.Await()
	}
}

func (t *Turns) leave() { t.mu.Unlock() }

// outOfTurn does I/O, which may wait, for a handshake that has the turn.
func (t *Turns) outOfTurn(io func([]byte) (int, error), p []byte) (int, error) {
	if t != nil {
		t.leave()
		defer t.take()
	}
	return io(p)
}
