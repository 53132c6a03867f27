package host_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/server"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const calm, strained = 0, 10 * stamp.Millisecond

// served is a replica set whose first Host has a server.
type served struct {
	*hosttest.ReplicaSet
	server *server.Server
	addr   string
}

// serveInRounds starts a replica set that is told of each wait in turn, again and again.
func serveInRounds(t *testing.T, syncAlways bool, waits ...stamp.Time) *served {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &served{ReplicaSet: hosttest.Start(t, syncAlways), addr: l.Addr().String()}
	s.server = server.New(server.Config{MaxClients: 100, Log: slog.New(slog.DiscardHandler)})
	s.server.Listen(l.(*net.TCPListener))
	t.Cleanup(func() { s.server.Close(0) })
	first := s.Hosts[0]
	s.server.Attach(first, observe.New(observe.Source{Status: first.Status, Map: first.Map, Links: first.Links}))
	if first.NoteWaits(strained); first.Round() == 0 {
		t.Fatal("long waits began no rounds")
	}
	var teller sync.WaitGroup
	t.Cleanup(teller.Wait)
	teller.Go(func() {
		for i := 0; t.Context().Err() == nil; i++ {
			for _, h := range s.Hosts {
				h.NoteWaits(waits[i%len(waits)])
			}
			time.Sleep(3 * time.Millisecond)
		}
	})
	return s
}

// pipeline is commands, and a pattern for each reply.
type pipeline struct {
	text []byte
	want []string
}

func (p *pipeline) add(command, want string) {
	p.text, p.want = resp.AppendCommand(p.text, strings.Split(command, " ")...), append(p.want, want)
}

// mixed has replies that are ready at once, and ones that need a peer.
func mixed(name string, repeats int) *pipeline {
	p := &pipeline{}
	for i := range repeats {
		key := fmt.Sprint(name, ":", i)
		p.add("ECHO "+key, `^\$`+key+`$`)
		p.add("SET "+key+" v", `^\+OK$`)
		p.add("GET none", `^_$`)
		p.add("WP.GET none new", `^\*\[\$\S+ _\]$`)
		p.add("WP.SET "+key+" v new ID *", `^\$\S+$`)
	}
	return p
}

// expect reads the next so many replies. A busy machine may turn some into TRYAGAIN.
func (p *pipeline) expect(t *testing.T, c *resptest.Conn, replies int) {
	t.Helper()
	for _, want := range p.want[:replies] {
		if v := c.Reply(); !resptest.Retryable(v) && !regexp.MustCompile(want).MatchString(resptest.Text(v)) {
			t.Fatalf("got %s, want %s", resptest.Text(v), want)
		}
	}
	p.want = p.want[replies:]
}

func (p *pipeline) expectRestAndEnd(t *testing.T, c *resptest.Conn) {
	t.Helper()
	p.expect(t, c, len(p.want))
	if v, err := c.Replies.Read(); !errors.Is(err, io.EOF) {
		t.Errorf("got %s, %v; want the end of the stream", resptest.Text(v), err)
	}
	c.Close()
}

func inAndOutOfRounds(t *testing.T, test func(*testing.T, *served)) {
	for name, waits := range map[string][]stamp.Time{"in rounds": {strained}, "in and out": {strained, calm}} {
		for _, syncAlways := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", syncAlways=", syncAlways), func(t *testing.T) {
				test(t, serveInRounds(t, syncAlways, waits...))
			})
		}
	}
}

func TestEveryPipelinedCommandIsAnswered(t *testing.T) {
	inAndOutOfRounds(t, func(t *testing.T, s *served) {
		conns := []*resptest.Conn{resptest.Dial(t, s.addr), resptest.Dial(t, s.addr), resptest.Dial(t, s.addr)}
		for turn := range 12 {
			var sent []*pipeline
			for i, c := range conns {
				sent = append(sent, mixed(fmt.Sprint(turn, ":", i), 1+i))
				c.Send(string(sent[i].text))
			}
			for i, p := range sent {
				p.expect(t, conns[i], len(p.want))
			}
		}
		conns[0].Expect("SET last v", "+OK")
		conns[0].Expect("GET last", "$v")
	})
}

func TestRepliesGoBeforeTheConnectionEnds(t *testing.T) {
	inAndOutOfRounds(t, func(t *testing.T, s *served) {
		for turn := range 5 {
			c, p := resptest.Dial(t, s.addr), mixed(fmt.Sprint("quit", turn), 2)
			p.add("QUIT", `^\+OK$`)
			c.Send(string(p.text))
			p.expectRestAndEnd(t, c)
		}
		// The pipeline is one packet, so its first reply shows that all of it is in hand.
		c, p := resptest.Dial(t, s.addr), mixed("shutdown", 5)
		c.Send(string(p.text))
		p.expect(t, c, 1)
		var closing sync.WaitGroup
		defer closing.Wait()
		closing.Go(func() { s.server.Close(time.Minute) })
		p.expectRestAndEnd(t, c)
	})
}

func TestRepliesThatWaitForARoundGoThoughTheNodeHasStopped(t *testing.T) {
	s := serveInRounds(t, false, strained)
	if err := s.Stop[0](); err != nil {
		t.Fatal(err)
	}
	s.Hosts[0].NoteWaits(strained)
	c, p := resptest.Dial(t, s.addr), &pipeline{}
	p.add("ECHO last", `^\$last$`)
	p.add("QUIT", `^\+OK$`)
	c.Send(string(p.text))
	p.expectRestAndEnd(t, c)
}
