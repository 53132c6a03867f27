package keyspace

import (
	"bytes"
	"regexp"
)

// GroupPrefix begins the key that holds the generation of a group of rows. Clients fill
// such a key with a value that they make up, so it is no copy of anything in a database.
const GroupPrefix = "waypoint:group:"

// OfGroup reports whether key holds a generation.
func OfGroup(key []byte) bool { return bytes.HasPrefix(key, []byte(GroupPrefix)) }

var generation = regexp.MustCompile(`^\d{1,19}-[\da-f]{16}:`)

// GenerationOf returns the generation that begins the value of a group's row, or nil. It is the whole value of the group's key.
func GenerationOf(value []byte) []byte { return generation.Find(value) }
