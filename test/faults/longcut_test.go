package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// A whole cluster forgets a delete after about a minute. Behind a cut it must not, since the other
// side still has the value, and may bring an older write. Each side loses a node meanwhile.
func TestDeletesOutliveACutThatIsLongerThanTheirTombstones(t *testing.T) {
	t.Parallel()
	const length = 75 * time.Second
	r := start(t, 2, 3)
	regions := r.file.Regions()
	r.session(r.file.Nodes[0]).mustWrite(history.Set, slices.Concat(names(regions[0], 80), names(regions[1], 80))...)
	r.outlast(r.file.Nodes)
	r.fault("cut", regions[1])
	var deleted []string
	for i, region := range regions {
		keys := names(region, 80)
		r.session(r.nodesIn(regions[1-i])...).mustWrite(history.Set, keys[:40]...)
		time.Sleep(time.Second) // so the deletes are later, by any node's clock
		r.session(r.nodesIn(region)...).mustWrite(history.Delete, keys...)
		deleted = append(deleted, keys...)
	}
	time.Sleep(length)
	l := r.startLoad()
	for name, action := range map[string]string{"us-east-2": "wipe", "us-west-3": "restart"} {
		r.fault("kill", name)
		r.fault(action, name)
		r.ready(name)
	}
	r.fault("heal")
	l.finish()
	for _, n := range r.file.Nodes {
		for i, value := range r.session(n).mustRead(deleted...) {
			if value != history.Miss {
				t.Fatalf("%s is back on %s, as %q", deleted[i], n.Name, value)
			}
		}
	}
}
