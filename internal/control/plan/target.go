package plan

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// Retarget takes dead, draining and starved nodes out of a Target. If grow is set it
// also puts idle nodes to work: first in place of nodes that sit in several
// replica sets, then as new replica sets. A replica that fits nowhere else stays where it is.
func Retarget(old Target, groups []topology.Group, nodes Nodes, grow bool) Target {
	p := &planner{Nodes: nodes, target: slices.Clone(old), groups: groups, load: old.Load()}
	p.evacuate()
	if grow {
		for _, spare := range p.spares() {
			p.relieve(spare.ID)
		}
		p.level(topology.ReplicaSets(p.spares()))
	}
	return p.target
}

type planner struct {
	Nodes
	target Target
	groups []topology.Group
	load   map[topology.NodeID]int
}

func (p *planner) assign(shard int, to ReplicaSet) {
	for i := range to {
		p.load[p.target[shard][i]]--
		p.load[to[i]]++
	}
	p.target[shard] = to
}

func (p *planner) spares() (spares []topology.Node) {
	for _, n := range p.list {
		if n.open() && !n.Starved && p.load[n.ID] == 0 {
			spares = append(spares, n.Node)
		}
	}
	return spares
}

func (p *planner) evacuate() {
	for _, n := range p.list {
		if !n.leaving() && !n.Starved {
			continue
		}
		for shard, replicaSet := range p.target {
			if i := slices.Index(replicaSet[:], n.ID); i >= 0 {
				if heir := p.heir(replicaSet.without(i)); heir != 0 && (n.leaving() || !p.byID[heir].short()) {
					p.assign(shard, replicaSet.with(i, heir))
				}
			}
		}
	}
}

// heir picks a third node for two partners. Best is a spare, or a former spare
// that sits with nobody else, because then the replica set stays a replica set. Otherwise the
// replicas are spread by load, leaning to nodes that have links to the partners.
//
// Most nodes cost the same. Of those it picks one on the machine and in the zone with the least
// load, and there one that has lost no partner. A machine that took over from many dead nodes
// at once would stall, and with it the groups in which it has one of the two replicas left.
// See journal/decisions/repair/spreading-a-rebuild.md.
func (p *planner) heir(partners pair) topology.NodeID {
	shared := map[topology.NodeID]int{}
	linked := map[topology.NodeID][2]int{}
	for _, replicaSet := range p.target {
		for _, id := range replicaSet {
			links := linked[id]
			for i, partner := range partners {
				if replicaSet.has(partner) {
					links[i] = 1
				}
			}
			linked[id] = links
			if replicaSet.has(partners[0]) && replicaSet.has(partners[1]) {
				shared[id]++
			}
		}
	}
	bereft, machines, zones := p.bereft(), p.meanLoad(Node.machine), p.meanLoad(func(n Node) string { return n.Zone })
	var best topology.NodeID
	var bestRank []float64
	for _, n := range p.list {
		if !n.open() || !p.fits(n.ID, partners) {
			continue
		}
		cost := 4*p.load[n.ID] - 3*(linked[n.ID][0]+linked[n.ID][1])
		if shared[n.ID] == p.load[n.ID] {
			cost = -7 - shared[n.ID]
		}
		if n.short() {
			cost += len(p.target) * 8 // more than any load makes
		}
		rank := []float64{float64(cost), machines[n.machine()], zones[n.Zone], float64(bereft[n.ID])}
		if best == 0 || slices.Compare(rank, bestRank) < 0 {
			best, bestRank = n.ID, rank
		}
	}
	return best
}

// bereft counts, for each node, the replicas that are out in its groups. It serves their
// reads, and is the source of their copies.
func (p *planner) bereft() map[topology.NodeID]int {
	out := map[topology.NodeID]int{}
	for _, g := range p.groups {
		members := holders(g)
		for i, id := range members {
			if p.byID[id].Health != Alive {
				for _, partner := range members.without(i) {
					out[partner]++
				}
			}
		}
	}
	return out
}

// meanLoad returns the mean load of the open nodes in each place.
func (p *planner) meanLoad(place func(Node) string) map[string]float64 {
	loads, nodes := map[string]float64{}, map[string]float64{}
	for _, n := range p.list {
		if n.open() {
			loads[place(n)] += float64(p.load[n.ID])
			nodes[place(n)]++
		}
	}
	for at := range loads {
		loads[at] /= nodes[at]
	}
	return loads
}

// relieve makes a spare the third node of the pair where that evens the load
// most, measured by the sum of squares. Taking over all that one node has gains
// nothing by that measure, so whole replica sets are left alone.
func (p *planner) relieve(spare topology.NodeID) {
	type place struct{ shard, index int }
	places := map[pair][]place{}
	var order []pair
	for shard, replicaSet := range p.target {
		for i := range replicaSet {
			partners := replicaSet.without(i)
			if places[partners] == nil {
				order = append(order, partners)
			}
			places[partners] = append(places[partners], place{shard, i})
		}
	}
	var best []place
	var bestGain, bestHeld int
	for _, partners := range order {
		if !p.fits(spare, partners) {
			continue
		}
		taken := map[topology.NodeID]int{}
		gain, held := 0, 0
		for count, at := range places[partners] {
			from := p.target[at.shard][at.index]
			taken[from]++
			gain += 2 * (p.load[from] - taken[from] - count)
			if holders(p.groups[at.shard]).has(spare) {
				held++
			}
		}
		// A node that returns before its replicas have all gone keeps the rest.
		if gain > 0 && (held > bestHeld || held == bestHeld && gain > bestGain) {
			best, bestGain, bestHeld = places[partners], gain, held
		}
	}
	for _, at := range best {
		p.assign(at.shard, p.target[at.shard].with(at.index, spare))
	}
}

// level hands whole shards from the busiest nodes to fresh replica sets, until no
// handover would even the load.
func (p *planner) level(fresh [][topology.Replicas]topology.NodeID) {
	weight := func(t ReplicaSet) int { return p.load[t[0]] + p.load[t[1]] + p.load[t[2]] }
	for len(fresh) > 0 {
		to := ReplicaSet(slices.MinFunc(fresh, func(a, b [topology.Replicas]topology.NodeID) int { return weight(a) - weight(b) }))
		shard := 0
		for s, replicaSet := range p.target {
			if weight(replicaSet) >= weight(p.target[shard]) {
				shard = s
			}
		}
		if weight(p.target[shard])-weight(to) <= topology.Replicas {
			return
		}
		p.assign(shard, to.sorted())
	}
}
