package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/lab/fleet"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
)

type fleetCmd struct {
	Start   fleetStartCmd    `cmd:"" help:"Start this host's nodes that are down, and write D/cluster.json."`
	Wait    fleetNodesCmd    `cmd:"" help:"Wait until they serve."`
	Stop    fleetNodesCmd    `cmd:"" help:"Shut them down cleanly."`
	Kill    fleetNodesCmd    `cmd:"" help:"End them with SIGKILL."`
	Restart fleetNodesCmd    `cmd:"" help:"Start them again on their data, after a kill if they are up."`
	Wipe    fleetNodesCmd    `cmd:"" help:"Kill them, erase their data and start them again."`
	Pause   fleetPauseCmd    `cmd:"" help:"Freeze them with SIGSTOP."`
	Resume  fleetNodesCmd    `cmd:"" help:"Let them run again."`
	Stutter fleetThrottleCmd `cmd:"" help:"Freeze them for 50 ms in every 100."`
	Slow    fleetThrottleCmd `cmd:"" help:"Let them run for 1 ms in every 4."`
	Silence fleetNodesCmd    `cmd:"" help:"Drop what clients send on the connections that are open. It needs root."`
	Load    fleetLoadCmd     `cmd:"" help:"Run this host's load generator."`
}

func (*fleetCmd) Help() string {
	return "Run the same command on every host, with ssh or whatever you use. Each acts on that host's nodes alone."
}

type fleetDir struct {
	Dir string `required:"" type:"path" placeholder:"D" help:"Where this host keeps its nodes' data."`
}

type fleetStartCmd struct {
	fleetDir
	Hosts  []byte   `required:"" type:"filecontent" placeholder:"FILE" help:"A line of 'HOST REGION [NODES]' for each host, or - for standard input."`
	Index  int      `required:"" placeholder:"I" help:"This host's place in that list, from 0."`
	Nodes  int      `default:"1" help:"Nodes on each host whose line gives no number."`
	Keys   string   `env:"WAYPOINT_KEYS" type:"existingdir" placeholder:"DIR" help:"This host's copy of what 'waypoint keys' made. Needed beyond loopback."`
	Logs   string   `type:"path" placeholder:"DIR" help:"Where the nodes' output goes (default D/logs)."`
	Port   int      `default:"7001" help:"The first port. Each node takes three, and the load generator the one before."`
	Shards int      `placeholder:"S" help:"Shards of the key space (default 12, or 4 for every three nodes of a region)."`
	Serve  []string `arg:"" optional:"" name:"serve-flags" help:"After --, more flags of 'waypoint serve' for every node."`
}

func (c *fleetStartCmd) Run(ctx context.Context) error {
	hosts, err := fleet.ParseHosts(string(c.Hosts), c.Nodes)
	if err != nil {
		return fmt.Errorf("--hosts: %w", err)
	}
	plan := fleet.Plan{Hosts: hosts, Index: c.Index, Port: c.Port, Shards: c.Shards, Dir: c.Dir, Logs: c.Logs, Keys: c.Keys, ServeArgs: c.Serve}
	if err := plan.Save(); err != nil {
		return err
	}
	return (&fleetNodesCmd{fleetDir: c.fleetDir, Timeout: time.Minute}).each(ctx, "start")
}

type fleetNodesCmd struct {
	fleetDir
	Timeout time.Duration `default:"2m" help:"When to give up."`
	Start   float64       `placeholder:"UNIX" help:"Wait until this time, in Unix seconds, before acting."`
	Names   []string      `arg:"" optional:"" help:"Nodes, hosts or regions (default all). Those that are elsewhere are passed over."`
}

func (c *fleetNodesCmd) Run(ctx context.Context, command *kong.Context) error {
	return c.each(ctx, command.Selected().Name)
}

// each acts on the named nodes.
func (c *fleetNodesCmd) each(ctx context.Context, action string) error {
	nodes, err := c.await(ctx)
	if err != nil {
		return err
	}
	return c.act(ctx, action, nodes)
}

// await returns the named nodes once it is time, or at once if there are none.
func (c *fleetNodesCmd) await(ctx context.Context) ([]*fleet.Node, error) {
	plan, err := fleet.Open(c.Dir)
	if err != nil {
		return nil, err
	}
	nodes, err := plan.Select(c.Names)
	if err != nil || len(nodes) == 0 {
		return nil, err
	}
	ctxtime.Sleep(ctx, time.Until(c.startTime()))
	return nodes, ctx.Err()
}

func (c *fleetNodesCmd) startTime() time.Time { return time.UnixMilli(int64(c.Start * 1000)) }

// Validate is called by kong.
func (c *fleetNodesCmd) Validate() error {
	if limit := time.Now().Add(24 * time.Hour).Unix(); !(c.Start >= 0 && c.Start <= float64(limit)) {
		return errors.New("--start must be in Unix seconds, and within a day")
	}
	return nil
}

// act acts on all the nodes at once.
func (c *fleetNodesCmd) act(ctx context.Context, action string, nodes []*fleet.Node) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	began := time.Now()
	var all errgroup.Group
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
		all.Go(func() error { return n.Do(ctx, action, binary) })
	}
	all.Go(func() error { return fleet.Relay(ctx, nodes, action, binary) })
	if err := all.Wait(); err != nil || len(nodes) == 0 {
		return err
	}
	fmt.Printf("%s %s: %s (%v)\n", began.UTC().Format(time.RFC3339Nano), action, strings.Join(names, " "), time.Since(began).Round(time.Millisecond))
	return nil
}

type fleetLoadCmd struct {
	fleetDir
	On    []int    `placeholder:"I" help:"The hosts that make load, each through all of its region's nodes. By default every host does, through its own."`
	Bench []string `arg:"" optional:"" name:"bench-flags" help:"After --, flags of 'waypoint bench', the same on every host."`
}

func (c *fleetLoadCmd) Run() error {
	plan, err := fleet.Open(c.Dir)
	if err != nil {
		return err
	}
	args, err := plan.LoadArgs(c.On)
	if err != nil || args == nil {
		return err
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(binary, slices.Concat([]string{binary, "bench", "run"}, args, c.Bench), os.Environ())
}
