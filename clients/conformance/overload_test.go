//go:build node

package conformance

import (
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/internal/shared/overload"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// One busy server fails no session, and a busy region is not asked again and again.
func turnedAwayTwice(s *stage) {
	var refusals atomic.Int64
	cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.GET" && refusals.Add(-1) >= 0 {
			return resp.AppendError(nil, "BUSY "+overload.Reason)
		}
		return pass()
	})
	s.want("ok", cache, s.set("k", "v"))
	refusals.Store(1)
	s.want("v", cache, s.get("k"))
	const reads, plenty = 40, 1000
	refusals.Store(plenty)
	for range reads {
		s.want("!TURNEDAWAY", cache, s.get("k"))
	}
	if sent := plenty - refusals.Load(); sent > reads*5/2 { // a busy machine makes the client send some copies
		s.spoil("%d reads were sent %d times, want twice each", reads, sent)
	}
}
