package faults

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// holders returns a function that names the nodes holding a key in the first region.
func (r *rig) holders() func(key string) []string {
	r.t.Helper()
	var m topology.Map
	r.eventually("a node gives its map", func() bool { return r.get(r.file.Nodes[0], survey.MapPath, &m) })
	region := slices.IndexFunc(m.Regions[:], func(region *topology.Region) bool {
		return region != nil && region.Name == r.file.Nodes[0].Region
	})
	return func(key string) (nodes []string) {
		for _, replica := range m.Regions[region].Groups[keyspace.ShardOf([]byte(key), m.Shards)] {
			n, _ := m.Node(replica.Holder.Node)
			nodes = append(nodes, n.Name)
		}
		return nodes
	}
}

func TestReplicasDestroyed(t *testing.T) {
	// The first shard's group also computes its region's cut and keeps its time.
	const inFirstShard, inLastShard = "3560", "a"
	for _, c := range []struct {
		name, key string
		replicas  int
		// emptied nodes come back without their disks. Others are gone for good.
		emptied bool
	}{
		{"two gone", inLastShard, 2, false},
		{"three gone", inFirstShard, 3, false},
		{"two emptied", inFirstShard, 2, true},
		{"three emptied", inLastShard, 3, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := start(t, 2, 6)
			holders := r.holders()
			group := holders(c.key)
			r.destroy(group, group[:c.replicas], c.emptied, func(key string) bool { return slices.Contains(holders(key), group[0]) })
		})
	}
}

func (r *rig) destroy(group, victims []string, emptied bool, inGroup func(key string) bool) {
	r.expected = []string{"LOST"}
	without := func(nodes []node, gone []string) []node {
		return slices.DeleteFunc(slices.Clone(nodes), func(n node) bool { return slices.Contains(gone, n.Name) })
	}
	others, keys := without(r.nodesIn("us-east"), group), names("doomed", 60)
	l := r.startBookings(time.Second, anyMayAbort)
	old := r.session(others...)
	old.mustWrite(history.Set, keys...)
	time.Sleep(300 * time.Millisecond)

	// The victims alone get the last writes, so that those are really lost.
	r.fault("cut", "us-east")
	for _, survivor := range group[len(victims):] {
		r.fault("cut", survivor)
	}
	old.mustWrite(history.Set, keys[:30]...)
	old.mustWrite(history.Delete, keys[30:50]...)
	for _, victim := range victims {
		r.fault("kill", victim)
	}
	// A dev cluster's cut holds bytes back, and drops them only when a link times out,
	// which takes 3 s. If they arrived at the healing, nothing would be lost.
	time.Sleep(5 * time.Second)
	r.fault("heal")

	for _, key := range slices.DeleteFunc(names("spared", 40), inGroup) {
		s := r.session(others...)
		s.mustWrite(history.Set, key)
		s.mustRead(key)
	}
	// Sessions that begin after the recovery are promised less, so none does.
	l.end()
	survivors := r.file.Nodes
	if emptied {
		for _, victim := range victims {
			r.fault("wipe", victim)
		}
	} else {
		survivors = without(survivors, victims)
	}
	// One node has its data, but the other shard's writes depend on times that it lacks.
	if emptied && len(victims) < len(group) {
		r.awaitFounder(replica.AwaitsOperator, r.nodesIn("us-east"))
	}
	r.waypoint("recover", "--dir", r.dir, "us-east", "--accept-loss")
	for _, n := range survivors {
		r.ready(n.Name)
	}

	lost := 0
	reread := func(s *session, keys []string) {
		for _, key := range keys {
			branch := s.on(pick(survivors))
			if branch.tries = 1; branch.read(key) == nil && branch.last.outcome == "LOST" {
				lost++
			}
		}
	}
	r.eventually("the session is told of its loss", func() bool {
		reread(old, keys)
		return lost > 0 || len(history.Check(r.ops)) > 0
	})
	for _, s := range slices.Collect(maps.Values(r.writers)) {
		reread(&s, some(l.readable))
	}
	r.checkAnswers()
	r.t.Logf("%d reads of old sessions got LOST", lost)

	// The cluster works again, on every shard and in both directions.
	written := r.writtenKeys()
	r.ops, r.attempts, r.writers, r.expected = nil, nil, nil, nil
	for _, n := range survivors {
		r.session(n).mustWrite(history.Set, names(r.unique("afterwards"), 40)...)
	}
	r.audit(survivors...)
	r.agree(written, survivors)
}
