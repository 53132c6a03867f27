//go:build node

package conformance

import (
	"strconv"
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/internal/shared/overload"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// One busy server fails no session, and a busy region is not asked again and again.
func turnedAwayTwice(s *stage) {
	var refusals atomic.Int64
	cache, tries := s.counting(s.east[0], func(words []string, pass func() []byte) []byte {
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
	sent := 0
	for i := range reads {
		key := strconv.Itoa(i)
		s.want("!TURNEDAWAY", cache, s.get(key))
		sent += tries("WP.GET", key)
	}
	if sent > reads*5/2 {
		s.Errorf("%d reads were sent %d times, want twice each", reads, sent)
	}
}
