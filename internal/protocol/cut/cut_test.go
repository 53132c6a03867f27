package cut

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

func TestCutIsTheSlowestShardAndStepsOverGaps(t *testing.T) {
	a := NewAggregator(2)
	for _, step := range []struct {
		shard     keyspace.Shard
		watermark stamp.Time
		gap       wire.Gap
		want      stamp.Time
	}{
		{shard: 0, watermark: 100, want: 0}, // shard 1 is unheard
		{shard: 1, watermark: 90, want: 90},
		{shard: 0, watermark: 900, gap: wire.Gap{Low: stamp.Vector{1: 100}, High: stamp.Vector{1: 800}}, want: 90},
		{shard: 1, watermark: 500, want: 100},
		{shard: 1, watermark: 850, want: 850},
	} {
		a.Add(&wire.Reach{Shards: []keyspace.Shard{step.shard}, Watermark: stamp.Vector{1: step.watermark}, Gap: step.gap})
		if got := a.Cut(0, 0)[1]; got != step.want {
			t.Fatalf("after %+v the cut is %d", step, got)
		}
	}
}
