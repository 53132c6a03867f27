package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// slowWorld is a world with scopes, whose moves take a range over one set at a time.
type slowWorld struct {
	*world
	*rand.Rand
	table *topology.Scopes
	// active has, for each shard of each set, the last claims that were taken up.
	active map[keyspace.Shard]*[topology.Replicas]topology.Claim
}

// newSlowWorld founds a region whose nodes are in these zones.
func newSlowWorld(t *testing.T, seed uint64, zones string, shards int, sets ...topology.RegionSet) *slowWorld {
	w := &slowWorld{&world{T: t}, rand.New(rand.NewPCG(seed, 0)), &topology.Scopes{Sets: sets}, map[keyspace.Shard]*[topology.Replicas]topology.Claim{}}
	w.start(zones)
	w.found(shards)
	for _, set := range w.table.Founded() {
		for i, g := range w.groups {
			w.active[keyspace.Shard(int(set)*shards+i)] = &[topology.Replicas]topology.Claim{g[0].Holder, g[1].Holder, g[2].Holder}
		}
	}
	return w
}

func (w *slowWorld) start(zones string) {
	for _, zone := range zones {
		w.add(1, 1)
		w.nodes[len(w.nodes)-1].Zone = string(zone)
	}
}

// eachShard goes through the shards of all sets in order.
func (w *slowWorld) eachShard(yield func(keyspace.Shard, topology.Group) bool) {
	for _, set := range w.table.Founded() {
		for i, g := range w.groups {
			if !yield(keyspace.Shard(int(set)*len(w.groups)+i), g) {
				return
			}
		}
	}
}

func (w *slowWorld) alive(id topology.NodeID) bool {
	return slices.ContainsFunc(w.nodes, func(n Node) bool { return n.ID == id && n.Health == Alive })
}

// serving counts the replicas of a shard that serve, but for one.
func (w *slowWorld) serving(shard keyspace.Shard, g topology.Group, but int) (count int) {
	for i, claim := range w.active[shard] {
		if _, given, _ := g.Find(claim.Node); i != but && given == claim && w.alive(claim.Node) {
			count++
		}
	}
	return count
}

// copy lets some moves take over a shard, and reports whether any could.
func (w *slowWorld) copy() (could bool) {
	for shard, g := range w.eachShard {
		for i, place := range g {
			if next := place.Next; next != w.active[shard][i] && w.alive(next.Node) && w.serving(shard, g, i) == 2 {
				if could = true; w.IntN(2) == 0 {
					w.active[shard][i] = next
				}
			}
		}
	}
	return could
}

func (w *slowWorld) reports() Nodes {
	for n := range w.nodes {
		status := node.Status{Scopes: node.ScopesStatus{Table: w.table}}
		for shard, g := range w.eachShard {
			if i, claim, has := g.Find(w.nodes[n].ID); has {
				held := replica.Status{Shard: shard, Grant: claim.Grant, Serving: w.active[shard][i] == claim}
				if w.active[shard][i].Grant > claim.Grant {
					held.State = replica.Superseded
				}
				status.Replicas = append(status.Replicas, held)
			}
		}
		w.nodes[n].Replicas = Describe(status.BySlots(len(w.groups)))
	}
	return Index(w.nodes)
}

// step plans once and copies a little. No shard may be down, or seem to be.
func (w *slowWorld) step() (busy bool) {
	w.Helper()
	ns := w.reports()
	if down := Down(w.groups, ns); len(down) > 0 {
		w.Fatalf("shards %v seem to be down: %v", down, w.groups)
	}
	w.target = Retarget(w.target, w.groups, ns, true)
	next := Step(w.groups, w.target, ns, 0)
	busy, w.groups = !slices.Equal(next, w.groups), next
	for shard, g := range w.eachShard {
		for i, place := range g {
			if w.serving(shard, g, -1) < 2 || !ns.joins(place.Holder.Node, g, i) {
				w.Fatalf("shard %d is down, or has two replicas in a zone: %v", shard, g)
			}
		}
	}
	return w.copy() || busy
}

// ends reports whether the plan ends, with three replicas of every shard serving.
func (w *slowWorld) ends() bool {
	w.Helper()
	for steps := 0; w.step(); steps++ {
		if steps > 1000 {
			w.Fatal("the plan does not settle")
		}
	}
	for shard, g := range w.eachShard {
		if w.serving(shard, g, -1) < topology.Replicas {
			return false
		}
	}
	return w.target.Remaining(w.groups) == 0
}

func TestAPlanEndsWhicheverNodeDiesAtWhicheverStep(t *testing.T) {
	for _, change := range []struct {
		before, added string
		drained       []int
	}{
		{"abc", "ab", []int{0}},
		{"abc", "dab", nil},
		{"abc", "dabc", nil},
		{"abc", "dd", []int{0}},
		{"abc", "defa", []int{0, 1, 2}},
		{"abcabc", "dab", []int{2}},
		{"abcdabcd", "abcd", []int{1, 4}},
		{"abcdabcda", "", []int{0, 3, 5}},
	} {
		for _, sets := range [][]topology.RegionSet{nil, {2}, {6, 3}} {
			t.Run(fmt.Sprintf("%v %d", change, sets), func(t *testing.T) {
				for dead := range len(change.before + change.added) {
					for at, busy := 0, true; busy; at++ {
						w := newSlowWorld(t, uint64(dead), change.before, 4, sets...)
						w.start(change.added)
						for _, n := range change.drained {
							w.nodes[n].Draining = true
						}
						for range at {
							busy = w.step()
						}
						w.kill(dead)
					}
				}
			})
		}
	}
}

// kill ends a node. The plan may then stop only for want of a node whose zone fits.
func (w *slowWorld) kill(dead int) {
	w.Helper()
	w.nodes[dead].Health = Silent
	w.step()
	w.nodes[dead].Health = Dead
	if w.ends() {
		return
	}
	ns := w.reports()
	if !slices.ContainsFunc(w.nodes, func(n Node) bool { return n.leaving() && ns.Irreplaceable(n.ID, w.groups) }) {
		w.Fatalf("the plan stops once %v is dead, though other nodes fit: %v", w.nodes[dead].ID, w.groups)
	}
	if w.start(w.nodes[dead].Zone); !w.ends() {
		w.Fatalf("a node in the zone of %v does not help: %v", w.nodes[dead].ID, w.groups)
	}
}

func TestAMoveToAFourthZoneGivesWayToARepair(t *testing.T) {
	w := newSlowWorld(t, 0, "abc", 2)
	w.start("dab")
	w.target = Retarget(w.target, w.groups, w.reports(), true)
	w.groups = Step(w.groups, w.target, w.reports(), 0)
	w.nodes[2].Health = Dead
	if !w.ends() {
		t.Errorf("three zones are left, and the groups stay at %v", w.groups)
	}
}
