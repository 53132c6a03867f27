package bench

import (
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

// Peer is one generator of a run.
type Peer struct {
	Region, Addr string
}

// UnmarshalText reads REGION=HOST:PORT.
func (p *Peer) UnmarshalText(text []byte) error {
	p.Region, p.Addr, _ = strings.Cut(string(text), "=")
	if _, _, err := net.SplitHostPort(p.Addr); err != nil {
		return fmt.Errorf("%q is not REGION=HOST:PORT", text)
	}
	return nil
}

// ListenAddr leaves out a host name, which may resolve on its own machine to an
// address that others cannot reach.
func ListenAddr(addr string) string {
	if host, port, _ := net.SplitHostPort(addr); net.ParseIP(host) == nil && host != "localhost" {
		return ":" + port
	}
	return addr
}

// handoff is a booking, or a probe to watch for, on its way to another region.
type handoff struct {
	Due     time.Time
	Trip    *trip
	Carried carried
	Probe   string
}

func (g *generator) handOver(to *region, h handoff) {
	if to.link == nil {
		g.takeOver(to, h)
		return
	}
	select {
	case to.link.queue <- h:
	default:
		g.meter.count(time.Now(), report.Counts{LostHandoffs: 1})
	}
}

func (g *generator) takeOver(r *region, h handoff) {
	if h.Trip == nil {
		g.newSession(r, uint64(h.Due.UnixNano())).watch(h.Probe, h.Due, report.VisibleFar)
		return
	}
	s := g.newSession(r, h.Trip.ID^1<<63)
	s.carried = h.Carried
	h.Trip.travel(s, h.Due)
}

const (
	linkQueue    = 16 << 10
	dialPatience = 2 * time.Second
	redialPause  = 100 * time.Millisecond
)

// link carries handoffs to another region, through one of its generators.
type link struct {
	queue chan handoff
}

// exchange is a generator's traffic with the others.
type exchange struct {
	g                  *generator
	listener           net.Listener
	sending, receiving sync.WaitGroup
	accepting          sync.WaitGroup
	ctx                context.Context
	cancel             context.CancelFunc
}

// openExchange starts taking handoffs, and opens a link to every region that
// another generator loads.
func (g *generator) openExchange() (*exchange, error) {
	x := &exchange{g: g}
	x.ctx, x.cancel = context.WithCancel(context.Background())
	if len(g.own) == len(g.regions) {
		return x, nil
	}
	var err error
	if x.listener, err = net.Listen("tcp", ListenAddr(g.cfg.Generators[g.cfg.Index].Addr)); err != nil {
		return nil, fmt.Errorf("listening for other generators: %w", err)
	}
	x.accepting.Go(x.accept)
	rank := slices.Index(g.own[0].generators, g.cfg.Index)
	for _, r := range g.regions {
		if r.entries == nil {
			r.link = &link{make(chan handoff, linkQueue)}
			x.sending.Go(func() { x.keepLink(r, rank) })
		}
	}
	return x, nil
}

// keepLink sends to the generator of r with the same rank as this one, and to
// the next if that one is gone once the load has begun.
func (x *exchange) keepLink(r *region, rank int) {
	for x.send(r.link, x.g.cfg.Generators[r.generators[rank%len(r.generators)]].Addr) != nil && sleep(x.ctx, redialPause) {
		if time.Now().After(x.g.joined) {
			rank++
		}
	}
}

// send works one connection until it fails or the queue is closed.
func (x *exchange) send(l *link, addr string) error {
	conn, err := (&net.Dialer{Timeout: dialPatience}).DialContext(x.ctx, "tcp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(x.ctx, func() { conn.Close() })()
	enc := gob.NewEncoder(conn)
	if err := enc.Encode(x.g.setup); err != nil {
		return err
	}
	for h := range l.queue {
		if err := enc.Encode(h); err != nil {
			x.g.meter.count(time.Now(), report.Counts{LostHandoffs: 1})
			return err
		}
	}
	return nil
}

func (x *exchange) accept() {
	for {
		conn, err := x.listener.Accept()
		if err != nil {
			return
		}
		x.receiving.Go(func() { x.receive(conn) })
	}
}

func (x *exchange) receive(conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(x.ctx, func() { conn.Close() })()
	g, dec := x.g, gob.NewDecoder(conn)
	var theirs report.Setup
	if dec.Decode(&theirs) != nil {
		return
	}
	if theirs != g.setup {
		g.fail(fmt.Errorf("the generator at %s runs %+v, but this one %+v", conn.RemoteAddr(), theirs, g.setup))
		return
	}
	for {
		var h handoff
		if dec.Decode(&h) != nil {
			return
		}
		x.receiving.Go(func() { g.takeOver(g.own[0], h) })
	}
}

// close must follow the last handOver. It waits up to patience for the other
// generators to send their last, and then finishes what they handed over.
func (x *exchange) close(patience time.Duration) {
	defer x.cancel()
	if x.listener == nil {
		return
	}
	defer time.AfterFunc(patience, x.cancel).Stop()
	var links []*link
	for _, r := range x.g.regions {
		if r.link != nil {
			links = append(links, r.link)
			close(r.link.queue)
		}
	}
	x.sending.Wait()
	x.listener.Close()
	x.accepting.Wait()
	x.receiving.Wait()
	for _, l := range links {
		x.g.meter.count(time.Now(), report.Counts{LostHandoffs: int64(len(l.queue))})
	}
}
