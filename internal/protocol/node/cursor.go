package node

import "github.com/waypoint-cache/waypoint/internal/shared/keyspace"

// ScanShard returns the shard that a cursor is in.
func ScanShard(cursor uint64) keyspace.Shard { return keyspace.Shard(cursor >> scanShardShift) }

// ScanCursor returns an Op's cursor for a position within a shard.
func ScanCursor(shard keyspace.Shard, position uint64) uint64 {
	return uint64(shard)<<scanShardShift | position
}
