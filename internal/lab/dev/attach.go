package dev

import (
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/wan"
)

// Attach makes this process a node of the dev cluster in dir, and returns its
// network and clock. The process exits when its standard input ends, which the
// supervisor holds open for as long as it lives.
func Attach(dir, name string, listenAddrs ...string) (*wan.Network, error) {
	for _, addr := range listenAddrs {
		if a, err := netip.ParseAddrPort(addr); err != nil || !a.Addr().IsLoopback() {
			return nil, fmt.Errorf("a dev node listens on loopback only, and %q is not such an address", addr)
		}
	}
	p, err := readPlan(dir)
	if err != nil {
		return nil, err
	}
	self := slices.IndexFunc(p.Nodes, func(n clusterfile.Node) bool { return n.Name == name })
	if self < 0 {
		return nil, fmt.Errorf("the cluster in %s has no node %q", dir, name)
	}
	conditions, err := wan.OpenConditions(filepath.Join(dir, conditionsFile), len(p.Nodes))
	if err != nil {
		return nil, err
	}
	// Go 1.26 can miss a thread that blocks just as a collection stops the world,
	// and then waits a minute for it. So this read waits in the poller.
	// It needs a descriptor of its own, since after a restart os.Stdin is there too.
	lifeline, err := unix.FcntlInt(uintptr(unix.Stdin), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		err = unix.SetNonblock(lifeline, true)
	}
	if err != nil {
		return nil, err
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.NewFile(uintptr(lifeline), "lifeline"))
		os.Exit(1)
	}()
	return wan.New(&p.File, conditions, self), nil
}
