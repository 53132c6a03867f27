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
	if !s.isGo() {
		s.Skip("only the Go client has a budget")
	}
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

func (s *stage) isGo() bool { return strings.Contains(s.Name(), "/go/") }

// One busy server fails no session, and a busy region is not asked again and again.
func turnedAwayTwice(s *stage) {
	if s.isGo() {
		s.Skip("the Go client has a budget instead")
	}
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
	refusals.Store(5) // more than two, in case a busy machine makes the client send copies
	s.want("!BUSY", cache, s.get("k"))
}
