package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// Only addresses that would change are called, so that a restart is not refused for one which has
// worked all along, though this node cannot reach it.

// callPatience leaves time to answer the operator's command.
const callPatience = 700 * time.Millisecond

func call(ctx context.Context, addr string) error {
	c, err := (&net.Dialer{Timeout: callPatience}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return err
	}
	return c.Close()
}

// checkPorts tries to listen on each address, and to be called at the one that it advertises.
// Where this node holds the port itself, it can try only the host.
func (d *daemon) checkPorts(ctx context.Context, next *Summary) error {
	own, advertised := []string{d.clients.port, d.peers.port, d.web.port}, d.cfg.advertised()
	for i, p := range d.cfg.ports() {
		addr, target := next.Listen[i], next.Advertised[i]
		host, port, _ := net.SplitHostPort(addr)
		if slices.Contains(own, port) {
			addr = net.JoinHostPort(host, "0")
		}
		l, err := net.Listen("tcp", addr)
		if err != nil {
			return fmt.Errorf("--%s: %w", p.flag, err)
		}
		if moves := next.Listen[i] != p.addr; target != "" && (moves || target != advertised[i]) {
			err = cmp.Or(d.checkNotAnotherPort(next, i), d.checkNotAMembers(target, i == 0), d.checkAdvertised(ctx, target, port, l, moves))
		}
		l.Close()
		if err != nil {
			return fmt.Errorf("it would advertise %s for --%s: %w", target, p.flag, err)
		}
	}
	return nil
}

func (d *daemon) movesPeerPort(next *Summary) bool {
	const peers = 1
	return next.Listen[peers] != d.cfg.PeerListen || next.Advertised[peers] != d.cfg.advertised()[peers]
}

// checkNotAnotherPort refuses an address for port i that leads to another of this node's ports,
// where a call would succeed.
func (d *daemon) checkNotAnotherPort(next *Summary, i int) error {
	for j, p := range d.cfg.ports() {
		if j != i && (sameAddress(next.Advertised[i], next.Advertised[j]) || sameAddress(next.Advertised[i], next.Listen[j])) {
			return fmt.Errorf("that is the address of --%s", p.flag)
		}
	}
	return nil
}

// sameAddress takes "localhost" for its IPv4 address, and looks no name up.
func sameAddress(a, b string) bool {
	spelt := strings.NewReplacer("localhost:", "127.0.0.1:").Replace
	return strings.EqualFold(spelt(a), spelt(b))
}

// checkAdvertised is given the port to be listened on, and a trial listener on its host.
func (d *daemon) checkAdvertised(ctx context.Context, target, port string, trial net.Listener, moves bool) error {
	_, trialPort, _ := net.SplitHostPort(trial.Addr().String())
	if host, targetPort, _ := net.SplitHostPort(target); moves && targetPort == port {
		target = net.JoinHostPort(host, trialPort)
	} else if moves && trialPort != port {
		return nil // what forwards to the port cannot reach the trial
	}
	if err := call(ctx, target); err != nil {
		return fmt.Errorf("%w; if only others can reach that, stop the node and start it yourself", err)
	}
	return nil
}

func (d *daemon) checkNotAMembers(addr string, forClients bool) error {
	if h := d.host.Load(); h != nil {
		if name := d.memberAt(h.Map(), addr, forClients); name != "" {
			return fmt.Errorf("that is an address of %q", name)
		}
	}
	return nil
}

// memberAt returns the name of another node that has an address, if any.
// Only addresses for clients may be shared, behind a load balancer.
func (d *daemon) memberAt(m *topology.Map, addr string, forClients bool) string {
	for _, region := range m.Regions {
		if region == nil || region.Retired {
			continue
		}
		for _, n := range region.Nodes {
			if n.Name != d.cfg.Name && (n.PeerAddr == addr || n.HTTPAddr == addr || n.Addr == addr && !forClients) {
				return n.Name
			}
		}
	}
	return ""
}

// checkJoin wants one of a new list to answer. A node that moves, or loses its directory, needs that.
func (d *daemon) checkJoin(ctx context.Context, next *Summary) error {
	if len(next.Join) == 0 || slices.Equal(next.Join, d.cfg.Join) {
		return nil
	}
	answers := make(chan error, len(next.Join))
	for _, addr := range next.Join {
		go func() { answers <- call(ctx, addr) }()
	}
	var failures error
	for range next.Join {
		err := <-answers
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return fmt.Errorf("--join: no address answers: %w", failures)
}
