package sysio_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// connect returns a wrapped connection and its other end. Their buffers are small.
func connect(t *testing.T) (near net.Conn, far *net.TCPConn) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testutil.NoError(t, err)
	defer l.Close()
	plain, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	testutil.NoError(t, err)
	t.Cleanup(func() { plain.Close() })
	far, err = l.AcceptTCP()
	testutil.NoError(t, err)
	t.Cleanup(func() { far.Close() })
	never := time.Now().Add(time.Minute)
	testutil.NoError(t, errors.Join(plain.SetWriteBuffer(128<<10), far.SetReadBuffer(128<<10), plain.SetDeadline(never), far.SetDeadline(never)))
	return sysio.Wrap(plain), far
}

// large returns much more than the buffers hold.
func large() []byte {
	data := make([]byte, 8<<20)
	rand.Read(data)
	return data
}

func TestLargeWriteArrivesWholeWhileItsEchoIsRead(t *testing.T) {
	near, far := connect(t)
	sent, written := large(), make(chan int, 1)
	go io.Copy(far, far) //nolint:errcheck // the echo is checked
	go func() {
		n, _ := near.Write(sent)
		written <- n
	}()
	echo := make([]byte, len(sent))
	_, err := io.ReadFull(near, echo)
	testutil.NoError(t, err)
	if n := <-written; n != len(sent) || !bytes.Equal(echo, sent) {
		t.Errorf("wrote %d of %d bytes, and the echo is the same: %t", n, len(sent), bytes.Equal(echo, sent))
	}
}

func TestEndOfStreamComesAfterTheData(t *testing.T) {
	near, far := connect(t)
	_, err := io.WriteString(far, "last")
	testutil.NoError(t, errors.Join(err, far.Close()))
	if n, err := near.Read(nil); n != 0 || err != nil {
		t.Errorf("an empty read gave %d, %v", n, err)
	}
	got := make([]byte, 4)
	if _, err := io.ReadFull(near, got); string(got) != "last" || err != nil {
		t.Errorf("read %q, %v", got, err)
	}
	for range 2 {
		if n, err := near.Read(got); n != 0 || !errors.Is(err, io.EOF) {
			t.Errorf("a read at the end gave %d, %v", n, err)
		}
	}
}

func TestResetIsAnErrorAndNoEndOfStream(t *testing.T) {
	near, far := connect(t)
	testutil.NoError(t, errors.Join(far.SetLinger(0), far.Close()))
	failed := func(err error) bool {
		return err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, os.ErrDeadlineExceeded)
	}
	if n, err := near.Read(make([]byte, 1)); n != 0 || !failed(err) {
		t.Errorf("a read gave %d, %v", n, err)
	}
	if n, err := near.Write([]byte("x")); n != 0 || !failed(err) {
		t.Errorf("a write gave %d, %v", n, err)
	}
}

func TestReadDeadlineEndsAWaitAndLosesNothing(t *testing.T) {
	near, far := connect(t)
	got := make([]byte, 8)
	testutil.NoError(t, near.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
	if n, err := near.Read(got); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) || !os.IsTimeout(err) {
		t.Errorf("a read gave %d, %v", n, err)
	}
	_, err := io.WriteString(far, "x")
	testutil.NoError(t, errors.Join(err, near.SetReadDeadline(time.Time{})))
	if n, err := near.Read(got); string(got[:n]) != "x" || err != nil {
		t.Errorf("the next read gave %q, %v", got[:n], err)
	}
}

func TestInterruptedWriteCountsWhatItSent(t *testing.T) {
	for want, interrupt := range map[error]func(net.Conn) error{
		os.ErrDeadlineExceeded: func(c net.Conn) error { return c.SetWriteDeadline(time.Now()) },
		net.ErrClosed:          net.Conn.Close,
	} {
		near, far := connect(t)
		sent, first := large(), make([]byte, 1)
		interrupted := make(chan error, 1)
		go func() {
			_, err := far.Read(first)
			interrupted <- errors.Join(err, interrupt(near))
		}()
		n, err := near.Write(sent)
		if testutil.NoError(t, <-interrupted); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		near.Close()
		rest, err := io.ReadAll(far)
		if testutil.NoError(t, err); !bytes.Equal(append(first, rest...), sent[:n]) {
			t.Errorf("%v: wrote %d bytes, and %d arrived", want, n, 1+len(rest))
		}
	}
}

func TestCloseEndsAWaitingRead(t *testing.T) {
	near, _ := connect(t)
	time.AfterFunc(20*time.Millisecond, func() { near.Close() })
	if n, err := near.Read(make([]byte, 1)); n != 0 || !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read gave %d, %v", n, err)
	}
}

func TestOnlyASocketIsWrapped(t *testing.T) {
	if pipe, _ := net.Pipe(); sysio.Wrap(pipe) != pipe {
		t.Error("a pipe was wrapped")
	}
}
