package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// partition is a cut between region a and region b, or if b is empty, all others.
type partition struct {
	a, b      string
	cut, heal func()
}

func (r *rig) partition(fault string, regions ...string) partition {
	return partition{
		a: regions[0], b: append(regions, "")[1],
		cut: func() { r.fault(append([]string{fault}, regions...)...) }, heal: func() { r.fault("heal") },
	}
}

func (p partition) separates(x, y string) bool {
	return x != y && (x == p.a && (p.b == "" || y == p.b) || y == p.a && (p.b == "" || x == p.b))
}

// diverge writes and deletes keys in every region, and returns them.
func (r *rig) diverge() (keys []string) {
	both := names(r.unique("both"), 30)
	for _, region := range r.file.Regions() {
		s, own := r.session(r.nodesIn(region)...), names(r.unique("one"), 10)
		s.mustWrite(history.Set, own...)
		for _, key := range both {
			s.mustWrite(setOrDelete(), key)
		}
		keys = append(keys, own...)
	}
	return append(keys, both...)
}

// endure applies the cut once for each of the lengths, with pauses of flapPause
// between, and holds the cluster to what it promises during and after cuts.
func (r *rig) endure(p partition, lengths ...time.Duration) {
	r.t.Helper()
	const flapPause = 400 * time.Millisecond
	total := 2 * time.Second
	for _, d := range lengths {
		total += d + flapPause
	}
	l := r.startBookings(total, movedMayAbort)
	var starts []span
	var keys []string
	for i, d := range lengths {
		if i > 0 {
			p.heal()
			time.Sleep(flapPause)
		}
		began := r.now()
		p.cut()
		starts = append(starts, span{began, r.now() + cutGrace})
		time.Sleep(d)
		keys = r.diverge()
	}
	p.heal()
	whole := span{starts[0].from, r.now() + convergeLimit}
	r.converges(keys, whole.to-convergeLimit)
	time.Sleep(time.Second)
	l.end()

	exempt := func(from, to string, s span) bool {
		s.to++
		return from != to && (p.separates(from, to) && whole.overlap(s) > 0 ||
			slices.ContainsFunc(starts, func(start span) bool { return start.overlap(s) > 0 }))
	}
	r.served(func(a attempt) bool { return !a.moved() })
	r.served(func(a attempt) bool { return a.moved() && !exempt(a.home, a.region, a.span) })
	r.visible(func(s sighting) bool { return !exempt(s.writer.Region, s.reader.Region, s.span) })
	if !slices.ContainsFunc(r.attempts, func(a attempt) bool { return p.separates(a.home, a.region) && a.outcome == "TRYAGAIN" }) &&
		p.b == "" {
		r.t.Error("no session was refused across the cut, so there was none")
	}
	r.audit(r.file.Nodes...)
}

func TestCut(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		name           string
		regions, nodes int
		fault          string
		sides          []string
		lengths        []time.Duration
		long           bool
	}{
		{"a region for 5 s", 3, 3, "cut", []string{"eu-west"}, []time.Duration{5 * s}, false},
		{"two regions from each other", 3, 3, "cut", []string{"us-east", "us-west"}, []time.Duration{4 * s}, false},
		{"one way", 3, 3, "cut-one-way", []string{"us-west"}, []time.Duration{4 * s}, false},
		{"flapping", 3, 3, "cut", []string{"us-east"}, []time.Duration{s / 10, s, s / 4, s / 2, 0, s}, false},
		{"a region for 30 s", 3, 3, "cut", []string{"us-east"}, []time.Duration{30 * s}, true},
		{"a region for 120 s", 3, 3, "cut", []string{"us-west"}, []time.Duration{120 * s}, true},
		{"the farthest of six regions", 6, 6, "cut", []string{"ap-southeast"}, []time.Duration{5 * s}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			if c.long {
				needLong(t)
			}
			r := start(t, c.regions, c.nodes)
			r.endure(r.partition(c.fault, c.sides...), c.lengths...)
		})
	}
}

// A node that is cut off still has clients, and must not answer them from what it had.
func TestNodeCutOff(t *testing.T) {
	r, o := start(t, 2, 3), outages{}
	l := r.startBookings(6*time.Second, noAborts)
	for _, cut := range [][]string{{"cut", "us-east-1"}, {"cut-one-way", "us-west-2"}} {
		began := r.fault(cut...)
		time.Sleep(2 * time.Second)
		r.fault("heal")
		r.ready(cut[1])
		o.add(r, began, cut[1])
		time.Sleep(time.Second)
	}
	l.finishUnharmed(o)
}
