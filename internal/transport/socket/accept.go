package socket

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// acceptsAtOnce is how many connections are taken before they get to run. The
// rest of a crowd waits in the system's backlog: in the run queue, its
// handshakes would hold up everyone else for seconds.
const acceptsAtOnce = 16

// Accept passes each new connection to handle until the listener is closed.
// It outlasts other errors, such as running out of file descriptors.
func Accept(l net.Listener, log *slog.Logger, handle func(net.Conn)) {
	for n := 1; ; n++ {
		switch conn, err := l.Accept(); {
		case err == nil:
			handle(conn)
			if n%acceptsAtOnce == 0 {
				runtime.Gosched()
			}
		case errors.Is(err, net.ErrClosed):
			return
		default:
			log.Warn("cannot accept a connection", "addr", l.Addr().String(), "error", err)
			time.Sleep(250 * time.Millisecond)
		}
	}
}

// ReserveDescriptors has the kernel make room for so many open files now. Linux doubles a
// process's table of them as it fills, and each time every accept waits for 10 to 35 ms.
func ReserveDescriptors(count int) error {
	null, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer null.Close()
	last, err := unix.FcntlInt(null.Fd(), unix.F_DUPFD_CLOEXEC, count-1)
	if err != nil {
		return err
	}
	return unix.Close(last)
}
