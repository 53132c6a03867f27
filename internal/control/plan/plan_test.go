package plan

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

const replicaBytes = 1 << 20

// world is a region whose living nodes serve whatever they are given.
type world struct {
	*testing.T
	nodes  []Node
	groups []topology.Group
	target Target
	moves  int
}

func newWorld(t *testing.T, nodes, zones, shards int) *world {
	w := &world{T: t}
	w.add(nodes, zones)
	w.found(shards)
	return w
}

// found makes the first placement.
func (w *world) found(shards int) {
	var list []topology.Node
	for _, n := range w.nodes {
		list = append(list, n.Node)
	}
	var err error
	if w.groups, err = topology.Place(list, shards); err != nil {
		w.Fatal(err)
	}
	w.target = TargetOf(w.groups)
}

func (w *world) add(count, zones int) {
	for range count {
		i := len(w.nodes)
		w.nodes = append(w.nodes, Node{Health: Alive, Node: topology.Node{ID: topology.MakeID(1, i+1), Name: fmt.Sprint("n", i), Zone: fmt.Sprint(i % zones)}})
	}
}

// view has every holder serve, and every Next whose other replicas are active.
func (w *world) view() Nodes {
	replicas := map[int]int64{}
	for i := range w.nodes {
		w.nodes[i].Serving = map[keyspace.Shard]uint16{}
		for _, g := range w.groups {
			if _, _, ok := g.Find(w.nodes[i].ID); ok {
				replicas[i]++
			}
		}
		w.nodes[i].UsedBytes = replicas[i] * replicaBytes
	}
	ns := Index(w.nodes)
	for shard, g := range w.groups {
		for i, replica := range g {
			ns.byID[replica.Holder.Node].Serving[keyspace.Shard(shard)] = replica.Holder.Grant
			others := holders(g).without(i)
			if replica.Next.Node != 0 && ns.byID[others[0]].Health == Alive && ns.byID[others[1]].Health == Alive {
				ns.byID[replica.Next.Node].Serving[keyspace.Shard(shard)] = replica.Next.Grant
			}
		}
	}
	return ns
}

// step plans once, and checks what must hold after every step.
func (w *world) step() (changed bool) {
	w.Helper()
	ns := w.view()
	w.target = Retarget(w.target, w.groups, ns, true)
	next := Step(w.groups, w.target, ns, 0)
	for shard, g := range next {
		for i, replica := range g {
			if !ns.joins(replica.Holder.Node, g, i) {
				w.Fatalf("shard %d has two replicas in a zone: %v", shard, g)
			}
			was := w.groups[shard][i]
			if replica.Holder != was.Holder && replica.Holder != was.Next || was.Next.Node != 0 && replica.Next.Node == 0 && replica.Holder != was.Next {
				w.Fatalf("shard %d went from %v to %v", shard, was, replica)
			}
			if replica.Next.Node == 0 || replica.Next == was.Next {
				continue
			}
			w.moves++
			for _, earlier := range w.groups[shard] {
				if replica.Next.Grant <= max(earlier.Holder.Grant, earlier.Next.Grant) {
					w.Fatalf("shard %d: %v does not outrank %v", shard, replica, earlier)
				}
			}
			// A move that waits may be turned back to its holder's zone. It then waits on.
			if to, from := ns.byID[replica.Next.Node], ns.byID[replica.Holder.Node]; was.Next.Node != 0 && to.ID != from.ID && to.Zone == from.Zone && ns.Serves(shard, replica.Holder) {
				continue
			}
			for j, other := range g {
				if j != i && (!ns.Serves(shard, other.Holder) || other.Next.Node != 0 && ns.Serves(shard, replica.Holder)) {
					w.Fatalf("shard %d moves replica %d while another is out or moving: %v", shard, i, g)
				}
			}
		}
	}
	changed = !slices.Equal(next, w.groups)
	w.groups = next
	return changed
}

// settle steps until nothing changes, and returns the number of moves.
func (w *world) settle() int {
	w.Helper()
	w.moves = 0
	for range 1000 {
		if !w.step() {
			return w.moves
		}
	}
	w.Fatal("the plan does not settle")
	return 0
}

func (w *world) load(node int) int { return TargetOf(w.groups).Load()[w.nodes[node].ID] }

func (w *world) replicaSets() int {
	set := map[ReplicaSet]bool{}
	for _, replicaSet := range TargetOf(w.groups) {
		set[replicaSet] = true
	}
	return len(set)
}

func (w *world) busiest() (most int) {
	for i := range w.nodes {
		most = max(most, w.load(i))
	}
	return most
}

func (w *world) expect(what string, got, want int) {
	w.Helper()
	if got != want {
		w.Errorf("%s: got %d, want %d", what, got, want)
	}
}

func TestSilenceMovesNothing(t *testing.T) {
	w := newWorld(t, 7, 3, 64)
	w.nodes[0].Health = Silent
	w.expect("moves", w.settle(), 0)
}

func TestSpareTakesAllReplicas(t *testing.T) {
	w := newWorld(t, 8, 3, 64)
	w.nodes[0].Health = Dead
	w.expect("moves", w.settle(), 32)
	w.expect("the spare's replicas", w.load(6), 32)
	w.expect("replica sets", w.replicaSets(), 2)
	w.nodes[0].Health = Alive
	w.expect("moves once the dead node is back", w.settle(), 0)
}

func TestBorrowAndReturn(t *testing.T) {
	w := newWorld(t, 6, 3, 64)
	w.nodes[0].Health = Dead
	w.expect("moves", w.settle(), 32)
	w.expect("its zone mate's replicas", w.load(3), 64)
	w.nodes[0].Health = Alive
	w.expect("moves back", w.settle(), 32)
	w.expect("busiest", w.busiest(), 32)
}

func TestEarlyReturnKeepsTheRest(t *testing.T) {
	w := newWorld(t, 6, 3, 64)
	w.nodes[3].Health = Dead
	w.step()
	w.expect("moves begun", w.moves, CopiesPerNode)
	w.nodes[3].Health = Alive
	w.expect("moves back", w.settle(), CopiesPerNode)
}

func TestLostZoneHasNowhereToGo(t *testing.T) {
	w := newWorld(t, 12, 3, 64)
	for i := 0; i < 12; i += 3 {
		w.nodes[i].Health = Dead
	}
	w.expect("moves", w.settle(), 0)
}

func TestLostMachine(t *testing.T) {
	w := newWorld(t, 100, 10, 256)
	lost := 0
	for i := 4; i < 100; i += 10 {
		w.nodes[i].Health = Dead
		lost += w.load(i)
	}
	w.expect("moves", w.settle(), lost)
	t.Logf("%d replicas rebuilt; %d replica sets; busiest node has %d replicas", lost, w.replicaSets(), w.busiest())
	if w.busiest() > 10 {
		t.Errorf("a node has %d replicas where the mean is 8.5", w.busiest())
	}
	for i := range w.nodes {
		w.nodes[i].Health = Alive
	}
	t.Logf("%d moves on return; %d replica sets; busiest node has %d replicas", w.settle(), w.replicaSets(), w.busiest())
	w.expect("replica sets", w.replicaSets(), 33)
	w.expect("busiest", w.busiest(), 8)
}

// Nodes join machine by machine, and those of one machine are found dead a few at a time.
func TestALostMachineIsSharedOut(t *testing.T) {
	const machines, each, lost = 12, 10, 7
	for name, place := range map[string]func(node int) (zone, host int){
		"a machine is a zone":         func(node int) (int, int) { return node / each, node / each },
		"each node has its own host":  func(node int) (int, int) { return node / each, node },
		"a zone has several machines": func(node int) (int, int) { return node / each % 3, node / each },
	} {
		w := &world{T: t}
		w.add(machines*each, 1)
		for i := range w.nodes {
			zone, host := place(i)
			w.nodes[i].Zone, w.nodes[i].PeerAddr = fmt.Sprint(zone), fmt.Sprintf("host%d:%d", host, 7000+i)
		}
		w.found(160)
		before := w.target.Load()
		for i := range each {
			w.nodes[lost*each+i].Health = Silent
		}
		for i := range each {
			w.nodes[lost*each+i].Health = Dead
			w.step()
		}
		w.settle()
		gains := map[int]int{}
		for i, n := range w.nodes {
			if gain := w.load(i) - before[n.ID]; gain > 0 {
				gains[i/each] += gain
			}
		}
		// Only the machines of the same zone fit, if there are three zones.
		heirs := machines - 1
		if zone, _ := place(lost * each); zone != lost {
			heirs = machines/3 - 1
		}
		if most, even := slices.Max(slices.Collect(maps.Values(gains))), 40/heirs; most > even+2 {
			t.Errorf("%s: one machine took %d of 40 replicas, where %d is even: %v", name, most, even, gains)
		}
	}
}

func TestGrowAndShrink(t *testing.T) {
	for _, together := range []bool{true, false} {
		w := newWorld(t, 6, 3, 64)
		w.add(6, 3)
		w.expect("moves to grow", w.settle(), 96)
		w.expect("replica sets", w.replicaSets(), 4)
		w.expect("busiest", w.busiest(), 16)
		moves := 0
		for i := 6; i < 12; i++ {
			w.nodes[i].Draining = true
			if !together || i == 11 {
				moves += w.settle()
			}
		}
		t.Logf("together %v: %d moves to shrink, %d replica sets", together, moves, w.replicaSets())
		if together {
			w.expect("moves to shrink", moves, 96)
		}
		if w.busiest() > 33 || w.replicaSets() > 4 {
			t.Errorf("together %v: %d replica sets, and a node with %d replicas", together, w.replicaSets(), w.busiest())
		}
	}
}

func TestDeathDuringMove(t *testing.T) {
	for dead := range 9 {
		w := newWorld(t, 6, 3, 16)
		w.add(3, 3)
		w.step()
		w.nodes[dead].Health = Dead
		w.settle()
		w.expect("replicas left to move", w.target.Remaining(w.groups), 0)
		w.expect("the dead node's replicas", w.load(dead), 0)
	}
}

func TestNodeTakesOnlyWhatFits(t *testing.T) {
	w := newWorld(t, 6, 3, 16)
	w.nodes[0].Health, w.nodes[3].MaxBytes = Dead, 11*replicaBytes
	w.expect("moves", w.settle(), 3)
}

func TestMovesWaitForAFormerHolderToLetGo(t *testing.T) {
	w := newWorld(t, 3, 3, 2)
	w.add(3, 3)
	w.step()
	w.nodes[0].Superseded = map[keyspace.Shard]uint16{1: 1}
	w.expect("moves while it lingers", w.settle(), 0)
	w.nodes[0].Superseded = nil
	w.expect("moves afterwards", w.settle(), 2)
}

func TestFencedHolderClaimsAgain(t *testing.T) {
	w := newWorld(t, 3, 3, 1)
	w.nodes[0].Superseded = map[keyspace.Shard]uint16{0: 1}
	got := Step(w.groups, w.target, w.view(), 9)[0][0].Next
	if want := (topology.Claim{Node: w.nodes[0].ID, Grant: 10}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestRecover(t *testing.T) {
	w := newWorld(t, 6, 3, 8)
	w.nodes[0].Health, w.nodes[1].Health = Dead, Dead
	w.expect("moves", w.settle(), 0)
	groups, target, err := Recover(w.groups, w.target, w.view(), 0)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(groups[4:], w.groups[4:]) || groups[0][2] != w.groups[0][2] || groups[0][0].Holder.Grant != 2 {
		t.Errorf("from %v to %v", w.groups, groups)
	}
	w.groups, w.target = groups, target
	w.expect("groups down", len(Down(w.groups, w.view())), 0)
	w.expect("moves", w.settle(), 0)

	w.nodes[3].Health, w.nodes[4].Health = Dead, Dead
	if _, _, err := Recover(w.groups, w.target, w.view(), 0); err == nil {
		t.Error("recovered into one zone")
	}
}

func TestRandomChurnSettles(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			zones := 3 + r.IntN(3)
			w := newWorld(t, 3+r.IntN(12), zones, 1+r.IntN(40))
			for range 30 {
				n := &w.nodes[r.IntN(len(w.nodes))]
				switch r.IntN(6) {
				case 0:
					w.add(1, zones)
				case 1:
					n.Draining = !n.Draining
				default:
					n.Health = Health(r.IntN(3))
				}
				w.step()
			}
			for i := range w.nodes {
				w.nodes[i].Health, w.nodes[i].Draining = Alive, false
			}
			w.settle()
			w.expect("replicas left to move", w.target.Remaining(w.groups), 0)
		})
	}
}
