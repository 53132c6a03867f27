//go:build linux

// Command bare is the least that a cluster of Waypoint's shape must do: the limit against which
// the main job is measured. bench/standin.sh and bench/fleet.sh run it.
//
// It has the real processes, client protocol, tokens, TLS, forwarding through relays, three local
// copies, streams to every region and journals. It has no watermarks, waits, expiry, repair or
// failover, and trusts its input. So it gives wrong answers, and is never a server.
//
// "bare start" stands in for "waypoint fleet start" and "waypoint fleet wait". The other
// subcommands of "waypoint fleet" then load, pause and kill it, with nearest routing.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/fleet"
)

const (
	// A process makes readyFile in its directory once it serves.
	readyFile = "ready"
	patience  = 2 * time.Minute
)

func main() {
	err := errors.New(`the one subcommand is "bare start"; see "bare start -help"`)
	switch args := os.Args[1:]; {
	case len(args) == 0:
	case args[0] == "start":
		err = start(args[1:])
	case args[0] == "serve", args[0] == "relay":
		run(args)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "bare:", err)
		os.Exit(1)
	}
}

// start starts this host's processes, and waits until its relay is linked to the others.
func start(args []string) error {
	var plan fleet.Plan
	flags := flag.NewFlagSet("bare start", flag.ExitOnError)
	hosts := flags.String("hosts", "", "a file with a line of 'HOST REGION' for each host")
	nodes := flags.Int("nodes", 10, "nodes on each host")
	flags.IntVar(&plan.Index, "index", 0, "this host's place in the list")
	flags.IntVar(&plan.Port, "port", 7001, "the first port")
	flags.StringVar(&plan.Dir, "dir", "", "a new directory for the journals")
	flags.StringVar(&plan.Logs, "logs", "", "where the output goes")
	flags.StringVar(&plan.Keys, "keys", "", "what 'waypoint keys' made")
	round := flags.Duration("round", 4*time.Millisecond, "how often a node works, and a relay writes within its region")
	oneTrip := flags.Bool("one-trip", false, "have the entry node send a write to all three replicas itself")
	_ = flags.Parse(args) // exits on an error
	plan.ServeArgs = []string{"--round", round.String(), "--one-trip", fmt.Sprint(*oneTrip)}

	text, err := os.ReadFile(*hosts)
	if err != nil {
		return err
	}
	if plan.Hosts, err = fleet.ParseHosts(string(text), *nodes); err != nil {
		return err
	}
	if plan.Dir == "" || plan.Keys == "" || *round < time.Millisecond {
		return errors.New("give -dir and -keys, and a -round of 1ms or more")
	}
	if err := checkShape(plan.Hosts); err != nil {
		return err
	}
	if err := plan.Save(); err != nil {
		return err
	}
	rings := ringsPath(&plan)
	defer os.Remove(rings) // the processes keep it mapped
	if err := errors.Join(os.WriteFile(rings, nil, 0o600), os.Truncate(rings, int64(2*ringBytes*plan.Hosts[0].Nodes))); err != nil {
		return err
	}
	own, err := plan.Launch(must(os.Executable()))
	if err != nil {
		return err
	}
	dirs := []string{plan.Dir}
	for _, n := range own {
		dirs = append(dirs, n.Dir)
	}
	for began := time.Now(); slices.ContainsFunc(dirs, unready); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > patience {
			return fmt.Errorf("not ready after %v; see %s", patience, plan.Logs)
		}
	}
	return nil
}

func unready(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, readyFile))
	return err != nil
}

// checkShape refuses a list in which places cannot be worked out by arithmetic, or named in a byte.
func checkShape(hosts []fleet.Host) error {
	size := perRegion(hosts)
	for i, h := range hosts {
		first := hosts[i/size*size]
		if len(hosts)%size != 0 || h.Region != first.Region || h.Nodes != hosts[0].Nodes || h.Nodes < 2 || max(h.Nodes, i) > 255 || i/size >= maxRegions {
			return errors.New("list up to 256 hosts by region, in up to 6 regions of one size, each host with the same 2 to 255 nodes")
		}
	}
	return nil
}

func perRegion(hosts []fleet.Host) (n int) {
	for _, h := range hosts {
		if h.Region == hosts[0].Region {
			n++
		}
	}
	return n
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(err error) { must(0, err) }
