package client

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// dialer connects to a name that may have several addresses. net.Dialer would give
// all of dialTimeout to the first, and so never get past a silent one.
type dialer struct {
	lookUp  func(ctx context.Context, host string) ([]string, error)
	connect func(ctx context.Context, network, addr string) (net.Conn, error)
}

var defaultDialer = dialer{net.DefaultResolver.LookupHost, new(net.Dialer).DialContext}

// dial shares the time that ctx has left among the addresses.
func (d dialer) dial(ctx context.Context, network, addr string) (conn net.Conn, _ error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || host == "" {
		return d.connect(ctx, network, addr)
	}
	ips, err := d.lookUp(ctx, host)
	deadline, _ := ctx.Deadline()
	for i, ip := range ips {
		share, cancel := context.WithTimeout(ctx, max(time.Until(deadline)/time.Duration(len(ips)-i), dialTimeout/4))
		conn, err = d.connect(share, network, net.JoinHostPort(ip, port))
		cancel()
		if err == nil {
			break
		}
	}
	return conn, err
}

// secured layers TLS over a connection to addr, if the options ask for it.
func (o *Options) secured(socket net.Conn, addr string) net.Conn {
	if o.TLS == nil {
		return socket
	}
	config := o.TLS.Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	return tls.Client(socket, config)
}
