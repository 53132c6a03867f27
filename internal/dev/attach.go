package dev

import (
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/waypoint-cache/waypoint/internal/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/dev/wan"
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
	if err := syscall.SetNonblock(syscall.Stdin, true); err != nil {
		return nil, err
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.NewFile(uintptr(syscall.Stdin), "lifeline"))
		os.Exit(1)
	}()
	return wan.New(&p.File, conditions, self), nil
}
