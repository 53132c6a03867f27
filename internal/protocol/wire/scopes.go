package wire

import (
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// shardNumbers bounds the number of a shard, which may be a scope's.
const shardNumbers = math.MaxUint16 + 1

// Scopes carries the table of scopes, on links and in journals. A Table that has been
// read is the caller's to keep.
type Scopes struct{ Table *topology.Scopes }

func (m *Scopes) walk(c *codec) {
	if c.reading {
		m.Table = new(topology.Scopes)
	}
	t := m.Table
	c.uint(&t.Version.Step)
	c.uint(&t.Version.Term)
	sized(c, &t.List)
	for i := range t.List {
		c.scope(&t.List[i])
	}
	for _, sets := range []*[]topology.RegionSet{&t.Sets, &t.Founding} {
		sized(c, sets)
		for i := range *sets {
			small(c, &(*sets)[i], 1<<stamp.MaxRegions)
		}
	}
	c.scope(&t.Change)
	lossy := len(t.Losses) > 0
	hasNarrow := lossy
	hasHomes, movesHomes := t.Homes.Epoch > 0 || len(t.Homes.List) > 0, t.NextHomes != nil
	hasHalts := hasHomes || movesHomes
	hasEach := slices.ContainsFunc(t.List, func(s topology.Scope) bool { return s.Each })
	imported := t.LatestHomes().ImportedAt != 0
	c.flags(&t.Fenced, &lossy, &hasNarrow, &hasHomes, &movesHomes, &hasHalts, &t.Change.Each, &hasEach, &imported)
	for i := 0; hasEach && i < len(t.List); i++ {
		c.flags(&t.List[i].Each)
	}
	if hasHomes {
		c.homes(&t.Homes, hasHalts, imported)
		c.require(t.Homes.Epoch > 0 || len(t.Homes.List) > 0)
	}
	if movesHomes {
		if c.reading {
			t.NextHomes = new(topology.Homes)
		}
		c.homes(t.NextHomes, hasHalts, imported)
	}
	if !lossy {
		return
	}
	sized(c, &t.Losses)
	for i := range t.Losses {
		loss := &t.Losses[i]
		left := topology.Scope{Prefix: loss.Prefix, Regions: loss.Gone}
		if c.scope(&left); c.reading {
			loss.Prefix, loss.Gone = left.Prefix, left.Regions
		}
		c.time(&loss.At)
		for r := range loss.Outages {
			c.intervals(&loss.Outages[r])
			if narrow := &loss.Narrow[r]; hasNarrow {
				c.time(&narrow.At)
				c.time(&narrow.Recovered)
				c.time(&narrow.End)
			}
		}
	}
}

func (c *codec) scope(s *topology.Scope) {
	prefix := []byte(s.Prefix)
	c.bytes(&prefix, topology.MaxPrefixBytes)
	if c.reading {
		s.Prefix = string(prefix)
	}
	small(c, &s.Regions, 1<<stamp.MaxRegions)
}
