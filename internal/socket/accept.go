package socket

import (
	"errors"
	"log/slog"
	"net"
	"time"
)

// Accept passes each new connection to handle until the listener is closed.
// It outlasts other errors, such as running out of file descriptors.
func Accept(l net.Listener, log *slog.Logger, handle func(net.Conn)) {
	for {
		switch conn, err := l.Accept(); {
		case err == nil:
			handle(conn)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			log.Warn("cannot accept a connection", "addr", l.Addr().String(), "error", err)
			time.Sleep(250 * time.Millisecond)
		}
	}
}
