package faults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

// startRouted starts three regions of "waypoint serve" with keys. Each region has
// a network namespace, and the test's own is the router between them. Packets
// that the router drops vanish without a word, so TCP backs off as it would.
func startRouted(t *testing.T) *rig {
	r := newRig(t)
	r.useKeys()
	r.must(os.MkdirAll("/run/netns", 0o755))
	r.must(syscall.Mount("tmpfs", "/run/netns", "tmpfs", 0, ""))
	r.must(os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0o644))
	command(t, "nft add table ip faults")
	command(t, "nft add chain ip faults forward { type filter hook forward priority 0 ; }")
	r.file = &clusterfile.File{}
	for i, region := range clusterfile.TestRegions[:3] {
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
			command(t, fmt.Sprintf(line, region, i))
		}
		for j, zone := range []string{"a", "b", "c"} {
			name, at := fmt.Sprint(region, "-", j+1), func(port int) string { return fmt.Sprintf("10.213.%d.2:%d", i, port+j) }
			r.file.Nodes = append(r.file.Nodes, node{
				Name: name, Region: region, Zone: zone, Addr: at(29000), Peer: at(29010), HTTP: at(29020), Dir: filepath.Join(r.dir, name),
			})
		}
	}
	r.must(r.file.Write(filepath.Join(r.dir, clusterfile.Name)))
	for _, n := range r.file.Nodes {
		r.serve(n)
	}
	for _, n := range r.file.Nodes {
		r.ready(n.Name)
	}
	return r
}

func (r *rig) serve(n node) {
	args := []string{
		"netns", "exec", n.Region, r.binary, "serve", "--name", n.Name, "--region", n.Region, "--zone", n.Zone, "--dir", n.Dir,
		"--listen", n.Addr, "--peer-listen", n.Peer, "--http-listen", n.HTTP, "--keys", r.keysDir,
		"--shards", "12", "--memory-limit", "512MiB",
	}
	if n != r.file.Nodes[0] {
		args = append(args, "--join", r.file.Nodes[0].Peer)
	}
	if n.Zone == "a" {
		args = append(args, "--init")
	}
	log, err := os.Create(r.logPath(n.Name))
	r.must(err)
	defer log.Close()
	cmd := exec.CommandContext(r.t.Context(), "ip", args...)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), "GOMAXPROCS=2")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	r.must(cmd.Start())
	r.t.Cleanup(func() {
		if err := cmd.Wait(); cmd.ProcessState.Exited() {
			r.t.Errorf("%s ended by itself: %v", n.Name, err)
		}
	})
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
