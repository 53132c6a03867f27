package wan

import (
	"errors"
	"net"
)

// listener greets connections in the background, so that a dialler that is
// paused before its greeting holds up nobody else.
type listener struct {
	net.Listener
	accepted chan accepted
	closed   chan struct{}
}

type accepted struct {
	conn net.Conn
	err  error
}

func (l *listener) run(n *Network) {
	defer close(l.closed)
	for {
		raw, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			l.accepted <- accepted{err: err}
			continue
		}
		go func() {
			select {
			case l.accepted <- accepted{conn: n.greet(raw)}:
			case <-l.closed:
				raw.Close()
			}
		}()
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case a := <-l.accepted:
		return a.conn, a.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}
