package cut

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAPollFindsWhatOneAndTwoReplicasOfEveryShardHold(t *testing.T) {
	p := NewPoll(2)
	expect := func(since stamp.Time, want Finding) {
		t.Helper()
		if got := p.Find(0, since); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	p.Add(0, []keyspace.Shard{0, 1}, 1, &stamp.Vector{9, 50, 30})
	p.Add(2, []keyspace.Shard{0}, 2, &stamp.Vector{9, 40, 70})
	expect(1, Finding{Arrived: stamp.Vector{0, 50, 30}})
	p.Add(1, []keyspace.Shard{1}, 2, &stamp.Vector{9, 45, 20})
	expect(1, Finding{Cut: stamp.Vector{0, 40, 20}, Arrived: stamp.Vector{0, 50, 30}, Most: 1})
	p.Add(1, []keyspace.Shard{0}, 2, &stamp.Vector{9, 60, 60})
	p.Add(2, []keyspace.Shard{1}, 2, &stamp.Vector{9, 60, 60})
	p.Add(2, []keyspace.Shard{1}, 1, &stamp.Vector{9, 10, 10})
	expect(1, Finding{Cut: stamp.Vector{0, 50, 30}, Arrived: stamp.Vector{0, 60, 60}, Most: 2, All: 1})
	expect(2, Finding{Cut: stamp.Vector{0, 40, 20}, Arrived: stamp.Vector{0, 60, 60}, Most: 2})
}
