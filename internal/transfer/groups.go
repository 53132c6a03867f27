package transfer

import (
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// withGroups reads the keys that match a glob, and then the keys of their groups, without
// which those rows would be misses.
func withGroups(read func(match string, sink Sink) error, match string, sink Sink) error {
	if match == "*" {
		return read(match, sink)
	}
	wanted, given := map[string]bool{}, map[string]bool{}
	err := read(match, func(page []Row) error {
		for _, row := range page {
			if strings.HasPrefix(row.Key, access.GroupKeyPrefix) {
				given[row.Key] = true
			} else if tag := keyspace.GenerationOf(row.Value); tag != nil {
				wanted[string(tag)] = true
			}
		}
		return sink(page)
	})
	if err != nil || len(wanted) == 0 {
		return err
	}
	return read(access.GroupKeyPrefix+"*", func(page []Row) error {
		return sink(slices.DeleteFunc(page, func(row Row) bool { return given[row.Key] || !wanted[string(row.Value)] }))
	})
}
