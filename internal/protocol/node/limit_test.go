package node

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

const gib = 1 << 30

// nodeHolding has an arena that counts as each of so many GiB.
func nodeHolding(limit int64, evict bool, sizes ...int) *Node {
	var arenas slab.Arenas
	for i, size := range sizes {
		arenas = append(arenas, slab.NewOnHeap())
		arenas[i].Charge(size * gib)
	}
	n := New(Config{ID: topology.MakeID(0, 1), Map: &topology.Map{Shards: 1}, Arenas: arenas, MemoryLimit: limit, Evict: evict}, nil)
	n.measureMemory()
	return n
}

func TestALargeNodeIsFullAtItsLimitOrWhenOneArenaIs(t *testing.T) {
	for _, c := range []struct {
		sizes []int
		full  bool
	}{{[]int{0, 0, 0, 0}, false}, {[]int{90, 90, 90, 90}, false}, {[]int{110, 110, 110, 110}, true}, {[]int{130, 10, 10, 10}, true}} {
		if full := nodeHolding(500*gib, false, c.sizes...).Status().Full; full != c.full {
			t.Errorf("with arenas of %v GiB, full is %t", c.sizes, full)
		}
	}
}

func TestANodeThatEvictsComesDownToALowerLimitInSteps(t *testing.T) {
	n := nodeHolding(100*gib, true, 80)
	if err := n.SetMemoryLimit(10 * gib); err != nil {
		t.Fatal(err)
	}
	for n.limit > 10*gib {
		excess := n.used - n.share(evictShare)
		if excess <= 0 || n.used > n.limit || n.Status().Full {
			t.Fatalf("it uses %d of %d bytes", n.used, n.limit)
		}
		n.env.Arenas[0].Charge(-int(excess))
		n.measureMemory()
		n.measureMemory()
	}
}
