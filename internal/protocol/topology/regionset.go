package topology

import (
	"math"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// RegionSet has a bit for each of some regions.
//
// Each set that a scope names has shards of its own, one for each of the Map's. They have
// groups only in its regions, on the nodes that hold the same slots there. A shard's number
// tells its set, so a journal or a message needs no table to be understood.
type RegionSet uint8

// Everywhere stands for all regions, those yet to be added too. It is the set of the keys
// that are in no scope, and its shards have the lowest numbers.
const Everywhere RegionSet = 0

// Has reports whether region r is in the set.
func (set RegionSet) Has(r stamp.Region) bool { return set == Everywhere || set&(1<<r) != 0 }

// SetMask has a bit for Everywhere, and one for each of a table's Sets in turn. It says for
// which of them a node serves a range of slots, since a move takes them over one by one.
type SetMask uint32

// AllSets has the bits of the sets that are yet to be made, too.
const AllSets = ^SetMask(0)

// Mask returns the bit of a set.
func (s *Scopes) Mask(set RegionSet) SetMask { return 1 << (1 + slices.Index(s.Current().Sets, set)) }

// Copies counts the replicas of a range of slots that serve, for the set that has fewest.
func Copies(served [Replicas]SetMask) int {
	a, b, c := served[0], served[1], served[2]
	return Replicas - slices.Index([]SetMask{a & b & c, a&b | a&c | b&c, a | b | c, AllSets}, AllSets)
}

// ShardIn returns the shard of a set that has the slots of s.
func (m *Map) ShardIn(set RegionSet, s keyspace.Shard) keyspace.Shard {
	return keyspace.Shard(int(set)*m.Shards + int(s)%m.Shards)
}

// ShardOf returns the shard that holds a key, by the map's own table of scopes.
func (m *Map) ShardOf(key []byte) keyspace.Shard {
	return m.ShardIn(m.Scopes.Of(key), keyspace.ShardOf(key, m.Shards))
}

// SetOf returns the regions that hold a shard.
func (m *Map) SetOf(s keyspace.Shard) RegionSet {
	if int(s) < m.Shards {
		return Everywhere
	}
	return RegionSet(int(s) / m.Shards)
}

// ShardsOf yields the shards of a set, in order.
func (m *Map) ShardsOf(set RegionSet) func(yield func(keyspace.Shard) bool) {
	return func(yield func(keyspace.Shard) bool) {
		for s := range keyspace.Shard(m.Shards) {
			if !yield(m.ShardIn(set, s)) {
				return
			}
		}
	}
}

// Numbers reports whether the shards of a set have numbers that a Shard can hold.
func (m *Map) Numbers(set RegionSet) bool { return (int(set)+1)*m.Shards-1 <= math.MaxUint16 }

// LiveIn yields the regions of a set that are live, in order.
func (m *Map) LiveIn(set RegionSet) func(yield func(stamp.Region) bool) {
	return func(yield func(stamp.Region) bool) {
		for r := range stamp.Region(stamp.MaxRegions) {
			if set.Has(r) && m.Live(r) && !yield(r) {
				return
			}
		}
	}
}

// OpenBeside reports whether a set has a region other than r that takes clients.
func (m *Map) OpenBeside(set RegionSet, r stamp.Region) bool {
	for other := range m.LiveIn(set) {
		if other != r && !m.Regions[other].Closed {
			return true
		}
	}
	return false
}

// Open reports whether a scope may be given a set: none of its regions is being retired, or has been.
func (m *Map) Open(set RegionSet) bool {
	for r := range m.LiveIn(set) {
		if !m.Regions[r].Closed {
			set &^= 1 << r
		}
	}
	return set == 0
}

// Abandoned reports whether every region of a set has been retired. A table of scopes may
// name a region that the map has yet to hear of.
func (m *Map) Abandoned(set RegionSet) bool {
	for r := range RegionsIn(uint8(set)) {
		if m.Regions[r] == nil {
			return false
		}
	}
	for range m.LiveIn(set) {
		return false
	}
	return true
}

// Names lists the live regions of a set, for people.
func (m *Map) Names(set RegionSet) string {
	var names []string
	for r := range m.LiveIn(set) {
		names = append(names, m.Regions[r].Name)
	}
	return strings.Join(names, ",")
}
