//go:build node

package conformance

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/internal/overload"
	"github.com/waypoint-cache/waypoint/internal/resp"
)

// turnedAway refuses the first attempt of every read, until the client's reserve is spent.
func turnedAway(s *stage) {
	const reserve = 100
	var reads atomic.Int64
	cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.GET" && reads.Add(1)%2 == 1 {
			return resp.AppendError(nil, "BUSY "+overload.Reason)
		}
		return pass()
	})
	s.want("ok", cache, s.set("k", "v"))
	s.want(strings.Repeat("v ", reserve)+"!BUSY", cache, slices.Repeat([]step{s.get("k")}, reserve+1)...)
}
