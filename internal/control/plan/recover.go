package plan

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Down returns the shards whose groups have fewer than two replicas serving. No
// ordinary move can help them.
func Down(groups []topology.Group, nodes Nodes) (shards []int) {
	for shard, g := range groups {
		if nodes.Copies(shard, g) < topology.Replicas-1 {
			shards = append(shards, shard)
		}
	}
	return shards
}

// Stricken returns those that are Down, unless they only wait for witnesses. Such a group has
// its disks, and starts from them at the operator's word with no change of holders. So may two
// whole replicas that do not hear each other just now, as after a start or a stall.
func Stricken(groups []topology.Group, nodes Nodes) []int {
	return slices.DeleteFunc(Down(groups, nodes), func(shard int) bool {
		alone := 0
		for _, place := range groups[shard] {
			switch holder := nodes.byID[place.Holder.Node]; {
			case holder.Health != Alive:
			case slices.Contains(holder.Unwitnessed, keyspace.Shard(shard)):
				return true
			case slices.Contains(holder.Alone, keyspace.Shard(shard)):
				alone++
			}
		}
		return alone >= topology.Replicas-1
	})
}

// Recover gives up the absent holders of the groups that are Stricken, and hands
// their replicas outright to living nodes. Whatever only they held is lost.
// Holders that are all back, but empty, get new Grants: that is how a group
// tells a recovery from its first start.
func Recover(old []topology.Group, target Target, nodes Nodes, floor uint16) ([]topology.Group, Target, error) {
	groups := slices.Clone(old)
	p := &planner{Nodes: nodes, target: slices.Clone(target), load: target.Load()}
	for _, shard := range Stricken(old, nodes) {
		g := &groups[shard]
		p.assign(shard, holders(*g).sorted())
		allBack := !slices.ContainsFunc(g[:], func(s topology.Replica) bool { return nodes.byID[s.Holder.Node].Health != Alive })
		// The word is enough for such a group, and new Grants would make it start over.
		if allBack && slices.Contains(nodes.byID[g[0].Holder.Node].Refounding, keyspace.Shard(shard)) {
			continue
		}
		for i, replica := range g {
			heir := replica.Holder.Node
			if nodes.byID[heir].Health != Alive {
				heir = p.heir(holders(*g).without(i))
				if heir == 0 {
					return nil, nil, fmt.Errorf("no living node is in a zone that can take the place of %s: start one first", nodes.byID[replica.Holder.Node].Name)
				}
			} else if _, fenced := nodes.byID[heir].Superseded[keyspace.Shard(shard)]; !fenced && replica.Next.Node == 0 && !allBack {
				continue
			}
			claim, ok := outrank(*g, heir, floor)
			if !ok {
				return nil, nil, fmt.Errorf("shard %d has used up its grants", shard)
			}
			g[i] = topology.Replica{Holder: claim}
			p.assign(shard, holders(*g).sorted())
		}
	}
	return groups, p.target, nil
}
