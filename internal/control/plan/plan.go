// Package plan decides where a region's replicas should be, and which of them to
// move next. Its functions are pure, and change none of their arguments.
//
// There are two levels. Retarget keeps the Target, the placement that the
// region is heading for, and changes as little of it as it can. Step moves the
// real replicas toward it, one replica of a group at a time. Half-moved groups never
// feed back into the Target, so the plan does not chase its own tail.
package plan

import (
	"net"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Health is what is known of whether a node runs.
type Health uint8

const (
	// Silent nodes keep their replicas, and are given no more.
	Silent Health = iota
	// Alive nodes have reported lately.
	Alive
	// Dead nodes have been silent for so long that their replicas are rebuilt.
	Dead
)

// Replicas is what a node says of its replicas: the Grant under which it serves each
// shard, or under which it has been fenced.
type Replicas struct {
	Serving    map[keyspace.Shard]uint16 `json:"serving,omitempty"`
	Superseded map[keyspace.Shard]uint16 `json:"superseded,omitempty"`
	// Unheard has, for a shard that is served, a bit for each other replica that is silent.
	Unheard map[keyspace.Shard]uint8 `json:"unheard,omitempty"`
	// Partly has those of the other shards that are served for some sets of regions.
	Partly map[keyspace.Shard]Part `json:"partly,omitempty"`
	// Waiting lists those that are neither Serving nor Superseded.
	Waiting []keyspace.Shard `json:"waiting,omitempty"`
	// Refounding lists those of them that the node is refounding, and that need at most the operator's word.
	Refounding []keyspace.Shard `json:"refounding,omitempty"`
	// Unwitnessed lists those of them that wait for witnesses, and would go on at that word.
	Unwitnessed []keyspace.Shard `json:"unwitnessed,omitempty"`
	// Alone lists those of them that have whole disks, and hear no peer.
	Alone []keyspace.Shard `json:"alone,omitempty"`
	// Awaited has, for a shard whose disks may be old, the holders that may have later writes.
	Awaited map[keyspace.Shard][]topology.NodeID `json:"awaited,omitempty"`
	// UsedBytes is the memory that they take, and MaxBytes the most that more
	// replicas may bring it to, or zero for no limit.
	UsedBytes int64 `json:"used_bytes,omitempty"`
	MaxBytes  int64 `json:"max_bytes,omitempty"`
}

// Part is the sets for which a shard is served, and under which Grant.
type Part struct {
	Grant uint16           `json:"grant"`
	Sets  topology.SetMask `json:"sets"`
}

// Describe sums up a node's replicas, one for each range of slots.
func Describe(replicas []replica.Status) Replicas {
	r := Replicas{
		Serving: map[keyspace.Shard]uint16{}, Superseded: map[keyspace.Shard]uint16{},
		Unheard: map[keyspace.Shard]uint8{}, Partly: map[keyspace.Shard]Part{},
		Awaited: map[keyspace.Shard][]topology.NodeID{},
	}
	for _, held := range replicas {
		switch {
		case held.Serving:
			r.Serving[held.Shard] = held.Grant
		case held.State == replica.Superseded:
			r.Superseded[held.Shard] = held.Grant
		default:
			r.Waiting = append(r.Waiting, held.Shard)
		}
		if held.Partly != 0 {
			r.Partly[held.Shard] = Part{held.Grant, held.Partly}
		}
		if held.Unheard != 0 {
			r.Unheard[held.Shard] = held.Unheard
		}
		if held.State == replica.AwaitsWitnesses {
			r.Unwitnessed = append(r.Unwitnessed, held.Shard)
		}
		if len(held.Awaits.Nodes) > 0 {
			r.Awaited[held.Shard] = held.Awaits.Nodes
		}
		if held.Alone {
			r.Alone = append(r.Alone, held.Shard)
		}
		if held.Refounding {
			r.Refounding = append(r.Refounding, held.Shard)
		}
	}
	return r
}

// Node is a member as the planner sees it.
type Node struct {
	topology.Node
	Replicas
	Health   Health
	Draining bool
	// Stalling nodes get replicas only if no other can. Starved ones also give up theirs, if another can take them.
	Stalling, Starved bool
}

func (n Node) short() bool { return n.Stalling || n.Starved }

func (n Node) open() bool    { return n.Health == Alive && !n.Draining }
func (n Node) leaving() bool { return n.Health == Dead || n.Draining }

// machine names the host that the node is reached at.
func (n Node) machine() string {
	host, _, _ := net.SplitHostPort(n.PeerAddr)
	return host
}

// ReplicaSet is the three nodes that should hold a shard, in rising order.
type ReplicaSet [topology.Replicas]topology.NodeID

func (t ReplicaSet) has(id topology.NodeID) bool { return slices.Contains(t[:], id) }

func (t ReplicaSet) sorted() ReplicaSet {
	slices.Sort(t[:])
	return t
}

// with returns t with the node at i replaced.
func (t ReplicaSet) with(i int, id topology.NodeID) ReplicaSet {
	t[i] = id
	return t.sorted()
}

// pair is two nodes of a ReplicaSet, in rising order.
type pair [2]topology.NodeID

func (t ReplicaSet) without(i int) pair {
	a, b := t[(i+1)%len(t)], t[(i+2)%len(t)]
	return pair{min(a, b), max(a, b)}
}

func holders(g topology.Group) (t ReplicaSet) {
	for i, place := range g {
		t[i] = place.Holder.Node
	}
	return t
}

// Target has a ReplicaSet for each shard.
type Target []ReplicaSet

// TargetOf returns the Target that groups already meet.
func TargetOf(groups []topology.Group) Target {
	target := make(Target, len(groups))
	for s, g := range groups {
		target[s] = holders(g).sorted()
	}
	return target
}

// Load counts each node's replicas.
func (t Target) Load() map[topology.NodeID]int {
	load := map[topology.NodeID]int{}
	for _, replicaSet := range t {
		for _, id := range replicaSet {
			load[id]++
		}
	}
	return load
}

// Remaining counts the replicas that have yet to move for groups to meet t.
func (t Target) Remaining(groups []topology.Group) (replicas int) {
	for s, g := range groups {
		for _, place := range g {
			if place.Next.Node != 0 || !t[s].has(place.Holder.Node) {
				replicas++
			}
		}
	}
	return replicas
}

// Nodes is a region's members.
type Nodes struct {
	list []Node
	byID map[topology.NodeID]Node
}

// Index prepares a list of members for planning. Its order breaks ties.
func Index(list []Node) Nodes {
	byID := make(map[topology.NodeID]Node, len(list))
	for _, n := range list {
		byID[n.ID] = n
	}
	return Nodes{list, byID}
}

// fits reports whether id is in another zone than both of p.
func (ns Nodes) fits(id topology.NodeID, p pair) bool {
	zone := ns.byID[id].Zone
	return zone != ns.byID[p[0]].Zone && zone != ns.byID[p[1]].Zone
}

// Serves reports whether a claim on a shard is being served.
func (ns Nodes) Serves(shard int, c topology.Claim) bool {
	n := ns.byID[c.Node]
	grant, ok := n.Serving[keyspace.Shard(shard)]
	return ok && n.Health == Alive && grant == c.Grant
}

// HasRoom reports whether a node can take so many replicas like those of g. A
// rebuild that filled it would turn a lost copy into OOM for every writer.
func (ns Nodes) HasRoom(id topology.NodeID, g topology.Group, replicas int) bool {
	var replicaBytes int64
	for _, place := range g {
		if holder := ns.byID[place.Holder.Node]; len(holder.Serving) > 0 {
			replicaBytes = max(replicaBytes, holder.UsedBytes/int64(len(holder.Serving)))
		}
	}
	n := ns.byID[id]
	return n.MaxBytes == 0 || n.UsedBytes+int64(replicas)*replicaBytes <= n.MaxBytes
}

// served returns the sets for which a claim on a shard is being served.
func (ns Nodes) served(shard int, c topology.Claim) topology.SetMask {
	if ns.Serves(shard, c) {
		return topology.AllSets
	}
	if n := ns.byID[c.Node]; n.Health == Alive && n.Partly[keyspace.Shard(shard)].Grant == c.Grant {
		return n.Partly[keyspace.Shard(shard)].Sets
	}
	return 0
}

// Copies counts the replicas of a group that are being served, by either node of a move.
func (ns Nodes) Copies(shard int, g topology.Group) int {
	var served [topology.Replicas]topology.SetMask
	for i, place := range g {
		served[i] = ns.served(shard, place.Holder) | ns.served(shard, place.Next)
	}
	return topology.Copies(served)
}

// awaits reports whether a group has yet to hear from a holder that may have the only copy of some writes.
func (ns Nodes) awaits(shard int, g topology.Group, id topology.NodeID) bool {
	return slices.ContainsFunc(g[:], func(place topology.Replica) bool {
		return slices.Contains(ns.byID[place.Holder.Node].Awaited[keyspace.Shard(shard)], id)
	})
}

// Parted reports whether some replica of a group is served by a node that does not hear
// another. Such two serve only for as long as the third links them. Zero replicas do not count.
func (ns Nodes) Parted(shard int, g topology.Group) bool {
	var present, unheard uint8
	for i, place := range g {
		if place.Holder.Node != 0 {
			present |= 1 << i
			unheard |= ns.byID[place.Holder.Node].Unheard[keyspace.Shard(shard)] | ns.byID[place.Next.Node].Unheard[keyspace.Shard(shard)]
		}
	}
	return present&unheard != 0
}
