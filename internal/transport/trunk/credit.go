package trunk

// shareMemory divides the Group's memory among so many trunks, and their two directions.
func (g *Group) shareMemory(trunks int) {
	g.creditShare.Store(g.maxBytes / int64(2*max(trunks, 1)))
}

// ownCredit returns what this end can hold, each way.
func (t *Trunk) ownCredit() uint32 {
	if !t.reserved {
		return minCredit
	}
	useful := int64(t.path.rtt.Seconds() * creditRate)
	return uint32(max(min(useful, t.group.creditShare.Load(), maxCredit), minCredit))
}

// credit returns how far the stream may be ahead of the peer's Handler.
func (t *Trunk) credit() uint64 { return uint64(max(min(t.ownCredit(), t.peerCredit), minCredit)) }
