package trunk

// Flow control. A sender may be ahead of the peer's Handler by a credit, so that
// is the most that either end holds of the stream. Each end has its own, from its
// Group's memory, and the smaller one counts.
const (
	// creditRate is the speed that a credit should allow, in bytes a second.
	creditRate = 256 << 20
	// minCredit lets a node's third of an 8 MB backlog leave at once.
	minCredit, maxCredit = 4 << 20, 64 << 20
)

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
