package survey

import (
	"fmt"
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/topology"
)

// linkQueueBytes is a backlog that no healthy link builds up.
const linkQueueBytes = 4 << 20

type pair struct{ from, to topology.NodeID }

// replicating returns the pairs of nodes that talk even in an idle cluster:
// the seats of a group, and those of one number in different regions.
func (s *Survey) replicating() map[pair]bool {
	pairs := map[pair]bool{}
	for a, here := range s.regions() {
		for b, there := range s.regions() {
			for shard := range min(len(here.Groups), len(there.Groups)) {
				for i, from := range here.Groups[shard] {
					for j, to := range there.Groups[shard] {
						if (a == b) != (i == j) {
							pairs[pair{from.Holder.Node, to.Holder.Node}] = true
						}
					}
				}
			}
		}
	}
	return pairs
}

// badLinks describes the faulty links between nodes that both answered, and
// counts the links that each node has.
func (s *Survey) badLinks() (bad map[pair]string, degree map[topology.NodeID]int) {
	bad, degree = map[pair]string{}, map[topology.NodeID]int{}
	replicating := s.replicating()
	for id, report := range s.Reports {
		for _, link := range report.Links {
			if s.Reports[link.Peer] == nil {
				continue
			}
			if in := (pair{link.Peer, id}); replicating[in] {
				degree[id]++
				if !link.Up {
					bad[in] = "silent"
				}
			}
			if out := (pair{id, link.Peer}); link.QueuedBytes > linkQueueBytes && bad[out] == "" {
				bad[out] = Bytes(int64(link.QueuedBytes)) + " queued"
			}
		}
	}
	return bad, degree
}

// links names the fewest places that account for the faulty links: nodes that
// are cut off, then pairs of regions, then single links.
func (d *diagnosis) links() {
	bad, degree := d.badLinks()
	in, out := map[topology.NodeID]int{}, map[topology.NodeID]int{}
	for p := range bad {
		in[p.to]++
		out[p.from]++
	}
	for _, region := range d.regions() {
		var cutOff []topology.NodeID
		for id := range d.reports(region) {
			if degree[id] > 1 && max(in[id], out[id]) >= degree[id] {
				cutOff = append(cutOff, id)
				maps.DeleteFunc(bad, func(p pair, _ string) bool { return p.from == id || p.to == id })
			}
		}
		if len(cutOff) > 0 {
			d.add(false, "cut off from all peers: %s", some(d.names(cutOff)))
		}
	}
	pairs := slices.SortedFunc(maps.Keys(bad), func(a, b pair) int {
		return slices.Compare([]topology.NodeID{a.from, a.to}, []topology.NodeID{b.from, b.to})
	})
	for a, here := range d.regions() {
		for b, there := range d.regions() {
			if b < a {
				continue
			}
			var lines []string
			for _, p := range pairs {
				_, both := bad[pair{p.to, p.from}]
				between := p.from.Region() == a && p.to.Region() == b || p.from.Region() == b && p.to.Region() == a
				if between && !both {
					lines = append(lines, fmt.Sprintf("%s -> %s: %s", d.name(p.from), d.name(p.to), bad[p]))
				} else if between && p.from < p.to {
					lines = append(lines, fmt.Sprintf("%s <-> %s: %s", d.name(p.from), d.name(p.to), bad[p]))
				}
			}
			if len(lines) == 1 {
				d.add(false, "link %s", lines[0])
			} else if len(lines) > 1 {
				d.add(false, "%d links between %s and %s, such as %s", len(lines), Printable(here.Name), Printable(there.Name), lines[0])
			}
		}
	}
}
