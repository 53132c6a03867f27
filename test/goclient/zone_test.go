package goclient

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// countedConn adds what is written to a total.
type countedConn struct {
	net.Conn
	add func(bytes int)
}

func (c countedConn) Write(p []byte) (int, error) {
	c.add(len(p))
	return c.Conn.Write(p)
}

func TestDirectClientPrefersItsZone(t *testing.T) {
	nodes := devtest.Start(t, devtest.Options{Regions: 1, Nodes: 6, NoRace: true}).File().Nodes
	zoneOf := map[string]string{}
	for _, n := range nodes {
		zoneOf[n.Addr] = n.Zone
	}
	for _, own := range nodes[1:3] {
		var mu sync.Mutex
		sent := map[bool]int{}
		c, err := client.Dial(t.Context(), client.Options{
			Addrs: []string{nodes[0].Addr}, Routing: client.Direct, Zone: own.Zone,
			DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, addr)
				return countedConn{conn, func(bytes int) {
					mu.Lock()
					defer mu.Unlock()
					sent[zoneOf[addr] == own.Zone] += bytes
				}}, err
			},
		})
		testutil.NoError(t, err)
		for i := range 500 {
			_, _, err := c.Get(client.WithSession(t.Context(), client.NewSession()), fmt.Sprint("fare:", i))
			testutil.NoError(t, err)
		}
		// On a busy machine, silence sends some reads elsewhere.
		if testutil.NoError(t, c.Close()); sent[true] < sent[false] {
			t.Errorf("a client in zone %s sent %d bytes there, and %d elsewhere", own.Zone, sent[true], sent[false])
		}
	}
}
