package node

// A checkpoint that a stop cuts short is resumed. Beginning again would leave one more
// copy of the state on the disk each time.

// NameCheckpoint must follow BeginCheckpoint at once. Names must rise, from one.
func (n *Node) NameCheckpoint(name uint64) {
	for _, s := range n.replicas {
		s.NameCheckpoint(name)
	}
}

// CheckpointName returns the name of the latest checkpoint in the journal, or zero.
func (n *Node) CheckpointName() (name uint64) {
	for _, s := range n.replicas {
		name = max(name, s.CheckpointName())
	}
	return name
}

// ResumeCheckpoint stands in for BeginCheckpoint if the journal still has what came before its
// latest. It is sound only at once after Start, and only if each Start since has done the same.
func (n *Node) ResumeCheckpoint() {
	name := n.CheckpointName()
	for _, s := range n.replicas {
		s.ResumeCheckpoint(name)
	}
}
