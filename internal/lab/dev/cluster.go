// Package dev runs a whole cluster on one machine, each node in a process of
// its own, and causes faults in it.
//
// Start makes the calling process the cluster's supervisor. Inject reaches the
// supervisor from any process, given the cluster's directory. Attach is the
// nodes' side.
package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/wan"
	"github.com/waypoint-cache/waypoint/internal/lab/launch"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
)

// Options describes a cluster.
type Options struct {
	// Binary is the waypoint command.
	Binary string
	// Dir holds the cluster's data and logs. If it holds a cluster already, that
	// one starts again.
	Dir string
	// Regions, Nodes in each, and Shards may be zero: for what Dir holds, or
	// else the defaults.
	Regions, Nodes, Shards int
	// NoDelay takes away the delay between regions.
	NoDelay bool
	// Port is where the search for free ports begins; zero means DefaultPort.
	Port int
	// Keys, if set, is a directory made by "waypoint keys", for secure mode.
	Keys string
	// ServeArgs are more flags of "waypoint serve", for every node.
	ServeArgs []string
	// Log hears of progress, and of nodes that end unasked.
	Log *slog.Logger
}

// Cluster is a running dev cluster.
type Cluster struct {
	options    Options
	plan       *plan
	lock       *os.File
	ports      ports
	conditions *wan.Conditions
	asker      survey.Asker
	endpoint   *http.Server
	members    []*member
	// faults is held for reading by each fault in progress, and for good by Stop.
	faults   sync.RWMutex
	stopped  bool
	stopOnce sync.Once

	mu        sync.Mutex // guards the rest, and each member's node
	published bool
	crashes   []error
}

// Start starts every node, and returns once they all serve and cluster.json
// says where. The context bounds only that wait.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	c := &Cluster{options: o}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	o := &c.options
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return err
	}
	if slices.ContainsFunc(o.ServeArgs, func(arg string) bool { return arg == "--keys" || strings.HasPrefix(arg, "--keys=") }) {
		return errors.New("--keys belongs before the --, since dev needs them too")
	}
	if c.asker, err = survey.WithKeys(o.Keys); err != nil {
		return err
	}
	if err := os.MkdirAll(c.path(logDir), 0o755); err != nil {
		return err
	}
	if c.lock, err = lockDir(o.Dir); err != nil {
		return err
	}
	if c.plan, err = makePlan(*o); err != nil {
		return err
	}
	c.unpublish()
	if err := c.ports.assign(c.plan.Nodes, cmp.Or(o.Port, DefaultPort)); err != nil {
		return err
	}
	if err := c.plan.write(o.Dir); err != nil {
		return err
	}
	if c.conditions, err = wan.OpenConditions(c.path(conditionsFile), len(c.plan.Nodes)); err != nil {
		return err
	}
	c.conditions.Heal()
	share, err := launch.ShareOfMachine(len(c.plan.Nodes))
	if err != nil {
		return err
	}
	for _, n := range c.plan.Nodes {
		c.members = append(c.members, &member{cluster: c, share: share, node: n})
	}
	for _, m := range c.members {
		if err := cmp.Or(ctx.Err(), m.start()); err != nil {
			return err
		}
	}
	if err := c.serveFaults(); err != nil {
		return err
	}
	if err := c.found(ctx); err != nil {
		return err
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.published = true
	return c.publish()
}

// lockDir makes sure that one cluster at a time uses dir. Nodes inherit the
// lock, so it also waits for those of a supervisor that has just been killed.
func lockDir(dir string) (*os.File, error) {
	f, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for giveUp := time.Now().Add(2 * time.Second); ; time.Sleep(pollEvery) {
		if err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return f, nil
		}
		if time.Now().After(giveUp) {
			f.Close()
			return nil, fmt.Errorf("a cluster is already running in %s (locking it: %w)", dir, err)
		}
	}
}

// Dir returns the cluster's directory.
func (c *Cluster) Dir() string { return c.options.Dir }

func (c *Cluster) path(name string) string { return filepath.Join(c.options.Dir, name) }

// LogPath returns the file that a node's output goes to.
func (c *Cluster) LogPath(node string) string { return filepath.Join(c.path(logDir), node+".log") }

// File returns what cluster.json holds now.
func (c *Cluster) File() *clusterfile.File {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.file()
}

func (c *Cluster) file() *clusterfile.File {
	f := &clusterfile.File{RTTms: c.plan.RTTms}
	for _, m := range c.members {
		f.Nodes = append(f.Nodes, m.node)
	}
	return f
}

// publish brings cluster.json up to date. The caller holds c.mu.
func (c *Cluster) publish() error {
	if !c.published {
		return nil
	}
	return c.file().Write(c.path(clusterfile.Name))
}

// unpublish removes the files that say that a cluster is running.
func (c *Cluster) unpublish() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.published = false
	os.Remove(c.path(clusterfile.Name))
	os.Remove(c.path(endpointFile))
}

// Crashes returns an error for each node that ended without being asked to.
func (c *Cluster) Crashes() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return errors.Join(c.crashes...)
}

// Stop shuts every node down cleanly, and returns once they have ended.
func (c *Cluster) Stop() { c.end(syscall.SIGTERM) }

// Kill ends every node at once, as a crash would.
func (c *Cluster) Kill() { c.end(syscall.SIGKILL) }

func (c *Cluster) end(signal syscall.Signal) {
	c.stopOnce.Do(func() {
		if c.lock == nil {
			return
		}
		if c.endpoint != nil {
			c.endpoint.Close()
		}
		c.faults.Lock()
		c.stopped = true
		c.faults.Unlock()
		if c.plan != nil {
			c.unpublish()
		}
		for _, m := range c.members {
			m.ask(signal)
		}
		force := time.AfterFunc(stopGrace, func() {
			for _, m := range c.members {
				m.ask(syscall.SIGKILL)
			}
		})
		for _, m := range c.members {
			m.await(clusterfile.Down)
		}
		force.Stop()
		if c.conditions != nil {
			c.conditions.Close()
		}
		c.ports.release()
		c.lock.Close()
	})
}
