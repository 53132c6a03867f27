//go:build linux

package main

import (
	"bytes"
	"crypto/tls"
	"net"
	"slices"
	"syscall"
	"unsafe"
)

// conn is a TLS connection that a loop reads and writes with raw system calls.
type conn struct {
	net.Conn // only during the handshake
	tls      *tls.Conn
	fd       int
	in, out  []byte
	// sealedIn[taken:] and sealedOut are encrypted.
	sealedIn, sealedOut []byte
	taken               int

	peer, due, closed bool
	machine           int
	laters            int64
}

// adopt shakes hands, and passes the connection to the loop. A machine is given if it was dialled.
func (p *process) adopt(socket net.Conn, peer bool, machine int) {
	config, dialled := p.keys.ClientTLS(), machine >= 0
	if peer {
		config = p.keys.PeerTLS()
	}
	c := &conn{Conn: socket, peer: peer, machine: machine, fd: -1, sealedIn: make([]byte, 0, 1<<20)}
	if c.tls = tls.Server(c, config); dialled {
		c.tls = tls.Client(c, config)
	}
	if err := c.tls.Handshake(); err != nil {
		socket.Close()
		return
	}
	if name := []byte{byte(p.machine)}; dialled {
		must(c.tls.Write(name))
	} else if peer {
		must(c.tls.Read(name))
		c.machine = int(name[0])
	}
	check(must(socket.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) { c.fd = must(syscall.Dup(int(fd))) }))
	socket.Close()
	p.arrivals <- c
}

func (c *conn) Read(b []byte) (int, error) {
	if c.fd < 0 {
		return c.Conn.Read(b)
	} else if c.taken == len(c.sealedIn) {
		return 0, syscall.EAGAIN
	}
	n := copy(b, c.sealedIn[c.taken:])
	c.taken += n
	return n, nil
}

func (c *conn) Write(b []byte) (int, error) {
	if c.fd < 0 {
		return c.Conn.Write(b)
	}
	c.sealedOut = append(c.sealedOut, b...)
	return len(b), nil
}

func rawIO(call uintptr, fd int, b []byte) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	return int(n), errno
}

func (c *conn) fill() {
	n, errno := rawIO(syscall.SYS_READ, c.fd, c.sealedIn[:cap(c.sealedIn)])
	if errno == 0 && n == 0 || errno != 0 && errno != syscall.EAGAIN && errno != syscall.EINTR {
		c.closed = true
		syscall.Close(c.fd)
		return
	}
	for c.sealedIn, c.taken = c.sealedIn[:max(n, 0)], 0; ; {
		c.in = slices.Grow(c.in, 16<<10+bytes.MinRead)
		n, err := c.tls.Read(c.in[len(c.in):cap(c.in)])
		if c.in = c.in[:len(c.in)+n]; err != nil {
			return
		}
	}
}

func (c *conn) consume(n int) { c.in = c.in[:copy(c.in, c.in[n:])] }

// flush reports whether everything has left.
func (c *conn) flush() bool {
	if len(c.out) > 0 && !c.closed {
		_, _ = c.tls.Write(c.out) // into sealedOut
	}
	if c.out = c.out[:0]; len(c.sealedOut) > 0 && !c.closed {
		n, _ := rawIO(syscall.SYS_WRITE, c.fd, c.sealedOut)
		c.sealedOut = c.sealedOut[:copy(c.sealedOut, c.sealedOut[max(n, 0):])]
	}
	return len(c.sealedOut) == 0 || c.closed
}
