package fleet

import (
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/textfile"
)

// portsPerNode are for clients, peers and HTTP, in that order.
const portsPerNode = 3

// Host is one machine, and one failure domain.
type Host struct {
	// Name is a DNS name or IPv4 address that every other host can reach.
	Name   string `json:"name"`
	Region string `json:"region"`
	Nodes  int    `json:"nodes"`
}

var lineEnd = regexp.MustCompile(`\r\n?|\n`)

// ParseHosts reads lines of "HOST REGION [NODES]", in which # begins a comment.
// A host that gives no number runs so many nodes.
func ParseHosts(text string, nodes int) (hosts []Host, err error) {
	decoded, err := io.ReadAll(textfile.Decode(strings.NewReader(text)))
	if err != nil {
		return nil, err
	}
	for i, line := range lineEnd.Split(string(decoded), -1) {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		h := Host{Name: words[0], Nodes: nodes}
		if len(words) == 3 {
			h.Nodes, err = strconv.Atoi(words[2])
		}
		if err != nil || len(words) < 2 || len(words) > 3 || h.Nodes < 0 || strings.ContainsAny(words[0]+words[1], ":/,=") {
			return nil, fmt.Errorf(`line %d is %q, not "HOST REGION [NODES]"`, i+1, strings.TrimSpace(line))
		}
		if slices.ContainsFunc(hosts, func(other Host) bool { return other.Name == h.Name }) {
			return nil, fmt.Errorf("line %d lists %s again", i+1, h.Name)
		}
		h.Region = words[1]
		hosts = append(hosts, h)
	}
	return hosts, nil
}

func (p *Plan) check() error {
	if p.Index < 0 || p.Index >= len(p.Hosts) {
		return fmt.Errorf("--index is %d, but the list has %d hosts, counted from 0", p.Index, len(p.Hosts))
	}
	serving := map[string]int{}
	for _, h := range p.Hosts {
		serving[h.Region] += min(h.Nodes, 1)
		if p.Port < 2 || h.Nodes > (1<<16-1-p.Port)/portsPerNode {
			return fmt.Errorf("the %d nodes of %s do not fit in the ports from %d", h.Nodes, h.Name, p.Port)
		}
	}
	for _, h := range p.Hosts {
		if serving[h.Region] < topology.Replicas {
			return fmt.Errorf("%s has %d hosts with nodes, but needs %d, so that no machine holds two replicas", h.Region, serving[h.Region], topology.Replicas)
		}
	}
	if len(serving) > stamp.MaxRegions {
		return fmt.Errorf("the list has %d regions, and a cluster at most %d", len(serving), stamp.MaxRegions)
	}
	return nil
}

func (h Host) addr(port int) string { return net.JoinHostPort(h.Name, strconv.Itoa(port)) }

// ListenAddr is where this host listens on a port. A host may resolve its own name to an
// address that others cannot reach.
func (p *Plan) ListenAddr(port int) string {
	host := p.Hosts[p.Index]
	if net.ParseIP(host.Name) == nil {
		host.Name = "0.0.0.0"
	}
	return host.addr(port)
}

// cluster describes every host's nodes. Each host works out the same.
func (p *Plan) cluster() *clusterfile.File {
	f := new(clusterfile.File)
	counts := map[string]int{}
	for _, h := range p.Hosts {
		for i := range h.Nodes {
			counts[h.Region]++
			name, port := fmt.Sprintf("%s-%d", h.Region, counts[h.Region]), p.Port+i*portsPerNode
			f.Nodes = append(f.Nodes, clusterfile.Node{
				Name: name, Region: h.Region, Zone: h.Name, Dir: p.path(name),
				Addr: h.addr(port), Peer: h.addr(port + 1), HTTP: h.addr(port + 2),
			})
		}
	}
	f.RTTms = clusterfile.TestRTTs(f.Regions())
	return f
}

// LoadArgs returns the flags that make "waypoint bench" this host's generator,
// in a run with one on each of the hosts with these indexes, or on all. They
// are nil if this host has none.
func (p *Plan) LoadArgs(on []int) ([]string, error) {
	for _, i := range on {
		if i < 0 || i >= len(p.Hosts) {
			return nil, fmt.Errorf("there is no host %d among the %d, which are counted from 0", i, len(p.Hosts))
		}
	}
	var args, generators []string
	for i, h := range p.Hosts {
		if len(on) > 0 && !slices.Contains(on, i) {
			continue
		}
		if i == p.Index {
			args = []string{"--cluster", p.path(clusterfile.Name), "--key-dir=" + p.Keys, "--index", strconv.Itoa(len(generators))}
			if h.Nodes > 0 && len(on) == 0 {
				args = append(args, "--near", h.Name)
			}
		}
		generators = append(generators, h.Region+"="+h.addr(p.Port-1))
	}
	if args == nil {
		return nil, nil
	}
	return append(args, "--generators", strings.Join(generators, ",")), nil
}
