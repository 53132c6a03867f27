package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// echoServer gives each key as its value. A key of "stall N" gets so many bytes of its reply, and the rest when
// that is let go. Callers read for themselves only on real sockets.
type echoServer struct {
	*client.Client
	t       *testing.T
	stalled chan net.Conn
	on      chan struct{}
	once    sync.Once
}

func startEcho(t *testing.T, timeout time.Duration) (*echoServer, context.Context) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	s := &echoServer{t: t, stalled: make(chan net.Conn, 64), on: make(chan struct{})}
	t.Cleanup(s.letGo)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go s.serve(socket)
		}
	}()
	for s.Client == nil { // a short timeout may end the dial
		s.Client, _ = client.Dial(t.Context(), client.Options{Addrs: []string{listener.Addr().String()}, Timeout: timeout})
	}
	t.Cleanup(func() { _ = s.Close() })
	return s, client.WithSession(t.Context(), client.NewSession())
}

func (s *echoServer) serve(socket net.Conn) {
	defer socket.Close()
	for in := resp.NewReader(socket); ; {
		cmd, err := in.Read()
		if err != nil {
			return
		}
		out := resp.AppendSimple(nil, "OK")
		switch string(cmd.Elems[0].Text) {
		case "TIME":
			out = resp.AppendCommand(nil, "1", "0")
		case "PING":
			out = resp.AppendSimple(nil, "PONG")
		case "WP.GET":
			key, first := string(cmd.Elems[1].Text), 0
			out = resp.AppendCommand(nil, tokenAt(0, 1e15), key)
			if n, _ := fmt.Sscanf(key, "stall %d", &first); n == 1 {
				_, _ = socket.Write(out[:first])
				out = out[first:]
				s.stalled <- socket
				<-s.on
			}
		}
		_, _ = socket.Write(out)
	}
}

func (s *echoServer) letGo() { s.once.Do(func() { close(s.on) }) }

// get fails the test if it is given another key's value.
func (s *echoServer) get(ctx context.Context, key string) error {
	value, _, err := s.Get(ctx, key)
	if err == nil && string(value) != key {
		s.t.Errorf("%q got the answer to %q", key, value)
	}
	return err
}

// begin makes lone calls until the next will read its own reply, and then begins that one.
func (s *echoServer) begin(ctx context.Context, key string) <-chan error {
	ended := make(chan error, 1)
	go func() {
		for !s.ReaderIsAside() {
			_ = s.get(ctx, "warm")
		}
		ended <- s.get(ctx, key)
	}()
	return ended
}

var stalls = []string{"stall 0", "stall 1", "stall 4", "stall 30"}

func TestALoneCallerLeavesWhenItsContextEnds(t *testing.T) {
	for _, key := range stalls {
		s, ctx := startEcho(t, time.Hour)
		brief, cancel := context.WithCancel(ctx)
		ended := s.begin(brief, key)
		<-s.stalled
		cancel()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Errorf("%s: got %v", key, err)
		}
		s.letGo()
		must(t, s.get(ctx, "next"))
	}
}

func TestALoneCallerGetsAReplyThatComesInParts(t *testing.T) {
	for _, key := range stalls {
		s, ctx := startEcho(t, time.Hour)
		ended := s.begin(ctx, key)
		<-s.stalled
		s.letGo()
		must(t, <-ended)
	}
}

func TestALoneCallerTimesOut(t *testing.T) {
	s, ctx := startEcho(t, 200*time.Millisecond)
	if err := <-s.begin(ctx, "stall 0"); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestALoneCallerLeavesAtClose(t *testing.T) {
	s, ctx := startEcho(t, time.Hour)
	ended := s.begin(ctx, "stall 0")
	<-s.stalled
	must(t, s.Close())
	if err := <-ended; !errors.Is(err, client.ErrClosed) {
		t.Errorf("got %v", err)
	}
}

func TestALoneCallerOutlivesItsConnection(t *testing.T) {
	s, ctx := startEcho(t, time.Hour)
	ended := s.begin(ctx, "stall 0")
	must(t, (<-s.stalled).Close())
	s.letGo()
	must(t, <-ended)
}

func TestTheReaderComesBackToAnIdleConnection(t *testing.T) {
	s, ctx := startEcho(t, time.Hour)
	must(t, <-s.begin(ctx, "last"))
	for s.ReaderIsAside() {
		time.Sleep(time.Millisecond)
	}
}

func TestCallersThatAreOftenAloneGetTheirOwnAnswers(t *testing.T) {
	s, ctx := startEcho(t, time.Hour)
	var callers sync.WaitGroup
	for caller := range 3 {
		callers.Go(func() {
			for i := range 1500 / (1 + 4*caller) {
				time.Sleep(time.Duration(caller) * rand.N(time.Millisecond))
				brief, cancel := context.WithTimeout(ctx, []time.Duration{time.Hour, rand.N(200 * time.Microsecond)}[i%8/7])
				err := s.get(brief, fmt.Sprint(caller, " ", i, strings.Repeat(".", i%200)))
				if err != nil && brief.Err() == nil {
					t.Error(err)
				}
				cancel()
			}
		})
	}
	callers.Wait()
}
