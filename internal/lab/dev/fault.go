package dev

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/sicken"
)

// Fault is an action and its arguments, as "waypoint fault" takes them.
type Fault struct {
	Action  string   `json:"action"`
	Targets []string `json:"targets"`
}

func (f Fault) String() string { return strings.Join(append([]string{f.Action}, f.Targets...), " ") }

type action struct {
	name, args  string
	least, most int
	help        string
	do          func(ctx context.Context, c *Cluster, args []string) error
}

var actions = []action{
	{"kill", "NODE", 1, 1, "end the process with SIGKILL", onNode(kill)},
	{"restart", "NODE", 1, 1, "start it again on its data, after a kill if it is up", onNode(kill, revive)},
	{"wipe", "NODE", 1, 1, "kill it, empty its disk and start it again", onNode(kill, emptyDisk, revive)},
	{"pause", "NODE", 1, 1, "freeze it with SIGSTOP", onNode(send(syscall.SIGSTOP, clusterfile.Paused))},
	{"stutter", "NODE", 1, 1, "freeze it for 50 ms in every 100", onNode(resume, throttle(sicken.Throttles["stutter"]))},
	{"slow", "NODE", 1, 1, "let it run for 1 ms in every 4", onNode(resume, throttle(sicken.Throttles["slow"]))},
	{"resume", "NODE", 1, 1, "let it run freely again", onNode(resume)},
	{"silence", "NODE", 1, 1, "drop what clients send on its open connections; new ones work", onNode(silence)},
	{"cut", "A [B]", 1, 2, "silence all server traffic between A and B, or A and the rest", cut(true)},
	{"cut-one-way", "A [B]", 1, 2, "silence only what A sends", cut(false)},
	{"heal", "", 0, 0, "end every cut", heal},
	{"skew", "NODE OFFSET", 2, 2, "step the wall clock by -5s or 8h, say; 0 puts it right", skew},
}

// FaultHelp lists the actions, one a line.
func FaultHelp() string {
	var b strings.Builder
	for _, a := range actions {
		fmt.Fprintf(&b, "  %-19s %s\n", a.name+" "+a.args, a.help)
	}
	return b.String()
}

// ParseFault reads an action and its arguments.
func ParseFault(words []string) (Fault, error) {
	var f Fault
	if len(words) > 0 {
		f = Fault{words[0], words[1:]}
	}
	_, err := f.action()
	return f, err
}

func (f Fault) action() (action, error) {
	i := slices.IndexFunc(actions, func(a action) bool { return a.name == f.Action })
	if i < 0 {
		return action{}, fmt.Errorf("%q is not a fault; these are:\n%s", f.Action, FaultHelp())
	}
	a := actions[i]
	if len(f.Targets) < a.least || len(f.Targets) > a.most {
		return action{}, fmt.Errorf("%q should be %q", f, strings.TrimSpace(a.name+" "+a.args))
	}
	return a, nil
}

// Apply causes a fault, notes it in faults.log, and returns once it is in force.
func (c *Cluster) Apply(ctx context.Context, f Fault) error {
	a, err := f.action()
	if err != nil {
		return err
	}
	c.faults.RLock()
	defer c.faults.RUnlock()
	if c.stopped {
		return errors.New("the cluster has stopped")
	}
	began := time.Now().UTC()
	if err := a.do(ctx, c, f.Targets); err != nil {
		return err
	}
	c.options.Log.Info("fault", "what", f.String())
	log, err := os.OpenFile(c.path(faultLog), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	line := map[string]any{"time": began, "action": f.Action, "target": strings.Join(f.Targets, " ")}
	return errors.Join(json.NewEncoder(log).Encode(line), log.Close())
}

type step func(context.Context, *member) error

func onNode(steps ...step) func(context.Context, *Cluster, []string) error {
	return func(ctx context.Context, c *Cluster, args []string) error {
		i, err := c.findNode(args[0])
		if err != nil {
			return err
		}
		m := c.members[i]
		m.busy.Lock()
		defer m.busy.Unlock()
		for _, do := range steps {
			if err := do(ctx, m); err != nil {
				return err
			}
		}
		return nil
	}
}

var resume = send(syscall.SIGCONT, clusterfile.Running)

func throttle(t sicken.Throttle) step {
	return func(_ context.Context, m *member) error {
		m.throttle(t)
		return nil
	}
}

func silence(_ context.Context, m *member) error {
	node, _ := m.state()
	if node.State == clusterfile.Down {
		return errDown(node)
	}
	return sicken.Silence(node.PID, node.Addr)
}

func errDown(node clusterfile.Node) error {
	return fmt.Errorf("%s is down; restart it first", node.Name)
}

func kill(_ context.Context, m *member) error {
	m.signal(syscall.SIGKILL)
	m.await(clusterfile.Down)
	return nil
}

func emptyDisk(_ context.Context, m *member) error {
	node, _ := m.state()
	return os.RemoveAll(node.Dir)
}

// revive starts the node and waits until clients can connect. It does not wait
// until the node serves, which a cut may prevent, nor for long.
func revive(ctx context.Context, m *member) error {
	if err := m.start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stopGrace)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(pollEvery) {
		node, crash := m.state()
		if crash != nil {
			return crash
		}
		// The clients' port is open for a moment as the node claims it, which is before it opens the others.
		if accepts(ctx, node.HTTP) && accepts(ctx, node.Addr) {
			break
		}
	}
	return nil
}

func accepts(ctx context.Context, addr string) bool {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	return err == nil && conn.Close() == nil
}

func send(signal syscall.Signal, want clusterfile.State) step {
	return func(_ context.Context, m *member) error {
		if !m.signal(signal) {
			node, _ := m.state()
			return errDown(node)
		}
		m.await(want)
		return nil
	}
}

func cut(bothWays bool) func(context.Context, *Cluster, []string) error {
	return func(_ context.Context, c *Cluster, args []string) error {
		from, to, err := c.sides(args)
		for _, a := range from {
			for _, b := range to {
				c.conditions.Cut(a, b)
				if bothWays {
					c.conditions.Cut(b, a)
				}
			}
		}
		return err
	}
}

func heal(_ context.Context, c *Cluster, _ []string) error {
	c.conditions.Heal()
	return nil
}

func skew(_ context.Context, c *Cluster, args []string) error {
	i, err := c.findNode(args[0])
	if err != nil {
		return err
	}
	offset, err := time.ParseDuration(args[1])
	if err != nil {
		return fmt.Errorf("the offset should be like -5s or 8h: %w", err)
	}
	c.members[i].busy.Lock()
	defer c.members[i].busy.Unlock()
	if offset != 0 {
		offset += c.conditions.Skew(i)
	}
	c.conditions.SetSkew(i, offset)
	return nil
}
