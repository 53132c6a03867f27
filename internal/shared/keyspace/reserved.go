package keyspace

// ReservedPrefix begins the keys that the cluster keeps for itself. Clients can
// neither use nor list them.
const ReservedPrefix = "\x00\xffwaypoint\x00"

// Reserved reports whether key is one of the cluster's own.
func Reserved(key []byte) bool {
	return len(key) >= len(ReservedPrefix) && key[0] == 0 && string(key[:len(ReservedPrefix)]) == ReservedPrefix
}

// RetainKey has for its version, in every shard, the last renewal of the lease on tombstones.
var RetainKey = []byte(ReservedPrefix + "retain")
