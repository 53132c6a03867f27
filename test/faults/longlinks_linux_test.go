package faults

import (
	"cmp"
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
	"github.com/waypoint-cache/waypoint/test/faults/history"
	"github.com/waypoint-cache/waypoint/test/faults/netem"
)

var congestion = flag.String("congestion", "", "the congestion control of long links, such as cubic; the default is the system's")

// longPath is the longest way between two regions that Waypoint makes promises for.
var longPath = netem.Path{RTT: 225 * time.Millisecond, BitsPerSecond: 1e9}

// distant is a cluster of two regions, with a network namespace for each node.
// Packets between the regions go through wan, and the rest through the router.
type distant struct {
	*rig
	wan  *netem.Network
	kill map[string]func()
}

var distantRegions = []string{"ap-northeast", "eu-central"}

func startDistant(t testing.TB, path netem.Path) *distant { return newRouter(t).startDistant(path) }

func (r *rig) startDistant(path netem.Path) *distant {
	d := &distant{rig: r, wan: netem.New(path), kill: map[string]func(){}}
	r.t.Cleanup(d.wan.Close)
	d.file.RTTms = map[string]map[string]float64{distantRegions[0]: {distantRegions[1]: float64(path.RTT.Milliseconds())}}
	for side := range distantRegions {
		d.file.Nodes = append(d.file.Nodes, d.addHosts(side, 0)...)
	}
	d.start(d.file.Nodes)
	d.found()
	for _, n := range d.file.Nodes {
		d.ready(n.Name)
	}
	d.awaitLanes()
	return d
}

// addHosts makes three hosts for one region. Each generation has other addresses.
func (d *distant) addHosts(side, generation int) (nodes []node) {
	const subnetsPerSide = 128
	for zone := range 3 {
		subnet := side*subnetsPerSide + generation*3 + zone
		namespace := fmt.Sprint("host", subnet)
		host := d.addSubnet(namespace, subnet)
		d.must(d.wan.AddHost(distantRegions[side], "wan", netip.MustParseAddr(host)))
		route := fmt.Sprintf("ip -n %s route add 10.213.%d.0/17 dev wan src %s", namespace, (1-side)*subnetsPerSide, host)
		if *congestion != "" {
			route += " congctl " + *congestion
		}
		command(d.t, "ip link set wan netns "+namespace)
		command(d.t, fmt.Sprintf("ip -n %s link set wan mtu %d txqueuelen 10000 up", namespace, netem.MTU))
		command(d.t, route)
		nodes = append(nodes, d.nodeAt(host, distantRegions[side], zone))
	}
	return nodes
}

func (d *distant) start(nodes []node) {
	for _, n := range nodes {
		subnet := netip.MustParseAddrPort(n.Peer).Addr().As4()[2]
		d.kill[n.Name] = d.serve(n, fmt.Sprint("host", subnet), "--memory-limit", "4GiB")
	}
}

// awaitLanes waits until the links between the regions have made their connections.
func (d *distant) awaitLanes() {
	took := d.eventually("the links are complete", func() bool {
		return !slices.ContainsFunc(d.file.Nodes, func(n node) bool {
			return slices.ContainsFunc(d.status(n).Links, func(l link.Status) bool { return !l.Up || l.MissingLanes > 0 })
		})
	})
	d.t.Logf("%v: the links are complete, after %v", d.now().Round(time.Millisecond), took.length().Round(time.Millisecond))
}

// wanCut is one cut between the regions.
type wanCut struct {
	// It lasts at least length, and each side writes so many bytes of distinct values.
	length time.Duration
	bytes  int
	// down is killed before the healing, for good.
	down []node
	// rushed says that the next cut follows as soon as the nodes agree.
	rushed bool
	// forgotten says that the firewall has lost its table by the healing, and refusal what it then does.
	forgotten bool
	refusal   netem.Refusal
}

// cutAndHeal returns the time from healing until every node shows the other side's
// writes. Sessions that stay in their region must feel nothing of it.
func (d *distant) cutAndHeal(c wanCut) span {
	d.wan.SetCut(true)
	began := d.now()
	rivals := d.diverge()
	markers, sample, _ := d.pileUp(distantRegions, c.bytes/300*103/100, false) // a few keys come twice
	for _, n := range c.down {
		d.kill[n.Name]()
		d.file.Nodes = slices.DeleteFunc(d.file.Nodes, func(other node) bool { return other == n })
	}
	time.Sleep(began + c.length - time.Second - d.now())
	l := d.startLoad()
	if c.forgotten {
		d.wan.Forget(c.refusal)
	}
	healed := d.now()
	d.wan.SetCut(false)
	d.awaitMarkers(markers)
	apart := span{healed, d.now()}
	d.t.Logf("%v MB a side, after a cut of %v: converged in %v, with %d packets dropped by queues and the machine stalled for %v", float64(c.bytes)/1e6,
		(healed - began).Round(time.Millisecond), apart.length().Round(time.Millisecond), d.wan.TakeCounts().Overflowed, d.stalled(apart).Round(time.Millisecond))
	late := d.agree(rivals, d.file.Nodes).length()
	if !c.rushed {
		time.Sleep(time.Second) // sessions are watched until the last replica has settled the backlog
	}
	l.stop()
	recorded := len(d.ops)
	if late += d.agreeOnPile(sample).length(); late > 0 {
		d.t.Errorf("the nodes differed for %v after they showed the markers", late)
	}
	d.ops = d.ops[:recorded] // the backlog's writes are not in the record, so its reads were judged apart
	return apart
}

func healsInTime(t *testing.T, loss float64, bytes int, lengths ...time.Duration) {
	if !isolate(t) {
		return
	}
	path := longPath
	path.Loss = loss
	d := startDistant(t, path)
	for i, length := range lengths {
		d.convergesAfter(wanCut{length: length, bytes: bytes, rushed: i < len(lengths)-1})
	}
	d.awaitLanes()
	d.residentsUnharmed()
}

func (d *distant) convergesAfter(c wanCut) {
	if apart := d.cutAndHeal(c); d.overran("converging", apart, convergeLimit) {
		d.t.Errorf("replicas still differed %v after a cut of %v had healed", apart.length(), c.length)
	}
}

func (d *distant) residentsUnharmed() {
	d.served(func(a attempt) bool { return !a.moved() })
	d.checkAnswers()
}

// The shorter cut ends before the links are given up.
func TestLongLinkHeals(t *testing.T) { healsInTime(t, 0, 8e6, 5*time.Second, 2*time.Second) }

func TestLossyLongLinkHeals(t *testing.T) { healsInTime(t, 0.001, 4e6, 5*time.Second) }

func TestLongLinkHealsWithANodeDown(t *testing.T) {
	if !isolate(t) {
		return
	}
	d := startDistant(t, longPath)
	d.convergesAfter(wanCut{length: 5 * time.Second, bytes: 8e6, down: d.nodesIn(distantRegions[1])[1:2]})
	d.residentsUnharmed()
}

// CUBIC sends all that its window allows at once, and the queue holds 1 MB.
func TestLongLinkHealsThroughAShortQueue(t *testing.T) {
	if !isolate(t) {
		return
	}
	*congestion = cmp.Or(*congestion, "cubic")
	path := longPath
	path.SharedBuffer = 8 * time.Millisecond
	d := startDistant(t, path)
	d.convergesAfter(wanCut{length: 5 * time.Second, bytes: 8e6})
	d.residentsUnharmed()
}

// New connections pass all along, so the second counts from the forgetting.
func TestFirewallForgetsALongLink(t *testing.T) {
	if !isolate(t) {
		return
	}
	d := startDistant(t, longPath)
	for _, refusal := range []netem.Refusal{netem.Drop, netem.Reset} {
		l := d.startLoad()
		forgot := d.now()
		d.wan.Forget(refusal)
		markers, _, _ := d.pileUp(distantRegions, 600, false)
		d.awaitMarkers(markers)
		apart := span{forgot, d.now()}
		t.Logf("converged in %v, with the machine stalled for %v", apart.length().Round(time.Millisecond), d.stalled(apart).Round(time.Millisecond))
		if d.overran("converging", apart, convergeLimit) {
			t.Errorf("replicas still differed %v after the firewall had forgotten", apart.length())
		}
		l.stop()
		d.awaitLanes()
	}
	d.residentsUnharmed()
}

// A firewall that restarts passes nothing for a while, and then knows no connection.
func TestFirewallRestartsOnALongLink(t *testing.T) {
	if !isolate(t) {
		return
	}
	d := startDistant(t, longPath)
	d.convergesAfter(wanCut{length: 3 * time.Second, bytes: 2e5, forgotten: true})
	d.residentsUnharmed()
}

// The whole backlog needs a whole second reserve, and so more open files.
func TestFirewallRestartsOnABacklog(t *testing.T) {
	needLong(t)
	if !isolate(t) {
		return
	}
	r := newRouter(t)
	r.files = 8192
	d := r.startDistant(longPath)
	d.convergesAfter(wanCut{length: 5 * time.Second, bytes: 8e6, forgotten: true})
	d.residentsUnharmed()
}

// It prints the packets between the regions, while each node takes so many writes
// of 300 B every 10 ms. A small one is an acknowledgement that a trunk sent alone.
func TestLongLinkAcknowledgesWithData(t *testing.T) {
	needLong(t)
	if !isolate(t) {
		return
	}
	d := startDistant(t, longPath)
	for _, load := range []struct{ writes, seconds int }{{20, 4}, {100, 4}, {0, 30}} {
		l := d.newLoad()
		for _, n := range d.file.Nodes {
			c, err := d.pool.Dial(n.Addr, patience)
			d.must(err)
			defer c.Close()
			var commands [][]string
			for _, key := range names(n.Name, load.writes) {
				commands = append(commands, []string{"SET", key, testutil.Noise("x", 300)})
			}
			beat := time.Tick(10 * time.Millisecond)
			l.repeat(func() {
				<-beat
				if _, err := pipeline(c, commands); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(2 * time.Second) // the windows open
		d.wan.TakeCounts()
		time.Sleep(time.Duration(load.seconds) * time.Second)
		got, each := d.wan.TakeCounts(), int64(load.seconds*len(d.file.Nodes))
		l.stop()
		t.Logf("%d writes: a node sent %d large, %d small and %d bare packets a second", load.writes, got.Large/each, got.Small/each, got.Bare/each)
		if most := 10 * each; got.Small > most {
			t.Errorf("%d acknowledgements went alone, where %d may", got.Small, most)
		}
	}
}

func TestLongLinkHealsAfterMinutes(t *testing.T) {
	needLong(t)
	healsInTime(t, 0, 8e6, 30*time.Second, 120*time.Second)
}

// These two print how long larger backlogs take, and check only the answers and the refusals.
func TestLongBacklogs(t *testing.T) { drains(t, longPath.BitsPerSecond, 16e6, 64e6, 192e6) }

func TestLongBacklogsOnANarrowLink(t *testing.T) { drains(t, 100e6, 8e6, 64e6, 192e6) }

func drains(t *testing.T, bitsPerSecond float64, backlogs ...int) {
	needLong(t)
	if !isolate(t) {
		return
	}
	d := startDistant(t, netem.Path{RTT: longPath.RTT, BitsPerSecond: bitsPerSecond})
	for _, bytes := range backlogs {
		d.cutAndHeal(wanCut{length: 5 * time.Second, bytes: bytes})
		d.awaitLanes()
	}
	d.residentsUnharmed()
}

func TestRegionChangesAllItsAddresses(t *testing.T) {
	if !isolate(t) {
		return
	}
	const limit = 2 * time.Second
	d := startDistant(t, longPath)
	s, keys := d.session(d.nodesIn(distantRegions[1])...), names("kept", 40)
	s.mustWrite(history.Set, keys...)
	moved := d.addHosts(1, 1)
	for _, n := range d.nodesIn(distantRegions[1]) {
		d.kill[n.Name]()
		// The old address falls silent, as a host that is gone does.
		subnet := netip.MustParseAddrPort(n.Peer).Addr().As4()[2]
		command(t, fmt.Sprintf("ip -n host%d address flush dev eth0", subnet))
	}
	copy(d.file.Nodes[3:], moved)
	began := d.now()
	d.start(moved)
	for _, n := range moved {
		d.ready(n.Name)
		s.on(n).mustWrite(history.Set, "moved")
		s.on(n).mustRead(keys...)
	}
	serving := span{began, d.now()}
	t.Logf("the region served after %v", serving.length().Round(time.Millisecond))
	if d.overran("serving", serving, limit) {
		t.Errorf("the region took %v to serve", serving.length())
	}
	d.audit(d.file.Nodes...)
}
