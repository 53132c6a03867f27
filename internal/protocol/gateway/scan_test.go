package gateway

import (
	"math"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

func TestEveryCursorSurvivesAFloat(t *testing.T) {
	for shard := range math.MaxUint16 + 1 {
		cursor := uint64(float64(ScanCursor(keyspace.Shard(shard), table.Cursors-1)))
		if !isCursor(cursor) || int(ScanShard(cursor)) != shard || scanPosition(cursor) != table.Cursors-1 {
			t.Fatalf("shard %d comes back as %d, at %d", shard, ScanShard(cursor), scanPosition(cursor))
		}
	}
}
