// Package wan makes loopback connections between the nodes of a dev cluster
// behave like those of a wide-area network: slow, and sometimes cut.
//
// There is no proxy and no queue. A sender stamps each write with the time and
// hands it to the kernel; the receiver's Read does not return it before it is
// due, nor while the link is cut. So bytes in flight outlive a sender that is
// paused or killed, order is kept, nothing goes missing from a stream, and the
// socket buffers bound what waits, as they do on a real link.
package wan

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// A dialler first sends greeting and its index, so that the other end knows
// which link the connection is on.
const greeting = "\xfeWAN"

// Network is the network as one node meets it.
type Network struct {
	cluster    *clusterfile.File
	conditions *Conditions
	self       int
}

// New returns the Network of the node with this index in cluster.Nodes.
func New(cluster *clusterfile.File, conditions *Conditions, self int) *Network {
	return &Network{cluster, conditions, self}
}

// Now reads the node's wall clock.
func (n *Network) Now() time.Time { return time.Now().Round(0).Add(n.conditions.Skew(n.self)) }

func (n *Network) rtt(peer int) time.Duration {
	return n.cluster.RTT(n.cluster.Nodes[n.self].Region, n.cluster.Nodes[peer].Region)
}

// nextPoll returns when to look at a cut link again. All of a process's
// connections pick the same moment, so that they share one wake-up.
func nextPoll() time.Time {
	const every = 10 * time.Millisecond
	return time.Now().Truncate(every).Add(every)
}

// Dial connects to a peer address. That takes a round trip, and hangs while
// either direction is cut. Addresses outside the cluster are dialled plainly.
func (n *Network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	var dialer net.Dialer
	peer := slices.IndexFunc(n.cluster.Nodes, func(node clusterfile.Node) bool { return node.Peer == addr })
	if peer < 0 {
		return dialer.DialContext(ctx, "tcp", addr)
	}
	for done := time.Now().Add(n.rtt(peer)); ; {
		next := done
		if n.conditions.isCut(n.self, peer) || n.conditions.isCut(peer, n.self) {
			next = nextPoll()
			done = next.Add(n.rtt(peer))
		} else if !time.Now().Before(done) {
			break
		}
		select {
		case <-time.After(time.Until(next)):
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
	}
	raw, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	if _, err := raw.Write(binary.BigEndian.AppendUint32([]byte(greeting), uint32(n.self))); err != nil {
		raw.Close()
		return nil, err
	}
	return n.wrap(raw, peer), nil
}

// Listen wraps the node's peer listener.
func (n *Network) Listen(raw net.Listener) net.Listener {
	l := &listener{Listener: raw, accepted: make(chan accepted), closed: make(chan struct{})}
	go l.run(n)
	return l
}

// greet finds out who dialled. A connection that is not from a node of the
// cluster is left as it is.
func (n *Network) greet(raw net.Conn) net.Conn {
	hello := make([]byte, len(greeting)+4)
	got, err := io.ReadFull(raw, hello[:1])
	if err == nil && hello[0] == greeting[0] {
		more, err := io.ReadFull(raw, hello[1:])
		got += more
		peer := binary.BigEndian.Uint32(hello[len(greeting):])
		if err == nil && bytes.HasPrefix(hello, []byte(greeting)) && peer < uint32(len(n.cluster.Nodes)) {
			return n.wrap(raw, int(peer))
		}
	}
	return stranger{raw, io.MultiReader(bytes.NewReader(hello[:got]), raw)}
}

type stranger struct {
	net.Conn
	from io.Reader
}

func (s stranger) Read(p []byte) (int, error) { return s.from.Read(p) }
