package door

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const (
	ms = stamp.Millisecond

	// redialAfter is the least time between attempts to connect to one node.
	redialAfter = 100 * ms
	dialWithin  = 2 * time.Second
	// A connection is given up once it has been asked something, and has said nothing for muteAfter.
	// A door that is asked says something within speakWithin, even if its node is paused.
	muteAfter   = 3 * stamp.Second
	speakWithin = muteAfter / 6
	// maxQueuedBytes may wait for a node that does not read.
	maxQueuedBytes = keyspace.MaxReadBytes

	// reportEvery is how often a node is told of the reads of its stores. It keeps a quick heartbeat meanwhile.
	reportEvery = 50 * ms
)

// On a busy machine, a door answers clients several times in each of its nodes' rounds. It sends to
// another door less often, since a packet costs more. So both batch more as the rounds grow with the load.
const stepPercent, gapPercent = 25, 60
