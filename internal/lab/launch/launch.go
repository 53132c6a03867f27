// Package launch starts several nodes on one machine. It is what "waypoint dev"
// and "waypoint fleet" have in common.
package launch

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"

	"github.com/shirou/gopsutil/v4/mem"

	"github.com/waypoint-cache/waypoint/internal/daemon"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// Share is how much of the machine one node may use.
type Share struct {
	procs       int
	memoryBytes uint64
}

// ShareOfMachine gives the nodes half of the memory between them, and all the
// cores. A thread with no core of its own costs more to wake than it does.
func ShareOfMachine(nodes int) (Share, error) {
	memory, err := mem.VirtualMemory()
	if err != nil {
		return Share{}, err
	}
	procs := min(max(runtime.GOMAXPROCS(0)/nodes, 1), daemon.MaxProcs)
	return Share{procs, min(max(64<<20, memory.Total/2/uint64(nodes)), slab.MaxBytes)}, nil
}

// Command prepares "binary serve", or a subcommand with the same flags, to run
// a node and append its output to logPath. Flags in more beat those that it
// sets. The caller closes log once the command has started.
func (s Share) Command(binary, logPath, subcommand string, n clusterfile.Node, more []string) (cmd *exec.Cmd, log *os.File, err error) {
	cmd, log, err = Logged(binary, logPath, append([]string{
		subcommand, "--name", n.Name, "--region", n.Region, "--zone", n.Zone, "--dir", n.Dir,
		"--listen", n.Addr, "--peer-listen", n.Peer, "--http-listen", n.HTTP,
		"--memory-limit", strconv.FormatUint(s.memoryBytes, 10),
	}, more...)...)
	if err == nil {
		// The caller's own GOMAXPROCS, if it has one, comes later and wins.
		cmd.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(s.procs)}, os.Environ()...)
	}
	return cmd, log, err
}

// Logged prepares a command that appends its output to logPath. The caller closes
// log once the command has started.
func Logged(binary, logPath string, args ...string) (cmd *exec.Cmd, log *os.File, err error) {
	if log, err = os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644); err != nil {
		return nil, nil, err
	}
	cmd = exec.Command(binary, args...)
	cmd.Stdout, cmd.Stderr = log, log
	return cmd, log, nil
}

// LastWords quotes the end of a log, from the start of a panic if it ends in one.
func LastWords(logPath string) string {
	const mostBytes = 3000
	log, _ := os.ReadFile(logPath) // the caller has a worse error to report
	from := max(0, len(log)-mostBytes)
	if crash := max(bytes.LastIndex(log, []byte("panic: ")), bytes.LastIndex(log, []byte("fatal error: "))); crash >= 0 {
		from = min(from, crash)
	}
	return fmt.Sprintf("%s ends:\n%s", logPath, bytes.TrimSpace(log[from:min(len(log), from+mostBytes)]))
}
