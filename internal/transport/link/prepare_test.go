package link

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestALinkTakesThePreparedConnection(t *testing.T) {
	bothWays(t, func(t *testing.T, o pairOptions) {
		cluster := &topology.Map{Cluster: 7, Shards: 1}
		var dials atomic.Int32
		dialOnce := func(ctx context.Context, addr string) (net.Conn, error) {
			if dials.Add(1) > 1 {
				return nil, net.ErrClosed
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
		var ends [2]*end
		for i := range ends {
			l, id := must(net.Listen("tcp", "127.0.0.1:0")), topology.MakeID(stamp.Region(i), 1)
			cluster.Regions[i] = &topology.Region{
				Nodes:  []topology.Node{{ID: id, PeerAddr: l.Addr().String()}},
				Groups: []topology.Group{{{Holder: topology.Claim{Node: id}}}},
			}
			port := NewPort(l, Config{Self: Identity{Name: fmt.Sprint("node", i)}, TLS: o.keys, Dial: dialOnce, Log: quiet})
			t.Cleanup(func() { port.Close() })
			ends[i] = &end{t: t, port: port, peer: topology.MakeID(stamp.Region(1-i), 1)}
		}
		a, b := ends[0], ends[1]
		a.port.Prepare(b.peer, cluster)
		eventually(t, "a connection is prepared", func() bool {
			_, ok := a.port.prepared.Load(cluster.Regions[1].Nodes[0].PeerAddr)
			return ok
		})
		for i, e := range ends {
			e.mesh = NewMesh(e.port, e, ends[1-i].peer, cluster, 1<<30)
			e.port.mesh.Store(e.mesh)
			go e.mesh.Run(t.Context())
		}
		a.open()
		eventually(t, "both are linked", func() bool { return a.linked() && b.linked() })
	})
}
