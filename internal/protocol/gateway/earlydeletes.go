package gateway

import "slices"

// A result overrules a delete only if its date lies above the delete's version; see mvcc.Overrules. Whatever follows
// the acknowledgement has such a date, if the clock had passed that version by then. Replicas see to all but the last
// heartbeat, since their clocks may be that far behind the node's own, and the node waits for the rest.

// holdsDelete reports whether it has kept the answer of a delete that leads the clock, and whose key's home is elsewhere.
func (g *Gateway) holdsDelete(op *Op) bool {
	elsewhere := func(key []byte) bool { return g.env.Scopes.HomeOf(key, g.env.Map).Region != g.home }
	if op.version.Time < g.env.Now || !op.deletes() || !slices.ContainsFunc(op.Keys, elsewhere) {
		return false
	}
	g.earlyDeletes = append(g.earlyDeletes, op)
	return true
}

func (g *Gateway) releaseDeletes() {
	held := g.earlyDeletes
	g.earlyDeletes = nil
	for _, op := range held {
		g.answer(op)
	}
}
