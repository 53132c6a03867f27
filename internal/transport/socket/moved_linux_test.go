package socket

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestASlowReaderIsSeenToMove(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	raw, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	reader, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	c := New(raw)
	defer c.Abort()
	c.Start(func() {})
	// The system takes all of this at once, so only the other end can show that it moves.
	const size = 1 << 20
	b := NewBuffer()
	b.B = append(b.B, make([]byte, size)...)
	c.Queue(b)
	c.Flush()
	if _, err := io.CopyN(io.Discard, reader, size); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(30 * time.Second); c.Moved() < 2*size; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes were written and read, and count as %d", size, c.Moved())
		}
	}
}
