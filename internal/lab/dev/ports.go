package dev

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

const (
	// DefaultPort is where the search for free ports begins.
	DefaultPort = 7001
	// From ephemeralPorts up, the kernel may hand the port of a node that is
	// down to any outgoing connection.
	ephemeralPorts = 32768
	maxNodes       = 1000
)

// ports reserves TCP ports by holding the UDP ports of the same numbers. That
// keeps other dev clusters off them, also while a node is down, and ends with
// this process however it dies.
type ports struct{ held []net.PacketConn }

// assign gives every node three addresses. It keeps those that the nodes had
// before where it can, and gives clients the lowest of the rest.
func (p *ports) assign(nodes []clusterfile.Node, base int) error {
	if base < 1 || base >= ephemeralPorts {
		return fmt.Errorf("--port is %d, but must be from 1 to %d; the kernel uses higher ones for outgoing connections", base, ephemeralPorts-1)
	}
	var clients, others []*string
	for i := range nodes {
		clients, others = append(clients, &nodes[i].Addr), append(others, &nodes[i].Peer, &nodes[i].HTTP)
	}
	var wanted []*string
	for _, addr := range append(clients, others...) {
		if old, err := netip.ParseAddrPort(*addr); err != nil || !p.reserve(addr, int(old.Port())) {
			wanted = append(wanted, addr)
		}
	}
	for port := base; len(wanted) > 0; port++ {
		if port == ephemeralPorts {
			return fmt.Errorf("%d more free ports are needed from %d to %d; lower --port, or raise the limit on open files", len(wanted), base, ephemeralPorts-1)
		}
		if p.reserve(wanted[0], port) {
			wanted = wanted[1:]
		}
	}
	return nil
}

// reserve sets *addr if the port is free.
func (p *ports) reserve(addr *string, port int) bool {
	candidate := "127.0.0.1:" + strconv.Itoa(port)
	udp, err := net.ListenPacket("udp", candidate)
	if err != nil {
		return false
	}
	tcp, err := net.Listen("tcp", candidate)
	if err != nil {
		udp.Close()
		return false
	}
	tcp.Close()
	p.held, *addr = append(p.held, udp), candidate
	return true
}

func (p *ports) release() {
	for _, udp := range p.held {
		udp.Close()
	}
}
