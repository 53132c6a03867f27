package node

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/mixed"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// The node keeps the invariant of package mixed: its journal and links get each prefix ahead of all that follows.

func (n *gatewayNetwork) Mix(p mixed.Prefix) { n.mix(p) }

func (n *core) mix(prefixes ...mixed.Prefix) {
	known := n.env.Mixed.Len()
	n.env.Mixed.Add(prefixes...)
	n.putMixed(&n.env.Journal, known)
}

// putMixed writes the prefixes that a reader lacks, who has the first so many.
func (n *core) putMixed(to *wire.Writer, known int) {
	if known < n.env.Mixed.Len() {
		to.Put(0, &wire.Mixed{Prefixes: n.env.Mixed.Since(known)})
	}
}

// mixReleased looks for a value that no prefix came ahead of. An earlier release journalled
// that, and kept no note of which rows and deletes depend on it, so any of them may.
func (n *core) mixReleased(m wire.Message) {
	if n.env.Mixed.Len() == 0 && holdsValue(m) {
		n.env.Mixed.Add(mixed.Every)
	}
}

func holdsValue(m wire.Message) bool {
	inEntry := func(e *mvcc.Entry) bool { return isValue(e.Key, &e.Record) }
	switch m := m.(type) {
	case *wire.Logged:
		return slices.ContainsFunc(m.Run.Entries, inEntry)
	case *wire.State:
		return slices.ContainsFunc(m.Entries, inEntry) ||
			slices.ContainsFunc(m.Records, func(r wire.KeyRecord) bool { return isValue(r.Key, &r.Record) })
	}
	return false
}

func isValue(key []byte, r *mvcc.Record) bool {
	return r.Flags&mvcc.Dead == 0 && !keyspace.Reserved(key) && wire.IsWritten(key, r)
}
