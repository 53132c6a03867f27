package faults

import (
	"slices"
	"testing"
)

// Five backlogs come at once, and a sixth leaves on five links. What the
// links hold of them must fit too.
func TestFiveRegionsHealAtOnce(t *testing.T) {
	needLong(t)
	r := start(t, 6, 3, limitFlag)
	r.watchMemory(memoryLimit)
	r.fault("cut", "us-east")
	var keys []string
	for _, region := range r.file.Regions() {
		own := percentOfLimit(region, 10)
		r.bulkSet(r.nodesIn(region)[0], slices.Repeat(own, 2), large("a"))
		keys = append(keys, own...)
	}
	r.fault("heal")
	r.shows(r.nodesIn("us-east"), keys, large("a"))
	r.shows(r.nodesIn("us-west"), keys, large("a"))
}
