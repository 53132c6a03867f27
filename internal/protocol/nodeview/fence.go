package nodeview

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// Fence is a poll that a home makes before it decides keys which others have written; see topology.Waits.
type Fence struct {
	// Epoch is that of the homes under which it began. Past covers every write that was
	// acknowledged under an earlier one, in any region that was live.
	Epoch uint64
	Past  stamp.Vector
	// Wanted is set by deciders, to an epoch that they wait for.
	Wanted uint64
}
