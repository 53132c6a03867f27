package faults

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

var soakFor = flag.Duration("soak", 30*time.Minute, "how long the soak lasts, with -long")

const (
	soakLimit = 128 << 20
	// soakSettles is how long memory takes to reach its level: a tombstone is kept for
	// a minute, and swept within another.
	soakSettles = 2 * time.Minute
	// soakGrowth is how much more a node may take at the end than when it had settled.
	soakGrowth = soakLimit / 20
)

// book keeps making bookings in a region, each of which leaves a few short-lived keys.
// One that a fault gets in the way of is dropped, and any other error ends the test.
func (l *load) book(region string) {
	const hops = 10
	nodes, token := l.nodesIn(region), "new"
	c, err := l.pool.Dial(pick(nodes).Addr, dialWait)
	if err != nil {
		return
	}
	defer c.Close()
	for range hops {
		key, value := l.unique("hold:"), testutil.Noise("h", 100+rand.IntN(2000))
		ttl := pick([]string{"500", "1000", "3000"})
		for _, words := range [][]string{{"WP.SET", key, value, token, "PX", ttl, "ID", rawresp.NewID(0)}, {"WP.GET", key, token}} {
			reply, err := c.Do(dialWait, words...)
			switch got := outcome(reply, err); {
			case retryable(got), got == "BADID": // the write waited in a paused node for longer than its TTL
				return
			case got != "":
				l.t.Errorf("%v: %s in %s: %s", l.now(), words[0], region, reply.Text)
				l.cancel()
				return
			case words[0] == "WP.SET":
				token = string(reply.Text)
			}
		}
	}
}

// randomFault causes one fault for up to 20 s, and waits until the cluster is whole.
func (r *rig) randomFault() {
	n, lasts := pick(r.file.Nodes), rand.N(20*time.Second)
	hold := func(fault, cure string, nodes ...string) {
		for _, name := range nodes {
			r.fault(fault, name)
		}
		time.Sleep(lasts)
		for _, name := range nodes {
			r.fault(cure, name)
		}
	}
	switch rand.IntN(7) {
	case 0:
		hold("pause", "resume", n.Name)
	case 1:
		hold("kill", "restart", n.Name)
	case 2:
		hold("kill", "restart", r.zone(n.Zone)...)
	case 3:
		hold("pause", "resume", r.nodesIn(n.Region)[0].Name, r.nodesIn(n.Region)[1].Name)
	case 4:
		r.fault("wipe", n.Name)
	default:
		r.fault("cut", pick([]string{n.Region, n.Region, n.Name}))
		time.Sleep(lasts)
		r.fault("heal")
	}
	for _, n := range r.file.Nodes {
		r.eventually(n.Name+" serves", func() bool { return r.get(n, "/readyz", nil) })
	}
}

// TestSoak runs bookings with short TTLs through random faults, at 60% of the memory
// limit. It needs a -timeout that is longer than -soak.
func TestSoak(t *testing.T) {
	needLong(t)
	r := start(t, 3, 3, "--memory-limit=128MiB", "--dead-after=1h")
	w := r.watchMemory(soakLimit)
	// The bookings' keys make up the rest of the 60%, and more.
	const fareBytes = 2000
	fares, fare := names("fare", soakLimit*55/100/(fareBytes+50)), testutil.Noise("f", fareBytes)
	r.bulkSet(r.file.Nodes[0], fares, fare)
	l := r.newLoad()
	for _, region := range r.file.Regions() {
		for range 3 {
			l.repeat(func() { l.book(region) })
		}
	}

	// Each level is taken between faults, once the logs are trimmed again.
	var levels []usage
	for began := r.now(); r.now()-began < *soakFor && l.ctx.Err() == nil; {
		r.randomFault()
		r.bulkSet(pick(r.file.Nodes), fares[rand.IntN(len(fares)-1000):][:1000], fare)
		r.nothingSpilled(r.file.Nodes)
		time.Sleep(3 * time.Second)
		peak := w.lap()
		time.Sleep(time.Second)
		level := w.lap()
		t.Logf("%v: the fullest node counts %d MiB and occupies %d MiB, after peaks of %d and %d MiB", r.now().Round(time.Second),
			level.counted>>20, level.resident>>20, peak.counted>>20, peak.resident>>20)
		if r.now()-began > min(soakSettles, *soakFor/2) {
			levels = append(levels, level)
		}
	}
	l.stop()
	t.Logf("%d short-lived keys were made", r.serial.Load())
	r.shows(r.file.Nodes, fares, fare)
	if len(levels) < 3 {
		t.Fatal("the soak was too short to show growth")
	}
	first, last := medianUsage(levels[:len(levels)/3]), medianUsage(levels[len(levels)-len(levels)/3:])
	if last.counted > first.counted+soakGrowth || last.resident > first.resident+2*soakGrowth {
		t.Errorf("memory grew from %+v to %+v", first, last)
	}
}

func medianUsage(levels []usage) usage {
	var counted, resident []int64
	for _, u := range levels {
		counted, resident = append(counted, u.counted), append(resident, u.resident)
	}
	slices.Sort(counted)
	slices.Sort(resident)
	return usage{counted: counted[len(levels)/2], resident: resident[len(levels)/2]}
}
