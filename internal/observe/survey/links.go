package survey

import (
	"fmt"
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// linkQueueBytes is a backlog that no healthy link builds up.
const linkQueueBytes = 4 << 20

type pair struct{ from, to topology.NodeID }

// replicating returns the pairs of nodes that talk even in an idle cluster:
// the replicas of a group, and those of one number in different regions.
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
// lists the links whose silence would have counted.
func (s *Survey) badLinks() (bad map[pair]string, watched []pair) {
	bad = map[pair]string{}
	replicating := s.replicating()
	for id, report := range s.Reports {
		for _, link := range report.Links {
			if s.Reports[link.Peer] == nil {
				continue
			}
			if in := (pair{link.Peer, id}); replicating[in] {
				watched = append(watched, in)
				if !link.Up {
					bad[in] = "silent"
				}
			}
			if out := (pair{id, link.Peer}); link.QueuedBytes > linkQueueBytes && bad[out] == "" {
				bad[out] = Bytes(int64(link.QueuedBytes)) + " queued"
			}
		}
	}
	return bad, watched
}

// links names the fewest places that account for the faulty links: regions and
// nodes that are cut off, then pairs of regions, then single links.
func (d *diagnosis) links() {
	bad, watched := d.badLinks()
	d.cutOffRegions(bad, watched)
	d.cutOffNodes(bad, watched)
	d.singleLinks(bad)
}

func (d *diagnosis) cutOffRegions(bad map[pair]string, watched []pair) {
	var cutOff []stamp.Region
	for r := range d.regions() {
		others, all := map[stamp.Region]bool{}, true
		for _, p := range watched {
			if p.to.Region() == r && p.from.Region() != r {
				others[p.from.Region()], all = true, all && bad[p] != ""
			}
		}
		// Of two regions, neither is more cut off than the other.
		if all && len(others) > 1 {
			cutOff = append(cutOff, r)
		}
	}
	for _, r := range cutOff {
		d.add(false, "%s is cut off from every other region", regionName(d.Map, r))
		maps.DeleteFunc(bad, func(p pair, _ string) bool { return (p.from.Region() == r) != (p.to.Region() == r) })
	}
}

func (d *diagnosis) cutOffNodes(bad map[pair]string, watched []pair) {
	degree := map[topology.NodeID]int{}
	for _, p := range watched {
		degree[p.to]++
	}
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
}

func (d *diagnosis) singleLinks(bad map[pair]string) {
	pairs := slices.SortedFunc(maps.Keys(bad), func(a, b pair) int {
		return slices.Compare([]topology.NodeID{a.from, a.to}, []topology.NodeID{b.from, b.to})
	})
	for a, here := range d.regions() {
		for b, there := range d.regions() {
			if there.Name < here.Name {
				continue
			}
			var lines []string
			for _, p := range pairs {
				_, both := bad[pair{p.to, p.from}]
				between := p.from.Region() == a && p.to.Region() == b || p.from.Region() == b && p.to.Region() == a
				if between && !both {
					lines = append(lines, fmt.Sprintf("%s -> %s: %s", d.name(p.from), d.name(p.to), bad[p]))
				} else if between && d.name(p.from) < d.name(p.to) {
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
