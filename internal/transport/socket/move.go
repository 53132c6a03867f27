package socket

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// The two ends of an idle connection agree on the state of its TLS. So that can move to a new
// TCP connection, which then needs no handshake. The dialler begins with moveMark and a ticket
// that names the old connection, and goes on with the next TLS record.
//
// A ticket is derived from the connection's keys and serves once. It proves nothing, and TLS
// does that as before: whoever copies one from the wire can only spoil that connection.
type ticket [16]byte

const (
	// moveMark begins no TLS record.
	moveMark = 0xff
	// ticketsLinger is how long a connection that this end has closed can still be moved.
	ticketsLinger = 3 * time.Second
)

var errCannotMove = errors.New("the connection to be moved is unknown or in use")

func (c *Conn) ticket() (t ticket, ok bool) {
	if c.tls == nil || c.sys == nil {
		return t, false
	}
	state := c.tls.ConnectionState()
	secret, err := state.ExportKeyingMaterial("EXPORTER-waypoint-move", nil, len(t))
	copy(t[:], secret)
	return t, err == nil
}

// MoveFrom gives a connection that has just been dialled the TLS of old, which it closes. It
// reports whether it could. The caller must hold no lock that old's Handler takes, and call Start next.
func (c *Conn) MoveFrom(old *Conn) bool {
	t, ok := old.ticket()
	if ok = ok && c.takeTLS(old); ok {
		c.addSealed(append([]byte{moveMark}, t[:]...))
	}
	return ok
}

func (c *Conn) takeTLS(old *Conn) bool {
	old.reading.Lock()
	defer old.reading.Unlock()
	old.mu.Lock()
	defer old.mu.Unlock()
	if !old.polling || old.ended != nil || old.writing || old.failed {
		return false
	}
	old.ended, old.failed, old.queue = net.ErrClosed, true, nil // so it never calls TLS again
	old.Abort()
	c.tls, c.Conn, c.under = old.tls, old.tls, old.under
	*c.under = underTLS{c.raw, c}
	return true
}

// Movables are the connections that their other ends may move. The zero Movables is ready.
type Movables struct{ byTicket sync.Map }

// Add takes a connection whose handshake is done. Call closed once it has ended.
func (m *Movables) Add(c *Conn) (closed func()) {
	t, ok := c.ticket()
	if !ok {
		return func() {}
	}
	m.byTicket.Store(t, c)
	return func() { time.AfterFunc(ticketsLinger, func() { m.byTicket.CompareAndDelete(t, c) }) }
}

// Accept waits for the first byte of a connection that has just been accepted. If that begins a
// move, it completes it, and c is then Secured. Otherwise it takes no input.
func (m *Movables) Accept(c *Conn) error {
	if c.sys == nil {
		return nil
	}
	var head [1 + len(ticket{})]byte
	err := c.sys.Read(func(fd uintptr) bool {
		_, _, err := syscall.Recvfrom(int(fd), head[:1], syscall.MSG_PEEK) // the next read meets any other error
		return !errors.Is(err, syscall.EAGAIN)
	})
	if err != nil || head[0] != moveMark {
		return err
	}
	if _, err := io.ReadFull(c.raw, head[:]); err != nil {
		return err
	}
	if old, ok := m.byTicket.LoadAndDelete(ticket(head[1:])); !ok || !c.takeTLS(old.(*Conn)) {
		return errCannotMove
	}
	return nil
}
