package daemon

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// explainAfter is how long a starting node waits to join its cluster before it takes
// clients anyway, if only to tell them why it cannot serve.
const explainAfter = 5 * time.Second

// clientPort is the clients' address, bound but with nobody listening. A node that
// cannot serve yet refuses connections, as it did while it was down, so clients stay
// with other nodes and no call waits for a journal's replay.
type clientPort struct {
	addr   string
	socket *os.File
	opened sync.Once
}

// holdPort closes l, and keeps its address from other processes.
func holdPort(l *net.TCPListener) (*clientPort, error) {
	file, err := l.File()
	if err != nil {
		return nil, err
	}
	addr, err := syscall.Getsockname(int(file.Fd()))
	if err = errors.Join(err, file.Close(), l.Close()); err != nil {
		return nil, err
	}
	family := syscall.AF_INET
	if _, ok := addr.(*syscall.SockaddrInet6); ok {
		family = syscall.AF_INET6
	}
	fd, err := syscall.Socket(family, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	syscall.CloseOnExec(fd)
	if family == syscall.AF_INET6 {
		err = syscall.SetsockoptInt(fd, syscall.IPPROTO_IPV6, syscall.IPV6_V6ONLY, 0)
	}
	// Reuse gets past the last run's connections, but would let another process bind too.
	err = errors.Join(err, setReuse(fd, 1), syscall.Bind(fd, addr), setReuse(fd, 0))
	return &clientPort{addr: l.Addr().String(), socket: os.NewFile(uintptr(fd), "clients")}, err
}

func setReuse(fd, on int) error {
	return syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, on)
}

func (p *clientPort) listen() (*net.TCPListener, error) {
	defer p.socket.Close()
	// A child that is being started may hold a copy of the socket for a moment longer.
	if err := setReuse(int(p.socket.Fd()), 1); err != nil {
		return nil, err
	}
	return socket.ListenForCrowds(p.addr, func() { p.socket.Close() })
}

// close gives the address up, unless a listener has it.
func (p *clientPort) close() { p.opened.Do(func() { p.socket.Close() }) }

// takeClients opens the clients' port, if it is not open. The node stops if that fails.
func (d *daemon) takeClients() {
	d.finishTuning()
	d.clientPort.opened.Do(func() {
		l, err := d.clientPort.listen()
		if err != nil {
			d.stop(fmt.Errorf("%w: %w", errListen, err))
			return
		}
		d.server.Listen(l)
	})
}

var errListen = errors.New("--listen")
