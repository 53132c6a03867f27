package faults

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// mostShown is how many failures of one kind are printed.
const mostShown = 5

func complain[T any](r *rig, what string, cases []T) {
	r.t.Helper()
	for _, c := range cases[:min(mostShown, len(cases))] {
		r.t.Errorf("%s (%d in all): %v", what, len(cases), c)
	}
}

// end waits for the bookings, and stops the other clients.
func (l *load) end() {
	l.t.Helper()
	if l.bookings != nil {
		l.bookings()
	}
	l.stop()
}

// finish ends the load on a cluster that is whole again, and audits it.
func (l *load) finish() {
	l.t.Helper()
	l.end()
	l.audit(l.file.Nodes...)
}

// audit checks that the nodes have every acknowledged write, agree on every key,
// and gave no wrong answer.
func (r *rig) audit(nodes ...node) {
	r.t.Helper()
	defer r.checkAnswers()
	// A session that has joined every writer is owed every write, so that its
	// reads prove durability without a time limit.
	all := r.session(nodes[0])
	for writers := range slices.Chunk(slices.Collect(maps.Values(r.writers)), 63) {
		for _, w := range writers {
			all.join(&w)
		}
		reply, ok := all.call("WP.MERGE", all.token)
		if !ok {
			r.t.Fatalf("cannot merge: %v", all.last)
		}
		all.token = string(reply.Text)
	}
	keys := r.writtenKeys()
	for _, n := range nodes {
		all.on(n).mustRead(keys...)
	}
	r.agree(keys, nodes)
}

func (r *rig) writtenKeys() (keys []string) {
	for _, op := range r.ops {
		if op.Kind != history.Read {
			keys = append(keys, op.Keys[0])
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// agree waits until new sessions read the same on all the nodes.
func (r *rig) agree(keys []string, nodes []node) span {
	r.t.Helper()
	var key string
	var values [2]string
	var differing node
	defer func() {
		if key != "" {
			r.t.Logf("%q is %q on %s and %q on %s", key, values[0], nodes[0].Name, values[1], differing.Name)
		}
	}()
	return r.eventually("the nodes agree", func() bool {
		first := r.session(nodes[0]).mustRead(keys...)
		for _, differing = range nodes[1:] {
			for i, value := range r.session(differing).mustRead(keys...) {
				if key, values = keys[i], [2]string{first[i], value}; value != first[i] {
					return false
				}
			}
		}
		key = ""
		return true
	})
}

// converges requires that keys, which nobody is writing, agree within the limit.
func (r *rig) converges(keys []string, healed time.Duration) {
	r.t.Helper()
	r.agree(keys, r.file.Nodes)
	apart := span{healed, r.now()}
	r.t.Logf("converged %v after healing", apart.length().Round(time.Millisecond))
	if r.overran("converging", apart, convergeLimit) {
		r.t.Errorf("replicas were first seen to agree %v after healing, of which the machine stalled for %v", apart.length(), r.stalled(apart))
	}
}

// seenInTime is eventually, for a write that new sessions are owed within the limit.
func (r *rig) seenInTime(what string, seen func() bool) span {
	r.t.Helper()
	hidden := r.eventually(what, seen)
	if r.overran(what, hidden, visibleLimit) {
		r.t.Errorf("%s: not after %v", what, hidden.length())
	}
	return hidden
}

// checkAnswers judges the whole record. No stall excuses anything here.
func (r *rig) checkAnswers() {
	r.t.Helper()
	complain(r, "wrong answer", history.Check(r.ops))
	complain(r, "unexpected error", slices.DeleteFunc(slices.Clone(r.attempts), func(a attempt) bool {
		if (a.outcome == "CLUSTERDOWN" || a.outcome == "MASTERDOWN") && strings.HasPrefix(a.command, "WP.") {
			return false // only a plain command may get these
		}
		if a.outcome == "MASTERDOWN" && a.read() {
			return false
		}
		return a.outcome == "" || retryable(a.outcome) || slices.Contains(r.expected, a.outcome)
	}))
	r.t.Logf("checked %d operations", len(r.ops))
}

// served requires that the chosen calls were not refused, and that the reads
// among them met their limit. The clients must have stopped.
func (r *rig) served(chosen func(attempt) bool) {
	r.t.Helper()
	var refused, slow []attempt
	var calls excuses
	var slowest time.Duration
	for _, a := range r.attempts {
		if !chosen(a) {
			continue
		}
		// No time is promised for a write, so one that is slow is sent again.
		isRefused, isSlow := a.outcome != "" && a.outcome != silent, a.read() && (a.length() > readLimit || a.outcome == silent)
		inStall := r.stalled(a.span) > 0
		// A stall explains any refusal, but no more of a wait than its own length.
		excused := inStall && (isRefused || isSlow && r.running(a.span) <= readLimit)
		calls.add(inStall, excused)
		switch {
		case excused:
		case isRefused:
			refused = append(refused, a)
		case isSlow:
			slow = append(slow, a)
		case a.read() && !inStall:
			slowest = max(slowest, a.length())
		}
	}
	complain(r, "refused", refused)
	complain(r, "read over the limit", slow)
	r.t.Logf("timed %d calls: %d refused, %d slow, the slowest other read %v; %d met a stall of the machine, which excused %d",
		calls.measured, len(refused), len(slow), slowest.Round(100*time.Microsecond), calls.inStall, calls.used)
	if calls.measured == 0 {
		r.t.Error("no call was timed")
	}
	r.conclusive("timed calls", calls)
}

// visible requires that the chosen probes were seen in time.
func (r *rig) visible(chosen func(sighting) bool) {
	r.t.Helper()
	var late []string
	var probes excuses
	var longest time.Duration
	for _, s := range r.sightings {
		if !chosen(s) {
			continue
		}
		longest = max(longest, s.length())
		isLate := r.running(s.span) > visibleLimit
		probes.add(r.stalled(s.span) > 0, s.length() > visibleLimit && !isLate)
		if isLate {
			late = append(late, "written on "+s.writer.Name+" at "+s.from.String()+", hidden on "+s.reader.Name+" for "+s.length().String())
		}
	}
	complain(r, "not visible in time", late)
	r.t.Logf("watched %d writes: the longest was still hidden after %v", probes.measured, longest.Round(time.Millisecond))
	if probes.measured == 0 {
		r.t.Error("no write was watched")
	}
	r.conclusive("watched writes", probes)
}

// outages holds the times at which nodes were failing or coming back.
type outages map[string][]span

// add covers the nodes from then until a second from now.
func (o outages) add(r *rig, from time.Duration, nodes ...string) {
	for _, n := range nodes {
		o[n] = append(o[n], span{from, r.now() + time.Second})
	}
}

func (o outages) spare(node string, s span) bool {
	return !slices.ContainsFunc(o[node], func(out span) bool { return s.from <= out.to && out.from <= s.to })
}

// othersUnharmed holds every node to all the time limits, outside its own outages.
func (r *rig) othersUnharmed(o outages) {
	r.t.Helper()
	r.served(func(a attempt) bool { return o.spare(a.node, a.span) })
	r.visible(func(s sighting) bool { return o.spare(s.reader.Name, s.span) })
}

// finishUnharmed is finish, for faults that clients of other nodes must not feel.
func (l *load) finishUnharmed(o outages) {
	l.t.Helper()
	l.end()
	l.othersUnharmed(o)
	l.audit(l.file.Nodes...)
}
