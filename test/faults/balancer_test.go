package faults

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"
)

// balancer is one address that hands connections to its servers in turn, as a load
// balancer does. It hides the map, so that a client knows no other address.
type balancer struct {
	addr  string
	dials atomic.Int64
	// epoch counts the times that it has forgotten its connections.
	epoch atomic.Int64
	// down makes it close each connection that it gets or that carries anything.
	down atomic.Bool
	// lag is how long it holds what a client sends.
	lag atomic.Int64
}

func (r *rig) balance(servers ...string) *balancer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	ctx := r.t.Context()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	b := &balancer{addr: listener.Addr().String()}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go b.serve(ctx, conn, servers[int(b.dials.Add(1))%len(servers)])
		}
	}()
	return b
}

// forget silences every open connection, with no reset.
func (b *balancer) forget() { b.epoch.Add(1) }

func (b *balancer) serve(ctx context.Context, near net.Conn, server string) {
	defer near.Close()
	defer context.AfterFunc(ctx, func() { _ = near.Close() })()
	if b.down.Load() {
		return
	}
	far, err := net.Dial("tcp", server)
	if err != nil {
		return
	}
	defer far.Close()
	go func() { _, _ = io.Copy(near, far) }()
	epoch, data := b.epoch.Load(), make([]byte, 64<<10)
	for n, err := near.Read(data); err == nil && !b.down.Load(); n, err = near.Read(data) {
		time.Sleep(time.Duration(b.lag.Load()))
		if b.epoch.Load() == epoch {
			_, _ = io.WriteString(far, strings.ReplaceAll(string(data[:n]), "SLOTS", "NOMAP"))
		}
	}
}
