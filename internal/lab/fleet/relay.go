package fleet

import (
	"context"
	"fmt"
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
		listen := p.ListenAddr(p.Port + host.Nodes*portsPerNode)
		return relay.start(func() (*exec.Cmd, *os.File, error) {
			return launch.Logged(binary, relay.logPath(), "relay", "--socket", p.relaySocket(), "--listen", listen, "--advertise", host.Name, "--keys="+p.Keys)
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
