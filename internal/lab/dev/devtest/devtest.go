// Package devtest starts clusters of real processes from Go tests.
//
//	c := devtest.Start(t, devtest.Options{Regions: 2, Nodes: 3})
//	east := c.Client("us-east-1")
//	c.Fault("pause us-east-2")
//
// The cluster stops with the test, which fails if a node crashed or met a race.
package devtest

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev"
)

// patience bounds each wait for nodes to serve. It is generous, since the
// machine may be busy with other tests.
const patience = 2 * time.Minute

// Options describes a cluster. The zero value is one region of three nodes.
type Options struct {
	Regions, Nodes, Shards int
	NoDelay                bool
	// ServeArgs are more flags of "waypoint serve", for every node.
	ServeArgs []string
	// Homed has the prefixes that get the first region for a home.
	Homed []string
	// Keys, if set, is a directory of keys, for secure mode.
	Keys string
	// NoRace keeps the race detector out of the nodes even if the test has it.
	// Use it where a test holds them to a time limit.
	NoRace bool
}

// Cluster is a running cluster that belongs to a test.
type Cluster struct {
	*dev.Cluster
	t       testing.TB
	options dev.Options
}

// Start returns once every node serves.
func Start(t testing.TB, o Options) *Cluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	options := dev.Options{
		Binary: binary(t, raceEnabled() && !o.NoRace), Dir: t.TempDir(),
		Regions: cmp.Or(o.Regions, 1), Nodes: o.Nodes, Shards: o.Shards, NoDelay: o.NoDelay, ServeArgs: o.ServeArgs,
		Port: Port(t), Keys: o.Keys,
		Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	started, err := dev.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{started, t, options}
	t.Cleanup(func() {
		c.Stop()
		if err := c.Crashes(); err != nil {
			t.Error(err)
		}
		c.checkLogs()
	})
	for _, prefix := range o.Homed {
		c.Home("set", prefix, c.File().Nodes[0].Region)
	}
	return c
}

// Home runs "waypoint home" with some arguments.
func (c *Cluster) Home(args ...string) {
	c.t.Helper()
	c.operate("home", args)
}

// Scope runs "waypoint scope" likewise.
func (c *Cluster) Scope(args ...string) {
	c.t.Helper()
	c.operate("scope", args)
}

func (c *Cluster) operate(command string, args []string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, c.options.Binary, slices.Concat([]string{command}, args, []string{"--dir", c.options.Dir})...)
	if c.options.Keys != "" {
		cmd.Args = append(cmd.Args, "--keys", c.options.Keys)
	}
	if out, err := cmd.CombinedOutput(); err != nil {
		c.t.Fatalf("%s %q: %v\n%s", command, args, err, out)
	}
}

// Port claims a block of ports until the test ends, and returns its first. A node that
// starts again calls its peers' old addresses, so no other test may take those while a
// cluster is stopped. The blocks end below 28000, where test/upgrade's archives have theirs.
func Port(t testing.TB) int {
	t.Helper()
	const lowest, blocks, blockSize = 20000, 80, 100
	for _, block := range rand.Perm(blocks) {
		port := lowest + block*blockSize
		// The claim is seen by other processes, and ends with this one however it dies.
		if claim, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}); err == nil {
			t.Cleanup(func() { claim.Close() })
			return port + 1
		}
	}
	t.Fatalf("other tests have all %d blocks of ports", blocks)
	return 0
}

func (c *Cluster) checkLogs() {
	const tailBytes, mostLogs = 2000, 9
	for i, n := range c.File().Nodes {
		log, _ := os.ReadFile(c.LogPath(n.Name)) // an unreadable log has nothing to show
		if at := bytes.Index(log, []byte("WARNING: DATA RACE")); at >= 0 {
			c.t.Errorf("%s met a race:\n%s", n.Name, log[at:min(len(log), at+3*tailBytes)])
		} else if c.t.Failed() && i < mostLogs {
			c.t.Logf("the log of %s ends:\n%s", n.Name, log[max(0, len(log)-tailBytes):])
		}
	}
}

// Fault causes a fault, written as for "waypoint fault": "cut us-east", say.
// It may be called from any goroutine.
func (c *Cluster) Fault(words string) {
	c.t.Helper()
	f, err := dev.ParseFault(strings.Fields(words))
	if err == nil {
		err = c.Apply(c.t.Context(), f)
	}
	if err != nil {
		c.t.Errorf("fault %q: %v", words, err)
	}
}

// Node looks a node up by its name, such as "us-east-1".
func (c *Cluster) Node(name string) clusterfile.Node {
	c.t.Helper()
	n, ok := c.File().Node(name)
	if !ok {
		c.t.Fatalf("there is no node %q", name)
	}
	return n
}

// Client returns a client whose nearest server is the named node.
func (c *Cluster) Client(name string) *client.Client {
	c.t.Helper()
	n := c.Node(name)
	others := slices.DeleteFunc(c.File().Addrs(n.Region), func(addr string) bool { return addr == n.Addr })
	cache, err := client.Dial(c.t.Context(), client.Options{Addrs: append([]string{n.Addr}, others...)})
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { cache.Close() })
	return cache
}
