//go:build node

package conformance

import (
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/overload"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// One busy server fails no session, and a busy region is not asked again and again.
func turnedAwayTwice(s *stage) {
	var refusals atomic.Int64
	cache, count := s.counting(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.GET" && refusals.Add(-1) >= 0 {
			return resp.AppendError(nil, "BUSY "+overload.Reason)
		}
		return pass()
	})
	s.want("ok", cache, s.set("k", "v"))
	refusals.Store(1)
	s.want("v", cache, s.get("k"))
	const reads, plenty, leastSilence = 40, 1000, 2 * time.Millisecond
	refusals.Store(plenty)
	var retried, total int
	var sent, excused []int
	for i := range reads {
		key, began := strconv.Itoa(i), time.Now()
		s.want("!TURNEDAWAY", cache, s.get(key))
		silences, tried := int(time.Since(began)/leastSilence), count("WP.GET", key)
		retried, total, sent = retried+tried.onOneConnection, total+tried.onAll, append(sent, tried.onAll)
		excused = append(excused, min(max(tried.onAll-3, 0), silences))
	}
	// One stall can add many copies to the read that it hits, but each takes a silence of its own.
	const stalls = 4
	slices.Sort(excused)
	for _, copies := range excused[reads-stalls:] {
		total -= copies
	}
	if max(retried, total) > reads*5/2 {
		s.Errorf("the reads were sent %v times, want twice each", sent)
	}
}

// No stall gives every write a copy, so a client that sends them all again has retried.
func finalRefusals(s *stage) {
	for _, refusal := range []string{"OOM", "LOST", "BADTOKEN"} {
		cache, count := s.counting(s.east[0], func(words []string, pass func() []byte) []byte {
			if words[0] != "WP.SET" {
				return pass()
			}
			return resp.AppendError(nil, refusal+" as the story has it")
		})
		var sent []int
		for i := range 20 {
			key := refusal + strconv.Itoa(i)
			s.want("!"+refusal, cache, s.set(key, "v"))
			sent = append(sent, count("WP.SET", key).onAll)
		}
		if slices.Min(sent) != 1 {
			s.Errorf("writes that got %s were sent %v times", refusal, sent)
		}
	}
}
