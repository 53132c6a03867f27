package node

import "github.com/waypoint-cache/waypoint/internal/shared/keyspace"

// ScanCursor returns an Op's cursor for a position within a shard.
func ScanCursor(shard keyspace.Shard, position uint64) uint64 {
	return uint64(shard)<<scanShardShift | position
}
