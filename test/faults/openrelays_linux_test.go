package faults

import (
	"bytes"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/test/faults/netem"
)

// A node first waits for its relay, and only then finds its own connections dead too.
// So this is expected to miss the second.
func TestAForgetfulFirewallDelaysNoRelayedWrite(t *testing.T) {
	needLong(t)
	if !isolate(t) {
		return
	}
	d := &distant{rig: newRouter(t), wan: netem.New(longPath)}
	t.Cleanup(d.wan.Close)
	d.file.RTTms = map[string]map[string]float64{distantRegions[0]: {distantRegions[1]: float64(longPath.RTT.Milliseconds())}}
	d.file.Nodes = slices.Concat(d.addHosts(0, 0), d.addHosts(1, 0))
	for _, n := range d.file.Nodes {
		host := netip.MustParseAddrPort(n.Peer).Addr()
		namespace, socket := fmt.Sprint("host", host.As4()[2]), n.Dir+".sock"
		relay := exec.Command("ip", "netns", "exec", namespace, d.binary, "relay", "--socket", socket, "--listen", host.String()+":29030", "--keys", d.keysDir)
		relay.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		d.must(relay.Start())
		t.Cleanup(func() { _, _ = relay.Process.Kill(), relay.Wait() })
		d.serve(n, namespace, "--memory-limit", "4GiB", "--relay", socket)
	}
	d.found()
	for _, n := range d.file.Nodes {
		d.ready(n.Name)
		c := d.connect(n)
		d.eventually(n.Name+" uses its relay", func() bool {
			return !bytes.Contains(d.insist(c, []string{"INFO", "relay"})[0].Text, []byte("relayed_links:0"))
		})
	}
	time.Sleep(10 * time.Second) // for the reserves of connections

	forgot := d.now()
	d.wan.Forget(netem.Drop)
	markers, _, _ := d.pileUp(distantRegions, 600, false)
	d.awaitMarkers(markers)
	if apart := (span{forgot, d.now()}); d.running(apart) > convergeLimit {
		t.Logf("expected to fail, for a known issue: replicas still differed after %v", apart.length())
	} else {
		t.Error("this passes now, so make it an ordinary test")
	}
}
