package node

import "github.com/waypoint-cache/waypoint/internal/protocol/replica"

// SyncAlways makes the node promise nothing that is not on its disk, so that a journal
// which has lost only what was not synced counts as whole. Call it before Start.
func (n *Node) SyncAlways() {
	n.env.Syncs.Always = true
	n.tuned.WriteWait = max(n.tuned.WriteWait, replica.SyncWait)
	n.env.Tuning = n.tuned
}

// SyncDue reports whether something waits for a sync that has not begun.
func (n *Node) SyncDue() bool { return n.env.Syncs.Due() }

// BeginSync says that all that TakeJournal has yielded is about to be synced. Take the
// journal and call this, with nothing between. One sync runs at a time, and the node
// goes on meanwhile.
func (n *Node) BeginSync() {
	n.env.Syncs.Begin()
	for _, s := range n.replicas {
		s.Syncing()
	}
}

// EndSync says that the sync has succeeded.
func (n *Node) EndSync() {
	n.env.Syncs.End()
	for _, s := range n.replicas {
		s.Synced()
	}
	n.env.SyncedProposals()
	n.announceNews()
	n.proceed()
}
