//go:build node

package conformance

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A client in another process has no fake clock. So a stall of the machine can rightly make it fall
// back, for a refusal or for silence, and that would hide the subject of a story about rows.

// patiently tells a story to clients that have neither cause: they wait 5 s before they fall back,
// and reach their servers through steady relays. Only a story's own relay may make them fall back.
func patiently(tell func(*stage)) func(*stage) {
	return func(s *stage) {
		s.kind, s.east, s.west = []string{"patient"}, s.steadyEast, s.steadyWest
		before := s.countFallbacks()
		defer func() {
			if !slices.Equal(before, s.countFallbacks()) {
				s.Error("a call fell back")
			}
		}()
		tell(s)
	}
}

func (s *stage) countFallbacks() (counts []string) {
	for _, cache := range [][]string{s.east, s.west} {
		_, count, _ := s.post("/run", []string{token.New}, s.encode(cache, step{Op: "fallbacks"}))
		counts = append(counts, count)
	}
	return counts
}
