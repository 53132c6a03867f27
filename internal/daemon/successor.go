package daemon

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/runtime/keep"
	"github.com/waypoint-cache/waypoint/internal/shared/version"
	"github.com/waypoint-cache/waypoint/internal/storage/durable"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/wal"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

// Before a restart, a node runs its binary with --check, which prints a Summary.
// The node goes on only if a process of that description could take its place.

// Summary describes a node that would start. One release reads it from the next,
// so fields may be added but not changed.
type Summary struct {
	Version      string `json:"version"`
	PeerProtocol int    `json:"peer_protocol"`
	// OldestPeerProtocol is the first that it can still talk to.
	OldestPeerProtocol int    `json:"oldest_peer_protocol"`
	Name               string `json:"name"`
	Region             string `json:"region"`
	Zone               string `json:"zone"`
	Dir                string `json:"dir"`
	Keys               string `json:"keys"`
	// Listen has the addresses for clients, peers and HTTP.
	Listen [3]string `json:"listen"`
	// Advertised has those by which others would call them.
	Advertised [3]string `json:"advertised"`
	Join       []string  `json:"join"`
	// MemoryLayout is the same for two releases if one can go on with the other's memory.
	MemoryLayout string `json:"memory_layout"`
}

// Check finds what would stop a node as it starts, short of opening its ports and
// replaying its journal, which a running node may hold.
func Check(cfg Config) (Summary, error) {
	hostname, _ := os.Hostname() // if there is none, --name is asked for
	if err := cfg.complete(hostname); err != nil {
		return Summary{}, err
	}
	if err := cfg.checkListeners(); err != nil {
		return Summary{}, err
	}
	if cfg.Keys != "" {
		if _, err := secure.Open(cfg.Keys, cfg.TLSName, slog.New(slog.DiscardHandler)); err != nil {
			return Summary{}, fmt.Errorf("--keys: %w", err)
		}
	}
	if err := checkDir(cfg.Dir); err != nil {
		return Summary{}, fmt.Errorf("--dir: %w", err)
	}
	if err := control.CheckDir(filepath.Join(cfg.Dir, "control"), cfg.Region, topology.Node{Name: cfg.Name, Zone: cfg.Zone}); err != nil {
		return Summary{}, err
	}
	if err := cfg.checkHomesBriefly(); err != nil {
		return Summary{}, err
	}
	return Summary{
		Version: version.String(), PeerProtocol: link.Version, OldestPeerProtocol: link.OldestVersion,
		Name: cfg.Name, Region: cfg.Region, Zone: cfg.Zone, Dir: cfg.Dir, Keys: cfg.Keys,
		Listen: [3]string{cfg.Listen, cfg.PeerListen, cfg.HTTPListen}, Advertised: cfg.advertised(), Join: cfg.Join,
		MemoryLayout: keep.Layout(),
	}, nil
}

// checkDir passes a directory that is not there, which a node would make.
func checkDir(dir string) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := durable.TryWriting(dir); err != nil {
		return err
	}
	return wal.Check(filepath.Join(dir, "journal"))
}

// checkListeners refuses two listeners on one port, however their hosts are spelt.
func (c *Config) checkListeners() error {
	var taken []*net.TCPAddr
	for _, p := range c.ports() {
		local, _, err := c.resolve(p)
		if err != nil {
			return err
		}
		if local.Port != 0 && slices.ContainsFunc(taken, func(other *net.TCPAddr) bool {
			return other.Port == local.Port && (other.IP.Equal(local.IP) || everyHost(other) || everyHost(local))
		}) {
			return fmt.Errorf("--%s: the port of %s is given twice", p.flag, p.addr)
		}
		taken = append(taken, local)
	}
	return nil
}

func everyHost(addr *net.TCPAddr) bool { return addr.IP == nil || addr.IP.IsUnspecified() }

// Binary returns what is now at the name by which this process was started. The
// system's own record of the executable would follow a file that was renamed.
func Binary() (string, error) { return exec.LookPath(os.Args[0]) }

// checkSuccessor says why this node would not come back from a restart.
func (d *daemon) checkSuccessor(ctx context.Context, together bool) error {
	binary, err := Binary()
	if err != nil {
		return err
	}
	check := exec.CommandContext(ctx, binary, slices.Concat(os.Args[1:], []string{"--check"})...)
	check.WaitDelay = time.Second
	out, err := check.Output()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		return fmt.Errorf("%s --check: %w: %s", binary, err, bytes.TrimSpace(failed.Stderr))
	} else if err != nil {
		return err
	}
	var next Summary
	if json.Unmarshal(out, &next) != nil || next.PeerProtocol == 0 {
		return fmt.Errorf("%s does not answer --check as Waypoint does", binary)
	}
	if err := d.checkIdentity(&next); err != nil {
		return err
	}
	if next.PeerProtocol < link.OldestVersion {
		return fmt.Errorf("release %s is earlier than this one, and cannot open its data", next.Version)
	}
	if !together && next.OldestPeerProtocol > link.Version {
		return fmt.Errorf("release %s cannot talk to this one; to change to it, give every node that binary, and add --together", next.Version)
	}
	if together && d.movesPeerPort(&next) {
		return errors.New("its address for other nodes would change, and with --together they might not find it; make that change by a restart without --together")
	}
	d.successorInherits.Store(slab.CanShare && next.MemoryLayout == keep.Layout())
	return cmp.Or(d.checkPorts(ctx, &next), d.checkJoin(ctx, &next))
}

func (d *daemon) checkIdentity(next *Summary) error {
	for _, s := range [][3]string{{"name", d.cfg.Name, next.Name}, {"region", d.cfg.Region, next.Region}, {"zone", d.cfg.Zone, next.Zone}} {
		if s[1] != s[2] {
			return fmt.Errorf("--%s would change from %q to %q; add a new node and drain this one instead", s[0], s[1], s[2])
		}
	}
	// SameFile is false for a directory that is not there.
	ownDir, _ := os.Stat(d.cfg.Dir)
	nextDir, _ := os.Stat(next.Dir)
	switch {
	case !os.SameFile(ownDir, nextDir):
		return fmt.Errorf("--dir would be %q, which does not hold this node's data; to move that, stop the node", next.Dir)
	case (d.keys == nil) != (next.Keys == ""):
		return errors.New("--keys would be turned on or off, and so part this node from the others; to do that, stop every node")
	case d.keys != nil && !d.keys.Accepts(next.Keys):
		return fmt.Errorf("--keys: %s holds another cluster's keys", next.Keys)
	}
	return nil
}
