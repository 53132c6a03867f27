package cut

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAPollNeedsTwoReplicasOfEveryShard(t *testing.T) {
	p := NewPoll(2)
	p.Add(0, []keyspace.Shard{0, 1}, &stamp.Vector{9, 50, 30})
	p.Add(0, []keyspace.Shard{1}, &stamp.Vector{9, 60, 60})
	p.Add(2, []keyspace.Shard{0}, &stamp.Vector{9, 40, 70})
	if cut, done := p.Cut(0); done {
		t.Fatalf("one replica of shard 1 gave the cut %v", cut)
	}
	p.Add(1, []keyspace.Shard{1}, &stamp.Vector{9, 45, 20})
	if cut, done := p.Cut(0); !done || cut != (stamp.Vector{0, 40, 20}) {
		t.Errorf("the cut is %v, %v", cut, done)
	}
}
