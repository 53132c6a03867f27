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
	const reads, most, rounds, stalls, plenty, leastSilence = 40, 100, 4, 4, 1 << 20, 2 * time.Millisecond
	refusals.Store(plenty)
	// send returns how often so many reads were sent, and how many of the copies a few stalls can explain.
	send := func(round int) (sent tries, explained int) {
		var excused []int
		for i := range reads {
			key, began := strconv.Itoa(round*reads+i), time.Now()
			s.want("!TURNEDAWAY", cache, s.get(key))
			silences, tried := int(time.Since(began)/leastSilence), count("WP.GET", key)
			sent = tries{sent.onOneConnection + tried.onOneConnection, sent.onAll + tried.onAll}
			excused = append(excused, min(max(tried.onAll-3, 0), silences))
		}
		// One stall can add many copies to the read that it hits, but each takes a silence of its own.
		slices.Sort(excused)
		for _, copies := range excused[reads-stalls:] {
			explained += copies
		}
		return sent, explained
	}
	var totals []int
	for round := range rounds {
		sent, explained := send(round)
		if round == 0 && max(sent.onOneConnection, sent.onAll-explained) > most {
			s.Errorf("%d reads were sent %+v times, want twice each", reads, sent)
		}
		totals = append(totals, sent.onAll)
	}
	// Stalls do not flood every round with copies, so one round must need no excuse.
	if slices.Min(totals) > most {
		s.Errorf("rounds of %d reads were sent %v times, want twice each", reads, totals)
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
