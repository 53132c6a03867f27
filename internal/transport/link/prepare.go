package link

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// prepared is a connection to another region that lacks only its hello.
type prepared struct {
	conn *socket.Conn
	rtt  time.Duration
}

// Prepare connects to the counterparts of node id, for a Mesh that cannot be made
// yet. That then saves two of the three round trips that a link takes.
func (p *Port) Prepare(id topology.NodeID, cluster *topology.Map) {
	for _, region := range cluster.Regions {
		if region == nil {
			continue
		}
		for _, n := range region.Nodes {
			if n.ID.Region() != id.Region() && counterparts(cluster, id, n.ID) {
				go p.prepare(n.PeerAddr)
			}
		}
	}
}

// prepare keeps a connection until it is taken, or too old. The Mesh will meet any error itself.
func (p *Port) prepare(addr string) {
	ctx, cancel := context.WithTimeout(context.Background(), preparedFor)
	defer cancel()
	c, rtt, err := p.connect(ctx, addr)
	if err != nil {
		return
	}
	if p.secure(ctx, c, tls.Client) != nil {
		c.Abort()
		return
	}
	ready := prepared{c, rtt}
	p.prepared.Store(addr, ready)
	<-ctx.Done()
	if p.prepared.CompareAndDelete(addr, ready) {
		c.Abort()
	}
}

// connect returns a connection that has said no hello, and the round trip that making it took.
func (p *Port) connect(ctx context.Context, addr string) (c *socket.Conn, rtt time.Duration, err error) {
	if ready, ok := p.prepared.LoadAndDelete(addr); ok {
		return ready.(prepared).conn, ready.(prepared).rtt, nil
	}
	began := time.Now()
	raw, err := p.cfg.Dial(ctx, addr)
	if err != nil {
		return nil, 0, err
	}
	return socket.New(raw), time.Since(began), nil
}
