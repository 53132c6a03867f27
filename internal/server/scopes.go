package server

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// foreign reports whether a key's scope leaves this region out. Such a key only passes
// through, and is kept in no log or statistic.
func (c *pipeline) foreign(key []byte) bool {
	return c.host != nil && c.host.Map().Scopes.LeavesOut(c.host.ID().Region(), key)
}

// checkListable refuses a pattern that only keys of other regions can match. A listing
// covers this region's keys, so its answer would say that there are none.
func (c *pipeline) checkListable(glob []byte) error {
	if i := bytes.IndexAny(glob, `*?[\`); i >= 0 {
		glob = glob[:i]
	}
	m := c.host.Map()
	scopes := m.Scopes.Current().List
	i := slices.IndexFunc(scopes, func(s topology.Scope) bool { return s.Covers(glob) && !s.Regions.Has(c.host.ID().Region()) })
	if i < 0 {
		return nil
	}
	return fmt.Errorf("ERR keys that begin with %q are kept in %s, and only nodes there list them", scopes[i].Prefix, m.Names(scopes[i].Regions))
}
