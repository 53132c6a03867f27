package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Watermarks for other regions are journalled before the regional cut is computed
// from them. Horizons and tokens take on the cut. If a shard came back from a restart
// below it, they would wait there for as long as the region was cut off.

// journalWatermarks writes a frame for each run of shards whose watermarks are the
// same, if one of them has risen. On an idle node that is a single frame.
func (n *core) journalWatermarks() {
	var run wire.Watermarks
	var first keyspace.Shard
	risen := false
	end := func() {
		if risen {
			frame := run
			n.env.Journal.Put(first, &frame)
			n.env.Promised = true
		}
	}
	for _, s := range n.replicaOf {
		if s == nil {
			continue
		}
		watermark, rose := s.TakeWatermark()
		if !risen || watermark != run.Watermark {
			end()
			first, run.Watermark, risen = s.Shard(), watermark, rose
		}
		run.Last = s.Shard()
	}
	end()
}

func (n *core) replayWatermarks(first keyspace.Shard, run *wire.Watermarks) {
	for _, s := range n.replicas {
		if first <= s.Shard() && s.Shard() <= run.Last {
			s.ReplayWatermark(&run.Watermark)
		}
	}
}
