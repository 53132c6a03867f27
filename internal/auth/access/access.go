// Package access says who a client is, and which keys it may read and write.
// It does no I/O, and nothing in it changes once it is made.
package access

import (
	"bytes"
	"slices"
)

// GroupKeyPrefix begins the key that holds a group's generation. The group's name follows.
const GroupKeyPrefix = "waypoint:group:"

// User is a name and what it has been granted.
type User struct {
	Name string `json:"name"`
	// ID is random. It tells a user from an earlier one of the same name.
	ID    string   `json:"id"`
	Read  Prefixes `json:"read,omitempty"`
	Write Prefixes `json:"write,omitempty"`
}

// The users that every cluster with keys has. Compare with them by pointer.
var (
	// Default may run every command. It is also the user of a node without keys.
	Default = &User{Name: "default", Read: Prefixes{""}, Write: Prefixes{""}}
	// Metrics is for scrapers, and may use no key.
	Metrics = &User{Name: "metrics"}
)

// Prefixes stands for the keys that begin with any of them.
type Prefixes []string

// Cover reports whether key is one of those. A group's key goes by the group's
// name, so that one grant covers a service's keys and its groups, and no others'.
func (p Prefixes) Cover(key []byte) bool {
	name := bytes.TrimPrefix(key, []byte(GroupKeyPrefix))
	for _, prefix := range p {
		if len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix {
			return true
		}
	}
	return false
}

// CoverAll reports whether they leave out no key.
func (p Prefixes) CoverAll() bool { return slices.Contains(p, "") }
