package topology

// StandIn follows whether a node may be the replacement of a holder that is absent, and has yet to
// take its place. The region is then a replica short, though every node that runs serves all that it holds.
type StandIn struct {
	// newcomer says that the node has held nothing, and has not since had all that it was given.
	newcomer bool
}

// Look reports whether the node is a spare while a holder is absent, or a newcomer that is copying
// such a holder's replica. An older node that does so is nobody's replacement.
func (s *StandIn) Look(r *Region, self NodeID, absent map[NodeID]bool) bool {
	var holds, copies, rebuilds, short bool
	for _, group := range r.Groups {
		for _, replica := range group {
			gone, next := absent[replica.Holder.Node], replica.Next.Node == self
			holds, copies = holds || replica.Holder.Node == self, copies || next
			rebuilds, short = rebuilds || gone && next, short || gone
		}
	}
	s.newcomer = !holds || s.newcomer && copies
	return !holds && short || s.newcomer && rebuilds
}
