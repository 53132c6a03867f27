package faults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/lab/launch"
)

// newRouter returns a rig for "waypoint serve" with keys, whose own network
// namespace routes between those that addSubnet makes.
func newRouter(t testing.TB) *rig {
	r := newRig(t)
	r.useKeys()
	r.must(os.MkdirAll("/run/netns", 0o755))
	r.must(syscall.Mount("tmpfs", "/run/netns", "tmpfs", 0, ""))
	r.must(os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0o644))
	r.file = &clusterfile.File{}
	return r
}

// addSubnet makes a namespace, and returns its address. The router's interface
// to it has the same name.
func (r *rig) addSubnet(name string, subnet int) (host string) {
	for _, line := range []string{
		"ip netns add %[1]s",
		"ip link add %[1]s type veth peer name eth0 netns %[1]s",
		"ip address add 10.213.%[2]d.1/24 dev %[1]s",
		"ip link set %[1]s up",
		"ip -n %[1]s address add 10.213.%[2]d.2/24 dev eth0",
		"ip -n %[1]s link set eth0 up",
		"ip -n %[1]s link set lo up",
		"ip -n %[1]s route add default via 10.213.%[2]d.1",
	} {
		command(r.t, fmt.Sprintf(line, name, subnet))
	}
	return fmt.Sprintf("10.213.%d.2", subnet)
}

// nodeAt describes the node of a region's zone, counted from 0.
func (r *rig) nodeAt(host, region string, zone int) node {
	name, at := fmt.Sprint(region, "-", zone+1), func(port int) string { return fmt.Sprint(host, ":", port+zone) }
	return node{
		Name: name, Region: region, Zone: "abc"[zone : zone+1], Addr: at(29000), Peer: at(29010), HTTP: at(29020), Dir: filepath.Join(r.dir, name),
	}
}

// startRouted starts three regions, each in a namespace. Packets that the router
// drops vanish without a word, so TCP backs off as it would.
func startRouted(t *testing.T) *rig {
	r := newRouter(t)
	command(t, "nft add table ip faults")
	command(t, "nft add chain ip faults forward { type filter hook forward priority 0 ; }")
	for i, region := range clusterfile.TestRegions[:3] {
		host := r.addSubnet(region, i)
		for zone := range 3 {
			r.file.Nodes = append(r.file.Nodes, r.nodeAt(host, region, zone))
		}
	}
	r.must(r.file.Write(filepath.Join(r.dir, clusterfile.Name)))
	for _, n := range r.file.Nodes {
		r.serve(n, n.Region, "--memory-limit", "512MiB")
	}
	r.found()
	for _, n := range r.file.Nodes {
		r.ready(n.Name)
	}
	return r
}

// found lets the first node of each region found it.
func (r *rig) found() {
	for _, n := range r.file.Nodes {
		if r.file.Founds(n) {
			r.eventually(n.Name+" may found its region", func() bool { return launch.Permit(r.t.Context(), n, r.keysDir) == nil })
		}
	}
}

// serve runs a node in a namespace, with few descriptors, until the test ends or kill is called.
func (r *rig) serve(n node, namespace string, flags ...string) (kill func()) {
	args := append([]string{
		"netns", "exec", namespace, "prlimit", fmt.Sprint("--nofile=", r.files), r.binary, "serve", "--name", n.Name, "--region", n.Region, "--zone", n.Zone,
		"--dir", n.Dir, "--listen", n.Addr, "--peer-listen", n.Peer, "--http-listen", n.HTTP, "--keys", r.keysDir, "--shards", "12",
	}, flags...)
	if n != r.file.Nodes[0] {
		args = append(args, "--join", r.file.Nodes[0].Peer)
	}
	log, err := os.OpenFile(r.logPath(n.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	r.must(err)
	defer log.Close()
	cmd := exec.Command("ip", args...)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), "GOMAXPROCS=2")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	r.must(cmd.Start())
	kill = sync.OnceFunc(func() {
		_ = cmd.Process.Kill() // Wait tells if it had ended
		if err := cmd.Wait(); cmd.ProcessState.Exited() {
			r.t.Errorf("%s ended by itself: %v", n.Name, err)
		}
	})
	r.t.Cleanup(kill)
	return kill
}

// dropped runs the rules on the router, where each interface bears its region's name.
func dropped(t *testing.T, length time.Duration, a, b string, rules ...string) {
	devtest.Program(t, "nft")
	if !isolate(t) {
		return
	}
	r := startRouted(t)
	r.endure(partition{a, b, func() {
		for _, rule := range rules {
			command(t, "nft add rule ip faults forward "+rule+" drop")
		}
		t.Logf("%v: dropping %q", r.now(), rules)
	}, func() {
		command(t, "nft flush chain ip faults forward")
		t.Logf("%v: heal", r.now())
	}}, length)
}

// After 7 s TCP's next retransmission is some 6 s away, and after 30 s, over 20.
func TestPacketsDroppedAroundARegion(t *testing.T) {
	dropped(t, 7*time.Second, "eu-west", "", "iifname eu-west", "oifname eu-west")
}

func TestPacketsDroppedOneWay(t *testing.T) {
	dropped(t, 4*time.Second, "us-east", "us-west", "iifname us-east oifname us-west")
}

func TestPacketsDroppedFor30s(t *testing.T) {
	needLong(t)
	dropped(t, 30*time.Second, "us-east", "", "iifname us-east", "oifname us-east")
}
