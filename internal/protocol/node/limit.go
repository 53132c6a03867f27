package node

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// SetMemoryLimit changes the limit of a running node. Unless that evicts, its data must fit.
func (n *memory) SetMemoryLimit(limit int64) error {
	if data := n.env.Arenas.Bytes(); !n.evicts && limit < n.asked && data > limit/100*fullShare {
		return fmt.Errorf("its data takes %d MiB, which is over %d%% of that limit", data>>20, fullShare)
	}
	n.asked = limit
	n.measureMemory()
	return nil
}

// fitLimit brings the limit in force towards the one that was asked for.
func (n *memory) fitLimit() {
	limit := min(n.asked, addressable(n.env.Arenas))
	if n.evicts { // a node that was over its limit would stand still until it had evicted enough
		limit = max(limit, min(n.limit, n.used/(evictShare+1)*100))
	}
	if n.asked > 0 && limit != n.limit {
		n.applyLimit(limit)
	}
}

// addressable returns what the arenas would hold once the largest is full, if all went on growing in proportion.
func addressable(arenas slab.Arenas) int64 {
	var largest, others int64
	capacity := int64(slab.MaxBytes)
	for _, a := range arenas {
		largest, others = max(largest, a.Bytes()), others+min(largest, a.Bytes())
		capacity = min(capacity, a.Capacity())
	}
	return capacity + int64(float64(capacity)*float64(others)/float64(max(largest, 1)))
}
