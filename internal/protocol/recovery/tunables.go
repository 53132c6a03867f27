package recovery

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Safety margins. A promise rests on each of these, so none is a matter of speed alone.
const (
	// stopSpread is how far apart the disks of groups that stopped together may end. A whole
	// journal that is no copy is not suspected of lacking a history that ended so soon after it.
	stopSpread = nodeview.CeilingLead + nodeview.Silence
	// UptimeStep is how far before a watermark its group is taken to have been
	// serving, if it had stood still until then.
	UptimeStep = 2 * nodeview.IdleBeat
	// restartSpread is how long nodes in reach get to add their part to a new restart.
	restartSpread = 300 * stamp.Millisecond
)

// The roll.
const (
	// Before a group hides values, it calls the roll of all nodes rollCalls times: once to see
	// that all are in reach, and once to hear what they have added to the restart's record since.
	rollCalls = 2
	// RollPatience is how long a group that may hide waits for all nodes to answer one call,
	// which takes about a quarter of that.
	RollPatience = 6 * stamp.Second
)
