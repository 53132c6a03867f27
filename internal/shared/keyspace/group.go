package keyspace

import "bytes"

// GroupPrefix begins the key that holds the generation of a group of rows. Clients fill
// such a key with a value that they make up, so it is no copy of anything in a database.
const GroupPrefix = "waypoint:group:"

// OfGroup reports whether key holds a generation.
func OfGroup(key []byte) bool { return bytes.HasPrefix(key, []byte(GroupPrefix)) }
