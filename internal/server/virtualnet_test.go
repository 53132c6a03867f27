package server

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

// The times that bytes take one way, within a region and between two.
const nearDelay, farDelay = 100 * time.Microsecond, 32 * time.Millisecond

// virtualCluster is two regions of three Hosts, joined by pipes so that they run on synctest's
// clock. Work takes no time there, so a call's time is what it waited for.
type virtualCluster struct {
	t *testing.T
	// servers has the server of each region's first Host, and all has every Host's, by its address.
	servers [2]*Server
	all     map[string]*Server
	// cut makes the bytes between the regions vanish, for good.
	cut       atomic.Bool
	listeners map[string]*pipeListener
	// sever closes every link between Hosts, for good, by ending linked.
	sever  func()
	linked context.Context
}

// startVirtual returns once every Host serves. Some prefixes get the first region for a home. Call it in a bubble.
func startVirtual(t *testing.T, homed ...string) *virtualCluster {
	c := &virtualCluster{t: t, all: map[string]*Server{}, listeners: map[string]*pipeListener{}}
	c.linked, c.sever = context.WithCancel(context.Background())
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still on its way
	cluster := &topology.Map{Cluster: rand.Uint32() | 1, Shards: 12}
	for r := range stamp.Region(len(c.servers)) {
		region := &topology.Region{Name: fmt.Sprint("region-", r), Version: 1, Founding: true}
		for i := range topology.Replicas {
			addr := fmt.Sprintf("%s.test:%d", region.Name, i+1)
			region.Nodes = append(region.Nodes, topology.Node{ID: topology.MakeID(r, i+1), Zone: fmt.Sprint(i), Addr: addr, PeerAddr: addr})
			c.listeners[addr] = newPipeListener(r)
		}
		region.Groups = testutil.Must(topology.Place(region.Nodes, cluster.Shards))
		cluster.Regions[r] = region
	}
	for _, prefix := range homed {
		cluster.Scopes = testutil.Must(cluster.Scopes.ProposeHomes(topology.HomeChange{Do: topology.SetHome, Prefix: prefix}, cluster)).CommitHomes()
	}
	var hosts []*host.Host
	for r := range c.servers {
		for _, n := range cluster.Regions[r].Nodes {
			h, s := c.run(n, cluster), New(Config{MaxClients: 100, Log: slog.New(slog.DiscardHandler)})
			s.Attach(h, observe.New(observe.Source{Status: h.Status, Map: h.Map, Links: h.Links}))
			t.Cleanup(func() { s.Close(0) })
			hosts, c.all[n.Addr] = append(hosts, h), s
		}
		c.servers[r] = c.all[cluster.Regions[r].Nodes[0].Addr]
	}
	for _, h := range hosts {
		hosttest.Eventually(t, "every node serves", func() bool { return h.Status().Ready })
	}
	return c
}

func (c *virtualCluster) run(n topology.Node, cluster *topology.Map) *host.Host {
	log := slog.New(slog.DiscardHandler)
	port := link.NewPort(c.listeners[n.PeerAddr], link.Config{Log: log, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		return c.dial(ctx, n.ID.Region(), c.listeners[addr])
	}})
	c.t.Cleanup(func() { port.Close() })
	h, err := host.Open(host.Config{
		Node: node.Config{ID: n.ID, Map: cluster, MemoryLimit: 1 << 30, Seed: rand.Uint64()}, Dir: c.t.TempDir(), Port: port, Log: log,
	})
	testutil.NoError(c.t, err)
	stopped := make(chan error)
	go func() { stopped <- h.Run(c.t.Context()) }()
	c.t.Cleanup(func() { testutil.NoError(c.t, <-stopped) })
	return h
}

// connect returns a client's connection to a region's server.
func (c *virtualCluster) connect(region int) *rawresp.Conn {
	ours, theirs := c.pipe(false)
	c.servers[region].admit(theirs, 0)
	return rawresp.Wrap(ours)
}

func (c *virtualCluster) dial(ctx context.Context, from stamp.Region, to *pipeListener) (net.Conn, error) {
	far, conns := from != to.region, to.conns
	if time.Sleep(2 * oneWay(far)); far && c.cut.Load() || c.linked.Err() != nil {
		conns = nil
	}
	ours, theirs := c.pipe(far)
	context.AfterFunc(c.linked, func() { ours.Close() })
	select {
	case conns <- theirs:
		return ours, nil
	case <-ctx.Done():
		ours.Close()
		return nil, ctx.Err()
	}
}

func oneWay(far bool) time.Duration {
	if far {
		return farDelay
	}
	return nearDelay
}

// pipe returns the ends of a connection, which lasts until the test ends at most.
func (c *virtualCluster) pipe(far bool) (a, b net.Conn) {
	a, insideA := net.Pipe()
	b, insideB := net.Pipe()
	context.AfterFunc(c.t.Context(), func() { insideA.Close(); insideB.Close() })
	c.carry(insideA, insideB, far)
	c.carry(insideB, insideA, far)
	return a, b
}

func (c *virtualCluster) carry(from, to net.Conn, far bool) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	travelling, lost := make(chan packet, 1024), func() bool { return far && c.cut.Load() }
	go func() {
		defer close(travelling)
		for buf := make([]byte, 16<<10); ; {
			n, err := from.Read(buf)
			if err != nil {
				return
			}
			travelling <- packet{bytes.Clone(buf[:n]), time.Now().Add(oneWay(far))}
		}
	}()
	go func() {
		for p := range travelling {
			if time.Sleep(time.Until(p.due)); !lost() {
				_, _ = to.Write(p.bytes) // an end that has closed loses it
			}
		}
		if !lost() {
			to.Close()
		}
	}()
}

type pipeListener struct {
	region stamp.Region
	conns  chan net.Conn
	closed chan struct{}
}

func newPipeListener(region stamp.Region) *pipeListener {
	return &pipeListener{region, make(chan net.Conn), make(chan struct{})}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { close(l.closed); return nil }
func (l *pipeListener) Addr() net.Addr { return new(net.TCPAddr) }
