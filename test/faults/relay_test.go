package faults

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// machine is a host of a fleet, with two nodes and a relay.
type machine struct {
	r          *rig
	dir, hosts string
	index      int
}

// startMachines starts one region on three addresses of the loopback.
func startMachines(t *testing.T) (*rig, []machine) {
	r := newRig(t)
	dir, err := os.MkdirTemp("", "fleet") //nolint:usetesting // a socket's path must be short
	r.must(err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	hosts := filepath.Join(dir, "hosts")
	r.must(os.WriteFile(hosts, fmt.Appendf(nil, "127.9.%[1]d.1 us-east\n127.9.%[1]d.2 us-east\n127.9.%[1]d.3 us-east\n", rand.IntN(256)), 0o644))
	var machines []machine
	for i := range 3 {
		m := machine{r, filepath.Join(dir, strconv.Itoa(i)), hosts, i}
		t.Cleanup(func() { r.must(exec.Command(r.binary, "fleet", "kill", "--dir", m.dir).Run()) })
		m.boot()
		machines = append(machines, m)
	}
	r.file, err = clusterfile.Read(filepath.Join(machines[0].dir, clusterfile.Name))
	r.must(err)
	r.must(r.file.Write(filepath.Join(r.dir, clusterfile.Name)))
	for _, m := range machines {
		r.waypoint("fleet", "wait", "--dir", m.dir)
	}
	return r, machines
}

// boot starts whatever is down.
func (m machine) boot() {
	m.r.waypoint("fleet", "start", "--dir", m.dir, "--logs", filepath.Join(m.r.dir, "logs"), "--hosts", m.hosts,
		"--index", strconv.Itoa(m.index), "--nodes", "2", "--port", "28801")
}

func (m machine) signalRelay(signal syscall.Signal) {
	text, err := os.ReadFile(filepath.Join(m.dir, "relay.pid"))
	m.r.must(err)
	pid, err := strconv.Atoi(string(text))
	m.r.must(err)
	m.r.must(syscall.Kill(pid, signal))
	m.r.t.Logf("%v: relay %d: %v", m.r.now().Round(time.Millisecond), m.index, signal)
}

// relayed waits until every node sends to every other through its relay.
func (r *rig) relayed() {
	r.t.Helper()
	want := fmt.Sprintf("relayed_links:%d\r", len(r.file.Nodes)-1)
	for _, n := range r.file.Nodes {
		r.eventually(n.Name+" has "+want, func() bool {
			c, err := r.pool.Dial(n.Addr, dialWait)
			if err != nil {
				return false
			}
			defer c.Close()
			info, err := c.Do(dialWait, "INFO", "relay")
			return err == nil && strings.Contains(string(info.Text), want)
		})
	}
}

func TestRelaysFail(t *testing.T) {
	r, machines := startMachines(t)
	l, o := r.startBookings(6*time.Second, noAborts), outages{}
	r.relayed()

	// A relay that dies harms nobody, not even the clients of its machine.
	machines[0].signalRelay(syscall.SIGKILL)
	time.Sleep(600 * time.Millisecond)
	machines[0].boot()
	r.relayed()

	// One that is paused holds its machine's batches. It wakes with some for a node that has restarted.
	began, m := r.now(), machines[1]
	m.signalRelay(syscall.SIGSTOP)
	r.waypoint("fleet", "restart", "--dir", m.dir, "us-east-3")
	r.pool.Forget(r.node("us-east-3").Addr)
	time.Sleep(600 * time.Millisecond)
	m.signalRelay(syscall.SIGCONT)
	r.ready("us-east-3")
	r.relayed()

	// This time they die with it, as do the bells that it has not read.
	m.signalRelay(syscall.SIGSTOP)
	time.Sleep(200 * time.Millisecond)
	m.signalRelay(syscall.SIGKILL)
	time.Sleep(200 * time.Millisecond)
	m.boot()
	o.add(r, began, "us-east-3", "us-east-4")
	r.relayed()
	l.finishUnharmed(o)
}

func TestAPausedRelayStallsNobody(t *testing.T) {
	r, machines := startMachines(t)
	l := r.startBookings(3*time.Second, noAborts)
	for _, m := range machines {
		r.relayed()
		m.signalRelay(syscall.SIGSTOP)
		time.Sleep(600 * time.Millisecond)
		m.signalRelay(syscall.SIGCONT)
	}
	r.relayed()
	l.finishUnharmed(outages{})
}
