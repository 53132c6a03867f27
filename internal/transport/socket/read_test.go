package socket

import (
	"bytes"
	"errors"
	"io"
	"net"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

func connect(t *testing.T) (*Conn, net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	far, dialErr := net.Dial("tcp", l.Addr().String())
	near, err := l.Accept()
	if err := errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	c := New(near)
	t.Cleanup(c.Abort)
	c.Start(func() {})
	return c, far
}

func TestPollingNeitherEndsNorDisturbsReading(t *testing.T) {
	c, far := connect(t)
	want := bytes.Repeat([]byte("fare"), 1000)
	go func() {
		defer far.Close()
		for i := range want {
			PollAll([]*Conn{c})
			_, _ = far.Write(want[i : i+1]) // the reader misses what fails
		}
	}()
	var got []byte
	err := c.Serve(func(data []byte) (int, error) {
		got = append(got, data...)
		return len(data), nil
	})
	if !errors.Is(err, io.EOF) || !bytes.Equal(got, want) {
		t.Errorf("read %d of %d bytes, and then %v", len(got), len(want), err)
	}
}

// stuck is a socket whose reader gets one look, and then never its turn again.
type stuck struct {
	syscall.RawConn
	looked, resume chan struct{}
}

func (s stuck) Read(read func(uintptr) bool) error {
	return s.RawConn.Read(func(fd uintptr) bool {
		done := read(fd)
		if !done {
			close(s.looked)
			<-s.resume
		}
		return done || read(fd)
	})
}

func TestPollingReadsInPlaceOfServe(t *testing.T) {
	c, far := connect(t)
	defer far.Close()
	s := stuck{c.sys, make(chan struct{}), make(chan struct{})}
	c.sys = s
	var got []byte
	refusal, served := errors.New("refused"), make(chan error)
	go func() {
		served <- c.Serve(func(data []byte) (int, error) {
			got = append(got, data...)
			return len(data), refusal
		})
	}()
	<-s.looked
	_, _ = far.Write([]byte("x")) // the reader misses what fails
	for began := time.Now(); len(got) == 0 && time.Since(began) < 10*time.Second; {
		PollAll([]*Conn{c})
	}
	if string(got) != "x" {
		t.Errorf("read %q", got)
	}
	close(s.resume)
	if err := <-served; !errors.Is(err, refusal) {
		t.Errorf("Serve ended with %v", err)
	}
}

func TestALongMessageTakesLittleMoreThanItsSize(t *testing.T) {
	runtime.GC() // twice, which empties the pool of what other tests have grown
	runtime.GC()
	value := strings.Repeat("v", 1<<20)
	command := resp.AppendCommand(nil, "MSET", "a", value, "b", value, "c", value)
	c, far := connect(t)
	go func() {
		defer far.Close()
		_, _ = far.Write(bytes.Repeat(command, 3)) // the reader misses what fails
	}()
	whole := 0
	_ = c.Serve(func(data []byte) (used int, err error) { // it ends with the stream
		if cap(data) > len(command)*5/4+bufferBytes {
			t.Errorf("%d bytes are in a buffer of %d", len(data), cap(data))
		}
		if bytes.HasPrefix(data, command) {
			whole, used = whole+1, len(command)
		}
		if len(data)-used >= bufferBytes {
			c.Expect(resp.Lacks(data[used:]))
		}
		return used, nil
	})
	if whole != 3 {
		t.Errorf("%d commands came", whole)
	}
}
