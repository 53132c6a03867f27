package bench

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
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

// handoff is a trip, or a probe to watch for, on its way to another generator or region.
type handoff struct {
	Due     time.Time
	Probe   string
	Trip    *trip
	Carried *carried
	Seed    uint64 // for the rest of the trip
}

func (g *generator) handOver(to *region, h handoff) {
	if to.link == nil {
		g.welcome(to, h.pack(nil), time.Now())
		return
	}
	g.post(to.link, h)
}

func (g *generator) post(l *link, h handoff) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.count >= linkQueue {
		g.meter.count(time.Now(), report.Counts{LostHandoffs: 1})
		return
	}
	if l.queue, l.count = h.pack(l.queue), l.count+1; l.count == 1 {
		select {
		case l.posted <- struct{}{}:
		default:
		}
	}
}

// takeOver goes on with what was handed over.
func (w *worker) takeOver(guest arrival) {
	s, r := &w.session, guest.region
	w.trip.Hops = w.route[:0]
	brought := carried{Past: s.Past}
	h := handoff{Trip: &w.trip, Carried: &brought}
	switch {
	case !h.unpack(guest.packed):
		w.g.fail(errors.New("a handoff is damaged; do all generators run one build?"))
	case h.Probe != "":
		s.restart(r, uint64(h.Due.UnixNano()))
		s.watch(h.Probe, h.Due, report.VisibleFar)
	default:
		s.restart(r, h.Seed)
		s.carried, s.tracing.away = brought, guest.due.Sub(h.Due)
		w.trip.travel(s, h.Due)
	}
}

const (
	linkQueue    = 16 << 10
	linkBuffer   = 64 << 10
	dialPatience = 2 * time.Second
	redialPause  = 100 * time.Millisecond
)

// link carries handoffs to another generator.
type link struct {
	// near says that it leads to a neighbour.
	near   bool
	posted chan struct{}

	mu    sync.Mutex
	queue []byte
	count int // the handoffs in queue
}

// take swaps spare for the queue.
func (l *link) take(spare []byte) (queue []byte, count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	queue, count, l.queue, l.count = l.queue, l.count, spare, 0
	return queue, count
}

// exchange is a generator's traffic with the others.
type exchange struct {
	g        *generator
	listener net.Listener
	links    []*link
	// closing ends each link once it has sent what it has.
	closing            chan struct{}
	sending, receiving sync.WaitGroup
	accepting          sync.WaitGroup
	ctx                context.Context
	cancel             context.CancelFunc
}

// openExchange starts taking handoffs, and opens a link to every region that
// another generator loads.
func (g *generator) openExchange() (*exchange, error) {
	x := &exchange{g: g, closing: make(chan struct{})}
	x.ctx, x.cancel = context.WithCancel(context.Background())
	if len(g.own) == len(g.regions) && !g.cfg.Roam {
		return x, nil
	}
	var err error
	if x.listener, err = net.Listen("tcp", ListenAddr(g.cfg.Generators[g.cfg.Index].Addr)); err != nil {
		return nil, fmt.Errorf("listening for other generators: %w", err)
	}
	rank := slices.Index(g.own[0].generators, g.cfg.Index)
	for _, r := range g.regions {
		if r.entries == nil {
			r.link = x.openLink(r.generators, rank, false)
		}
	}
	if g.cfg.Roam {
		x.linkNeighbours()
	}
	x.accepting.Go(x.accept)
	return x, nil
}

// openLink sends to the one of some generators that has a rank, and to the next if that
// one is gone once the load has begun.
func (x *exchange) openLink(generators []int, rank int, near bool) *link {
	l := &link{near: near, posted: make(chan struct{}, 1)}
	x.links = append(x.links, l)
	x.sending.Go(func() {
		for x.send(l, x.g.cfg.Generators[generators[rank%len(generators)]].Addr) != nil && sleep(x.ctx, redialPause) {
			if time.Now().After(x.g.joined) {
				rank++
			}
		}
	})
	return l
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
	if err := errors.Join(enc.Encode(x.g.setup), enc.Encode(l.near)); err != nil {
		return err
	}
	var batch []byte
	var count int
	for closing := false; ; {
		if batch, count = l.take(batch[:0]); count > 0 {
			if err := enc.Encode(batch); err != nil {
				x.g.meter.count(time.Now(), report.Counts{LostHandoffs: int64(count)})
				return err
			}
		}
		if closing {
			return nil
		}
		select {
		case <-l.posted:
			if l.near {
				time.Sleep(roamTurn)
			}
		case <-x.closing:
			closing = true
		}
	}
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
	g, dec := x.g, gob.NewDecoder(bufio.NewReaderSize(conn, linkBuffer))
	var theirs report.Setup
	var near bool
	if dec.Decode(&theirs) != nil || dec.Decode(&near) != nil {
		return
	}
	if theirs != g.setup {
		g.fail(fmt.Errorf("the generator at %s runs %+v, but this one %+v", conn.RemoteAddr(), theirs, g.setup))
		return
	}
	for {
		var batch []byte
		if dec.Decode(&batch) != nil {
			return
		}
		if near {
			g.welcomeWhenDue(batch)
		} else {
			g.welcome(g.own[0], batch, time.Now())
		}
	}
}

// close must follow the last handOver. It waits up to patience for the other
// generators to send their last.
func (x *exchange) close(patience time.Duration) {
	defer x.cancel()
	if x.listener == nil {
		return
	}
	if x.g.cfg.Roam {
		x.awaitGuests()
	}
	defer time.AfterFunc(patience, x.cancel).Stop()
	close(x.closing)
	x.sending.Wait()
	x.listener.Close()
	x.accepting.Wait()
	x.receiving.Wait()
	for _, l := range x.links {
		_, left := l.take(nil)
		x.g.meter.count(time.Now(), report.Counts{LostHandoffs: int64(left)})
	}
}
