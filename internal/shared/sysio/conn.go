//go:build unix

package sysio

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// Conn is a connection for one reader and one writer, which waits as usual
// but makes its system calls with Read and Write.
type Conn struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
}

// transfer is one direction. It is kept, with its callback, to spare allocations.
type transfer struct {
	p    []byte
	n    int
	err  error
	call func(fd uintptr) (done bool)
}

func (t *transfer) use(call func(uintptr, []byte) (int, error)) {
	t.call = func(fd uintptr) bool {
		for t.err = syscall.EINTR; errors.Is(t.err, syscall.EINTR); {
			t.n, t.err = call(fd, t.p)
		}
		return !errors.Is(t.err, syscall.EAGAIN)
	}
}

// Wrap returns a bare socket as a Conn, and any other as it is.
func Wrap(plain net.Conn) net.Conn {
	bare, ok := plain.(syscall.Conn)
	if !ok {
		return plain
	}
	c := &Conn{Conn: plain}
	c.raw, _ = bare.SyscallConn() // fails only for a nil connection
	c.in.use(Read)
	c.out.use(Write)
	return c
}

// HasInput reports whether a read from what Wrap has returned would find bytes. Any goroutine may
// call it. It is false for all but a bare socket.
func HasInput(wrapped net.Conn) (has bool) {
	if c, ok := wrapped.(*Conn); ok {
		_ = c.raw.Control(func(fd uintptr) { // a closed socket has none
			n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			has = n > 0
		})
	}
	return has
}

func (c *Conn) Read(p []byte) (int, error) {
	c.in.p = p
	switch err := c.raw.Read(c.in.call); {
	case err != nil:
		return 0, err
	case c.in.err != nil:
		return 0, c.in.err
	case c.in.n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return c.in.n, nil
}

func (c *Conn) Write(p []byte) (n int, err error) {
	for ; n < len(p); n += c.out.n {
		c.out.p = p[n:]
		if err := c.raw.Write(c.out.call); err != nil {
			return n, err
		} else if c.out.err != nil {
			return n, c.out.err
		}
	}
	return n, nil
}
