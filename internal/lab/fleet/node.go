package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/launch"
	"github.com/waypoint-cache/waypoint/internal/lab/sicken"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
)

const pollEvery = 20 * time.Millisecond

// Node is one of this host's nodes.
//
// Its process inherits a lock on the file that holds its ID. So that ID is
// believed only while the lock is held, and never after a crash or a reboot,
// when it may be some other program's.
type Node struct {
	clusterfile.Node
	plan *Plan
}

// Do carries out one of the actions of "waypoint fleet". Those that start the
// node run binary, and return once it has opened its ports.
func (n *Node) Do(ctx context.Context, action, binary string) error {
	switch action {
	case "wait":
		regions := n.plan.cluster().Regions()
		return n.wait(ctx, func(a survey.Asker) error { return a.Joined(ctx, n.HTTP, n.Region, regions) })
	case "stop":
		return n.end(ctx, syscall.SIGTERM)
	case "pause":
		return n.signal(syscall.SIGSTOP)
	case "resume":
		return n.signal(syscall.SIGCONT)
	case "stutter", "slow":
		return sicken.Throttles[action].Run(ctx, n.signal)
	case "silence":
		pid, err := n.pid()
		if pid == 0 {
			return err
		}
		return sicken.Silence(pid, n.Addr)
	case "kill", "restart", "wipe":
		if err := n.end(ctx, syscall.SIGKILL); err != nil || action == "kill" {
			return err
		}
	}
	if action == "wipe" {
		if err := os.RemoveAll(n.Dir); err != nil {
			return err
		}
	}
	if err := n.start(binary); err != nil {
		return err
	}
	return n.wait(ctx, func(a survey.Asker) error { return a.Probe(ctx, n.HTTP, survey.AlivePath) })
}

func (n *Node) logPath() string { return filepath.Join(n.plan.Logs, n.Name+".log") }

func (n *Node) pidPath() string { return n.plan.path(n.Name + ".pid") }

// claim returns the pid file, locked, if the node is down, or else its pid.
func (n *Node) claim() (lock *os.File, pid int, err error) {
	f, err := os.OpenFile(n.pidPath(), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, 0, err
	}
	// The file is empty while a command, and not the node, has the lock.
	for range 100 {
		if err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return f, 0, f.Truncate(0)
		}
		text, _ := os.ReadFile(n.pidPath()) // it has just been opened
		if pid, _ := strconv.Atoi(string(text)); pid > 0 && errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, pid, f.Close()
		}
		time.Sleep(pollEvery)
	}
	f.Close()
	return nil, 0, fmt.Errorf("lock %s: %w", n.pidPath(), err)
}

// pid returns zero if the node is down.
func (n *Node) pid() (int, error) {
	lock, pid, err := n.claim()
	if lock != nil {
		lock.Close()
	}
	return pid, err
}

// start runs binary as the node, unless the node is up. It outlives the caller.
func (n *Node) start(binary string) error {
	p := n.plan
	share, err := launch.ShareOfMachine(p.Hosts[p.Index].Nodes)
	if err != nil {
		return err
	}
	lock, _, err := n.claim()
	if err != nil || lock == nil {
		return err
	}
	defer lock.Close()
	listening := n.Node
	if net.ParseIP(n.Zone) == nil {
		// A host may resolve its own name to an address that others cannot reach.
		for _, addr := range []*string{&listening.Addr, &listening.Peer, &listening.HTTP} {
			*addr = "0.0.0.0" + (*addr)[len(n.Zone):]
		}
	}
	cmd, log, err := share.Command(binary, n.logPath(), "serve", listening, slices.Concat(
		[]string{"--advertise", n.Zone, "--keys=" + p.Keys}, p.cluster().JoinArgs(n.Node, p.Shards), p.ServeArgs))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{lock}, &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	_, err = lock.WriteString(strconv.Itoa(cmd.Process.Pid))
	return err
}

// signal signals the node's process, if it is up.
func (n *Node) signal(signal syscall.Signal) error {
	pid, err := n.pid()
	if pid == 0 {
		return err
	}
	if err := syscall.Kill(pid, signal); !errors.Is(err, syscall.ESRCH) {
		return err
	}
	return nil
}

// end sends a signal that ends the node, even a paused one, and waits for that.
func (n *Node) end(ctx context.Context, signal syscall.Signal) error {
	if err := errors.Join(n.signal(signal), n.signal(syscall.SIGCONT)); err != nil {
		return err
	}
	for ; ctx.Err() == nil; time.Sleep(pollEvery) {
		if pid, err := n.pid(); pid == 0 {
			return err
		}
	}
	return fmt.Errorf("%s has not ended: %w", n.Name, ctx.Err())
}

func (n *Node) wait(ctx context.Context, check func(survey.Asker) error) error {
	asker, err := survey.WithKeys(n.plan.Keys)
	if err != nil {
		return err
	}
	for ; ; time.Sleep(5 * pollEvery) {
		err := check(asker)
		if pid, _ := n.pid(); pid == 0 {
			return fmt.Errorf("%s is down; %s", n.Name, launch.LastWords(n.logPath()))
		} else if err == nil {
			return nil
		} else if ctx.Err() != nil {
			return fmt.Errorf("%s does not serve yet (%w); %s", n.Name, err, launch.LastWords(n.logPath()))
		}
	}
}
