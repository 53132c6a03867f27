package client

import (
	"context"
	"hash/maphash"
	"net"
	"slices"
	"testing"
	"time"
)

func TestFallbacksOnOtherMachinesComeFirst(t *testing.T) {
	ours := []string{"a.test:1", "a.test:2", "a.test:3"}
	c := &Client{opts: Options{Addrs: ours, Timeout: time.Second}}
	c.opts.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	c.life, c.stop = context.WithCancel(t.Context())
	c.stop() // so that nothing is dialled
	c.seed = maphash.MakeSeed()
	c.setRoutes([]slotRange{{first: 0, last: 16383, replicas: []string{"a.test:2", "a.test:3", "b.test:1", "c.test:1"}}})
	var hosts []string
	for _, s := range c.routes.Load().of("fare").servers {
		hosts = append(hosts, s.host())
	}
	if slices.Sort(hosts[1:3]); !slices.Equal(hosts, []string{"a.test", "b.test", "c.test", "a.test", "a.test"}) {
		t.Errorf("a call tries the machines %v in turn", hosts)
	}
}
