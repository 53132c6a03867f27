package topology

// StandsIn reports whether a node may be the replacement of a holder that is absent, and has yet
// to take its place: it is copying that holder's replica, or is a spare. The region is then a
// replica short, though every node that runs serves all that it holds.
func (r *Region) StandsIn(self NodeID, absent map[NodeID]bool) bool {
	spare, short := true, false
	for _, group := range r.Groups {
		for _, replica := range group {
			gone := absent[replica.Holder.Node]
			if gone && replica.Next.Node == self {
				return true
			}
			spare, short = spare && replica.Holder.Node != self, short || gone
		}
	}
	return spare && short
}
