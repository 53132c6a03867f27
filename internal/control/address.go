package control

import (
	"context"
	"net"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// address says where to call, and whom to expect. A seed has only a PeerAddr.
type address struct {
	Region   string `json:"region,omitempty"`
	Name     string `json:"name,omitempty"`
	PeerAddr string `json:"peer_addr,omitempty"`
}

func addressOf(region string, n topology.Node) address { return address{region, n.Name, n.PeerAddr} }

func (s *State) addresses() (list []address) {
	for _, n := range s.Nodes {
		list = append(list, addressOf(s.Name, n))
	}
	return list
}

// resolve returns the addresses of a seed, in order.
func (a *Agent) resolve(ctx context.Context, seed string) (list []address, err error) {
	host, port, err := net.SplitHostPort(seed)
	if err != nil {
		return nil, err
	}
	hosts, err := a.cfg.Lookup(ctx, host)
	for _, host := range slices.Sorted(slices.Values(hosts)) {
		list = append(list, address{PeerAddr: net.JoinHostPort(host, port)})
	}
	return list, err
}
