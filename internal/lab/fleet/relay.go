package fleet

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"

	"github.com/waypoint-cache/waypoint/internal/lab/launch"
)

// relaySocket is empty on a host whose one node has nothing to share.
func (p *Plan) relaySocket() string {
	if p.Hosts[p.Index].Nodes < 2 {
		return ""
	}
	return p.path("relay.sock")
}

func (p *Plan) relayPort(h Host) int { return p.Port + h.Nodes*portsPerNode }

// doorOf returns where a host's relay takes clients, or nothing.
func (p *Plan) doorOf(h Host) string {
	if h.Nodes < 2 || p.NoDoors {
		return ""
	}
	return h.addr(p.relayPort(h) + 1)
}

// Relay does to the host's relay what goes with an action on some of its nodes. The relay
// starts with any of them, and is stopped, killed, paused or resumed only with all.
func Relay(ctx context.Context, nodes []*Node, action, binary string) error {
	if len(nodes) == 0 || nodes[0].plan.relaySocket() == "" {
		return nil
	}
	p := nodes[0].plan
	relay, host := process{"relay", p}, p.Hosts[p.Index]
	switch all := len(nodes) == host.Nodes; {
	case action == "start", action == "restart", action == "wipe":
		listening := host
		if net.ParseIP(host.Name) == nil {
			listening.Name = "0.0.0.0"
		}
		return relay.start(func() (*exec.Cmd, *os.File, error) {
			return launch.Logged(binary, relay.logPath(), "relay", "--socket", p.relaySocket(), "--listen", listening.addr(p.relayPort(host)),
				"--door="+p.doorOf(listening), "--advertise", host.Name, "--keys="+p.Keys)
		})
	case action == "wait":
		// Nodes serve without it, so its absence would show only in the figures.
		if pid, err := relay.pid(); err != nil || pid != 0 {
			return err
		}
		return fmt.Errorf("the relay is down; %s", launch.LastWords(relay.logPath()))
	case all && action == "stop":
		return relay.end(ctx, syscall.SIGTERM)
	case all && action == "kill":
		return relay.end(ctx, syscall.SIGKILL)
	case all && action == "pause":
		return relay.signal(syscall.SIGSTOP)
	case action == "resume":
		return relay.signal(syscall.SIGCONT)
	}
	return nil
}
