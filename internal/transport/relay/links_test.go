package relay

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

var quiet = slog.New(slog.DiscardHandler)

// counter is a node that sends every other a rising count, and checks theirs.
type counter struct {
	sync.Mutex
	t     *testing.T
	links *Links
	up    map[topology.NodeID]bool
	sent  map[topology.NodeID]uint64
	got   map[topology.NodeID]uint64
	// breaks counts the links that went down after carrying a batch.
	breaks int
}

func (c *counter) Advance()                    {}
func (c *counter) Drained()                    {}
func (c *counter) LinkUp(peer topology.NodeID) { c.up[peer], c.sent[peer], c.got[peer] = true, 0, 0 }

func (c *counter) LinkDown(peer topology.NodeID) {
	if c.up[peer] = false; c.got[peer] > 0 {
		c.breaks++
	}
}

func (c *counter) Receive(from topology.NodeID, frames []byte) error {
	if c.got[from]++; binary.LittleEndian.Uint64(frames) != c.got[from] {
		c.t.Errorf("batch %d from node %d came in place of %d", binary.LittleEndian.Uint64(frames), from, c.got[from])
	}
	return nil
}

// round sends each peer a batch of so many bytes.
func (c *counter) round(peers []topology.Node, size int) {
	c.Lock()
	length := c.links.Poll()
	for _, peer := range peers {
		if !c.up[peer.ID] {
			c.links.Open(peer.ID)
		} else if size > 0 {
			c.sent[peer.ID]++
			c.links.Send(peer.ID, append(binary.LittleEndian.AppendUint64(nil, c.sent[peer.ID]), make([]byte, size)...))
		}
	}
	due := c.links.Release(nil)
	if length > 0 {
		due = c.links.EndRound(time.Now().Truncate(length), due)
	}
	c.Unlock()
	for _, f := range due {
		f.Flush()
	}
}

// testMachine has two nodes, and a relay that can be stopped, or made to hear nothing.
type testMachine struct {
	socket string
	stop   func()
	deaf   atomic.Bool
}

type deafListener struct {
	net.Listener
	deaf *atomic.Bool
}

type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (l deafListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return deafConn{conn, l.deaf}, err
}

func (c deafConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for c.deaf.Load() {
		time.Sleep(time.Millisecond)
	}
	return n, err
}

func (m *testMachine) start(t *testing.T, round time.Duration) {
	others := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	port := link.NewPort(deafListener{others, &m.deaf}, link.Config{Log: quiet, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return deafConn{conn, &m.deaf}, err
	}})
	cfg := Config{Nodes: testutil.Must(net.Listen("unix", m.socket)), Port: port, Addr: others.Addr().String(), Log: quiet, Round: func() time.Duration { return round }}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- Run(ctx, cfg) }()
	m.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
		port.Close()
	})
	t.Cleanup(m.stop)
}

func TestBatchesComeOnceAndInOrderWhateverTheRelaysDo(t *testing.T) {
	for _, round := range []time.Duration{0, 2 * time.Millisecond} {
		t.Run(fmt.Sprint("rounds of ", round), func(t *testing.T) {
			t.Parallel()
			exerciseRelays(t, round)
		})
	}
}

func exerciseRelays(t *testing.T, round time.Duration) {
	dir := testutil.Must(os.MkdirTemp("", "relay")) //nolint:usetesting // a socket's path must be short
	t.Cleanup(func() { os.RemoveAll(dir) })
	machines := []*testMachine{{socket: filepath.Join(dir, "a")}, {socket: filepath.Join(dir, "b")}}
	region := &topology.Region{Version: 1}
	cluster := &topology.Map{Cluster: 1}
	cluster.Regions[0] = region
	var ports []*link.Port
	for i := range 4 {
		l := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
		region.Nodes = append(region.Nodes, topology.Node{ID: topology.MakeID(0, i+1), PeerAddr: l.Addr().String()})
		ports = append(ports, link.NewPort(l, link.Config{Log: quiet}))
		t.Cleanup(func() { ports[i].Close() })
	}
	var nodes []*counter
	var size atomic.Int64
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i, n := range region.Nodes {
		c := &counter{t: t, up: map[topology.NodeID]bool{}, sent: map[topology.NodeID]uint64{}, got: map[topology.NodeID]uint64{}}
		c.links = NewLinks(machines[i/2].socket, n.ID, c, quiet, func(owner link.Owner) *link.Mesh {
			return link.NewMesh(ports[i], owner, n.ID, cluster, 1<<30)
		})
		nodes = append(nodes, c)
		running.Go(func() { c.links.Run(t.Context()) })
		running.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(2 * time.Millisecond) {
				c.round(region.Nodes, int(size.Load()))
			}
		})
	}
	sum := func(of func(*counter) int) (all int) {
		for _, c := range nodes {
			c.Lock()
			all += of(c)
			c.Unlock()
		}
		return all
	}
	relayed := func(what string, want int) {
		t.Helper()
		testutil.Eventually(t, what, func() bool { return sum(func(c *counter) int { return c.links.Use().Links }) == want })
	}
	size.Store(100)
	machines[0].start(t, round)
	relayed("one machine's nodes use their relay", 2)
	machines[1].start(t, round)
	relayed("all links are relayed", 12)
	breaks := sum(func(c *counter) int { return c.breaks })

	machines[1].deaf.Store(true)
	testutil.Eventually(t, "links leave a relay that has stalled", func() bool { return sum(func(c *counter) int { return c.links.Use().Links }) <= 8 })
	machines[1].deaf.Store(false)
	relayed("they come back, behind what it had held", 12)

	machines[0].stop()
	relayed("links leave a relay that has gone", 2)
	machines[0].start(t, round)
	relayed("they use its successor, at another address", 12)

	size.Store(maxRecordBytes)
	relayed("bulk takes the nodes' own connections", 0)
	size.Store(100)
	relayed("and small batches the relays again", 12)

	size.Store(0)
	testutil.Eventually(t, "every batch has come", func() bool {
		return sum(func(c *counter) (owed int) {
			for id := range c.up {
				owed += int(c.sent[id]) - int(c.got[id])
			}
			return owed
		}) == 0
	})
	if now := sum(func(c *counter) int { return c.breaks }); now != breaks {
		t.Errorf("%d links broke", now-breaks)
	}
}
