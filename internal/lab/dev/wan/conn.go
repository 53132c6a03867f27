package wan

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// Between regions, bytes travel in chunks behind a header: the time of
	// sending in Unix nanoseconds (8 bytes) and the length (4).
	headerBytes   = 12
	maxChunkBytes = 256 << 10
	// windowBytes is the most that a connection carries in one round trip. It
	// is the default limit of a Linux send buffer.
	windowBytes = 4 << 20
)

// conn is one end of a connection between two nodes.
type conn struct {
	net.Conn
	socket     syscall.RawConn
	conditions *Conditions
	self, peer int
	delay      time.Duration // one way; zero means that there are no chunks

	reading sync.Mutex // guards the fields down to writing
	reader  sleeper
	chunks  *bufio.Reader
	unread  int       // of the current chunk
	due     time.Time // nothing is delivered earlier
	window  struct {
		opened time.Time
		bytes  int
	}
	// held and heldErr were taken from the socket, but have not arrived yet.
	held    []byte
	heldErr error

	writing    sync.Mutex // guards the rest
	writer     sleeper
	header     []byte // what a full socket left unsent of the chunk's header
	unsent     int    // and of its body
	headerRoom [headerBytes]byte
}

func (n *Network) wrap(raw net.Conn, peer int) net.Conn {
	c := &conn{Conn: raw, conditions: n.conditions, self: n.self, peer: peer, delay: n.rtt(peer) / 2}
	c.socket, _ = raw.(syscall.Conn).SyscallConn() // it fails only for a nil connection
	c.reader.init()
	c.writer.init()
	if c.delay == 0 {
		return direct{c}
	}
	c.chunks = bufio.NewReaderSize(newArrivals(c), 32<<10)
	return delayed{c}
}

// local reports whether err arose at this end, and so did not cross the link.
func local(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, net.ErrClosed)
}

func (c *conn) cutIn() bool { return c.conditions.isCut(c.peer, c.self) }

func (c *conn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if len(c.held) == 0 && c.heldErr == nil {
		n, err := c.receive(p)
		if local(err) || err == nil && !c.cutIn() {
			return n, err
		}
		c.held, c.heldErr, c.due = bytes.Clone(p[:n]), err, time.Now().Add(c.delay)
	}
	for {
		next := c.due
		if c.cutIn() {
			next = nextPoll()
			c.due = next.Add(c.delay)
		} else if !time.Now().Before(c.due) {
			break
		}
		if err := c.reader.sleepUntil(next); err != nil {
			return 0, err
		}
	}
	if len(c.held) == 0 {
		return 0, c.heldErr
	}
	n := copy(p, c.held)
	c.held = c.held[n:]
	return n, nil
}

// receive reads bytes whose delay has passed.
func (c *conn) receive(p []byte) (int, error) {
	if c.delay == 0 {
		return c.Conn.Read(p)
	}
	if c.unread == 0 {
		header, err := c.chunks.Peek(headerBytes)
		if err != nil {
			return 0, err
		}
		c.schedule(time.Unix(0, int64(binary.BigEndian.Uint64(header))), int(binary.BigEndian.Uint32(header[8:])))
		_, _ = c.chunks.Discard(headerBytes) // they are buffered
	}
	if err := c.reader.sleepUntil(c.due); err != nil {
		return 0, err
	}
	n, err := c.chunks.Read(p[:min(len(p), c.unread)])
	c.unread -= n
	return n, err
}

// schedule works out when the next chunk arrives.
func (c *conn) schedule(sent time.Time, size int) {
	c.unread, c.due = size, sent.Add(c.delay)
	c.window.bytes += size
	if c.window.opened.IsZero() || c.window.bytes > windowBytes {
		if reopens := c.window.opened.Add(2 * c.delay); reopens.After(c.due) {
			c.due = reopens
		}
		c.window.opened, c.window.bytes = c.due, size
	}
}

func (c *conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	n, err := c.send(p)
	// The peer's reset cannot cross a cut, so the writer just finds no room.
	for err != nil && !local(err) && c.cutIn() {
		if err := c.writer.sleepUntil(nextPoll()); err != nil {
			return n, err
		}
	}
	return n, err
}

func (c *conn) send(p []byte) (sent int, err error) {
	if c.delay == 0 {
		return c.Conn.Write(p)
	}
	waitErr := c.socket.Write(func(fd uintptr) (done bool) {
		var n int
		n, err = c.sendSome(fd, p[sent:])
		sent += n
		return !errors.Is(err, syscall.EAGAIN)
	})
	return sent, cmp.Or(waitErr, err)
}

// sendSome sends p in chunks, until the socket is full.
func (c *conn) sendSome(fd uintptr, p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		if c.unsent == 0 {
			c.unsent = min(len(p)-sent, maxChunkBytes)
			c.header = binary.BigEndian.AppendUint64(c.headerRoom[:0], uint64(time.Now().UnixNano()))
			c.header = binary.BigEndian.AppendUint32(c.header, uint32(c.unsent))
		}
		var n int
		n, err = writeSome(fd, c.header, p[sent:min(len(p), sent+c.unsent)])
		body := max(0, n-len(c.header))
		c.header = c.header[n-body:]
		c.unsent -= body
		sent += body
	}
	return sent, err
}

// delayed is a connection between regions.
type delayed struct{ *conn }

// Window returns what the link carries in a round trip. It has no slow start.
func (delayed) Window() int { return windowBytes }

// WriteNow writes as much of p as the socket takes at once. It leaves errors
// for Write to meet.
func (d delayed) WriteNow(p []byte) (sent int) {
	d.writing.Lock()
	defer d.writing.Unlock()
	_ = d.socket.Write(func(fd uintptr) bool {
		sent, _ = d.sendSome(fd, p)
		return true
	})
	return sent
}

func (c *conn) Close() error {
	c.reader.close()
	c.writer.close()
	return c.Conn.Close()
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.reader.setDeadline(t)
	return c.Conn.SetReadDeadline(t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.writer.setDeadline(t)
	return c.Conn.SetWriteDeadline(t)
}
