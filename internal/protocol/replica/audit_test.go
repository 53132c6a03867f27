package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Others remember the node serving a little past the last watermarks on its peers' disks.
func TestAnOldDiskIsAForkOnlyIfTheGroupResumedFromIt(t *testing.T) {
	const stopped = start - stamp.Second
	for name, story := range map[string]struct {
		resumed resumption
		forked  bool
	}{
		"it resumed":                    {resumption{ceiling: stopped, known: stopped, restarted: start}, true},
		"it copied from those that did": {},
	} {
		s, _ := activeReplica()
		s.audit.addDoubts(&wire.Doubts{Outages: stamp.Intervals{{From: stopped, To: start}}})
		s.audit.resumed, s.env.Restarts.Outran = story.resumed, stopped+ms
		if s.audit.CheckDisk(); s.local().forked != story.forked {
			t.Errorf("%s: forked is %t", name, !story.forked)
		}
	}
}
