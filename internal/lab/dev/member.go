package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/launch"
	"github.com/waypoint-cache/waypoint/internal/lab/sicken"
)

const (
	pollEvery = 10 * time.Millisecond
	// stopGrace is how long nodes get to shut down cleanly.
	stopGrace = 10 * time.Second
)

// member is one node, and its process if it has one.
type member struct {
	cluster *Cluster
	share   launch.Share
	// busy is held by a fault in progress on this node.
	busy sync.Mutex

	// The rest is guarded by cluster.mu.
	node    clusterfile.Node
	process *os.Process // nil while the node is down
	asked   bool        // the process was told to end
	crash   error       // why the last process ended unasked
	// unthrottle is nil unless the process is throttled. It returns once that has ended.
	unthrottle func()
}

func (m *member) state() (node clusterfile.Node, crash error) {
	m.cluster.mu.Lock()
	defer m.cluster.mu.Unlock()
	return m.node, m.crash
}

func (m *member) change(edit func()) {
	c := m.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	edit()
	if err := c.publish(); err != nil {
		c.options.Log.Error("cannot update the cluster file", "err", err)
	}
}

// start starts a process for a node that is down.
func (m *member) start() error {
	c := m.cluster
	node, _ := m.state()
	cmd, log, err := m.share.Command(c.options.Binary, c.LogPath(node.Name), "dev-node", node, slices.Concat(
		[]string{"--cluster-dir", c.Dir(), "--keys=" + c.options.Keys}, c.plan.serveArgs(node), c.options.ServeArgs))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{c.lock}, ChildAttributes()
	// The node ends when this pipe does; see Attach.
	lifeline, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	started := make(chan error)
	go func() {
		// Linux ties the child's life to the thread that made it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer lifeline.Close()
		if err := cmd.Start(); err != nil {
			started <- fmt.Errorf("start %s: %w", node.Name, err)
			return
		}
		m.change(func() {
			m.process, m.asked, m.crash = cmd.Process, false, nil
			m.node.PID, m.node.State = cmd.Process.Pid, clusterfile.Running
		})
		started <- nil
		m.follow(node.Name, cmd.Process)
	}()
	return <-started
}

// follow keeps the node's state current until its process has ended. Unlike
// Cmd.Wait, it also hears of pauses, whoever caused them.
func (m *member) follow(name string, p *os.Process) {
	for {
		var status syscall.WaitStatus
		_, err := syscall.Wait4(p.Pid, &status, syscall.WUNTRACED|syscall.WCONTINUED, nil)
		switch {
		case errors.Is(err, syscall.EINTR):
		case err == nil && (status.Stopped() || status.Continued()) && m.throttled(): // it counts as running
		case err == nil && status.Stopped():
			m.change(func() { m.node.State = clusterfile.Paused })
		case err == nil && status.Continued():
			m.change(func() { m.node.State = clusterfile.Running })
		default:
			m.change(func() {
				_ = p.Release() // never fails on Unix
				m.process, m.node.State = nil, clusterfile.Down
				if !m.asked {
					m.crashed(name, status)
				}
			})
			return
		}
	}
}

func (m *member) crashed(name string, status syscall.WaitStatus) {
	c := m.cluster
	how := fmt.Sprintf("exit status %d", status.ExitStatus())
	if status.Signaled() {
		how = "signal: " + status.Signal().String()
	}
	m.crash = fmt.Errorf("node %s ended (%s); %s", name, how, launch.LastWords(c.LogPath(name)))
	c.crashes = append(c.crashes, m.crash)
	if c.published {
		c.options.Log.Warn("a node ended, and stays down until 'waypoint fault restart'", "node", name, "how", how, "log", c.LogPath(name))
	}
}

// throttle goes on until the process ends, or is sent any other signal.
func (m *member) throttle(t sicken.Throttle) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	m.cluster.mu.Lock()
	defer m.cluster.mu.Unlock()
	process := m.process
	m.unthrottle = func() {
		cancel()
		running.Wait()
	}
	if process != nil {
		running.Go(func() {
			_ = t.Run(ctx, func(s syscall.Signal) error { return process.Signal(s) }) // fails once it has ended
		})
	}
}

func (m *member) throttled() bool {
	m.cluster.mu.Lock()
	defer m.cluster.mu.Unlock()
	return m.unthrottle != nil
}

// signal reports whether the node had a process to send to.
func (m *member) signal(s syscall.Signal) bool {
	m.cluster.mu.Lock()
	defer m.cluster.mu.Unlock()
	if m.unthrottle != nil {
		m.unthrottle()
		m.unthrottle = nil
	}
	m.asked = m.asked || s == syscall.SIGTERM || s == syscall.SIGKILL
	return m.process != nil && m.process.Signal(s) == nil
}

// ask tells the node's process to end, even if it is paused.
func (m *member) ask(s syscall.Signal) {
	m.signal(s)
	m.signal(syscall.SIGCONT)
}

// await returns once the node is in that state, or down.
func (m *member) await(want clusterfile.State) {
	for ; ; time.Sleep(time.Millisecond) {
		node, _ := m.state()
		if state := cmp.Or(node.State, clusterfile.Down); state == want || state == clusterfile.Down {
			return
		}
	}
}
