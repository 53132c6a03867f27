package node

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/disk"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

// The caller's part in images; see replica/images.go. It makes the writes that TakeImageWrites
// returns, and gives each back. Any image that is not among Images may go, once the journal has
// been taken and synced.

// ImageWritesDue reports whether TakeImageWrites would return any.
func (n *Node) ImageWritesDue() bool { return n.env.Images.Due() }

// ImagesBehind reports whether a checkpoint must wait for the writes of images.
func (n *Node) ImagesBehind() bool { return n.env.Images.Behind() }

// TakeImageWrites returns those that are due, which must be made in order.
func (n *Node) TakeImageWrites() []disk.ImageWrite { return n.env.Images.Take() }

// ImageWritten takes one back. For a Finish it needs the image's sum, and reports whether that is still wanted.
func (n *Node) ImageWritten(w *disk.ImageWrite, sum uint64) (wanted bool) {
	n.env.Images.Done(w)
	return !w.Finish || slices.ContainsFunc(n.replicas, func(s *replica.Replica) bool { return s.ImageFinished(w.Name, sum) })
}

// Images returns the names of those that the node needs.
func (n *Node) Images() (names []uint64) {
	for _, s := range n.replicas {
		names = append(names, s.Images()...)
	}
	return names
}
