package main

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// faults is what was done to the cluster. Its times, and those given to its methods,
// are on recorder 0's clock.
type faults struct {
	// out has when each node was a victim, or recovering.
	out map[string][]span
	// cut has when each region was cut off from others, and down when two of its
	// zones were out at once, which is beyond the promises of time.
	cut, down map[string][]span
	// stopped is out, and restarted is down, for the faults that end a node's process.
	stopped, restarted map[string][]span
}

var actions = []string{"kill", "wipe", "restore", "restart", "power", "pause", "cut"}

// parseFaults reads lines of "FROM TO ACTION VICTIM...".
func (r *run) parseFaults(text string, recovery micros) (faults, error) {
	type spans = map[string][]span
	f := faults{out: spans{}, cut: spans{}, down: spans{}, stopped: spans{}, restarted: spans{}}
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		if words := strings.Fields(line); len(words) > 0 {
			if err := r.addFault(f, words, recovery); err != nil {
				return f, fmt.Errorf("fault %q: %w", strings.TrimSpace(line), err)
			}
		}
	}
	for _, a := range r.nodes {
		for _, b := range r.nodes {
			if a.Region == b.Region && a.Zone < b.Zone {
				f.down[a.Region] = append(f.down[a.Region], overlaps(f.out[a.Name], f.out[b.Name])...)
				f.restarted[a.Region] = append(f.restarted[a.Region], overlaps(f.stopped[a.Name], f.stopped[b.Name])...)
			}
		}
	}
	return f, nil
}

func (r *run) addFault(f faults, words []string, recovery micros) error {
	if len(words) < 4 || !slices.Contains(actions, words[2]) {
		return fmt.Errorf("want FROM TO %s VICTIM", strings.Join(actions, "|"))
	}
	var times [2]micros
	for i := range times {
		seconds, err := strconv.ParseFloat(words[i], 64)
		times[i] = micros((seconds - float64(r.start)) * float64(second))
		if err != nil {
			return fmt.Errorf("%q is no Unix time", words[i])
		}
	}
	var s span
	s.From, _ = r.records[0].whenWallRead(times[0])
	_, s.To = r.records[0].whenWallRead(times[1])
	if s.From < -3600*second || s.To < s.From {
		return fmt.Errorf("want two Unix times in order, from about %d, that recorder 0's host showed", r.start)
	}
	for _, victim := range words[3:] {
		var found bool
		for _, n := range r.nodes {
			switch {
			case words[2] == "cut" && victim == n.Region:
				f.cut[n.Region] = slices.Compact(append(f.cut[n.Region], s))
			case names(victim, n):
				f.out[n.Name] = append(f.out[n.Name], span{s.From, s.To + recovery})
				if words[2] != "pause" && words[2] != "cut" {
					f.stopped[n.Name] = append(f.stopped[n.Name], span{s.From, s.To + recovery})
				}
			default:
				continue
			}
			found = true
		}
		if !found {
			return fmt.Errorf("%q is no node, host, region or REGION/ZONE", victim)
		}
	}
	return nil
}

func names(victim string, n clusterfile.Node) bool {
	host, _, _ := net.SplitHostPort(n.Addr) // a bad address matches nothing
	return slices.Contains([]string{n.Name, host, n.Region, n.Region + "/" + n.Zone}, victim)
}

func overlaps(as, bs []span) (both []span) {
	for _, a := range as {
		for _, b := range bs {
			if a.meets(b) {
				both = append(both, span{max(a.From, b.From), min(a.To, b.To)})
			}
		}
	}
	return both
}

func during(spans []span, s span) bool { return slices.ContainsFunc(spans, s.meets) }

// harmed reports whether a node itself had cause to refuse or be slow.
func (f faults) harmed(n clusterfile.Node, s span) bool {
	return during(f.out[n.Name], s) || during(f.down[n.Region], s)
}

// crossed reports whether a call may be refused for where its token has been.
func (f faults) crossed(e *event, s span) bool {
	for _, apart := range []map[string][]span{f.cut, f.down} {
		for region, spans := range apart {
			for _, cut := range spans {
				if s.meets(span{cut.From, cut.To + convergeLimit}) && crossedCut(e, s, region, cut) {
					return true
				}
			}
		}
	}
	return false
}

func crossedCut(e *event, s span, region string, cut span) bool {
	for other, at := range e.visited {
		// What a token held a second before the cut has arrived everywhere.
		recent := other != e.region && at > cut.From-convergeLimit
		if recent && (other == region || e.region == region || s.From < cut.From+convergeLimit) {
			return true
		}
	}
	return false
}

// healed returns the end of the last partition that began before s ended.
func (f faults) healed(s span) micros {
	at := -unbounded
	for _, apart := range []map[string][]span{f.cut, f.down} {
		for _, spans := range apart {
			for _, cut := range spans {
				if cut.From <= s.To {
					at = max(at, cut.To)
				}
			}
		}
	}
	return at
}
