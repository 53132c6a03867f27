//go:build node

package conformance

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// The first pull comes at least 300 ms after the call, and servers look back 250 ms from a row's date.
// So a date within 50 ms of the pull would let a delete that followed the call go unseen. That holds
// though the session has met a fast clock.
func warmingDatesRowsByItsCall(s *stage) {
	var pulled, dated atomic.Int64
	number := func(text string) int64 { return testutil.Must(strconv.ParseInt(text, 10, 64)) }
	cache := s.relayWith(s.east[0], func(words []string) bool {
		if words[0] == "WP.FILL" {
			dated.Store(number(words[4][1:]))
		}
		return true
	})
	conn := resptest.Dial(s, s.east[0])
	now := func() int64 {
		parts := conn.Do("TIME").Elems
		return number(string(parts[0].Text))*1e6 + number(string(parts[1].Text))
	}
	warm := s.load("", func() string { pulled.Store(now()); return "row" })
	warm.Op, warm.Value, warm.Keys = "warm", "primary", []string{s.key("fare")}
	s.want("nil", cache, s.get("fare"))
	fast := conn.Do("WP.SET", s.key("seat"), "12A", s.token, "ID", fmt.Sprintf("%d-%016x", now()+200_000, 1))
	if fast.Err() == nil {
		s.token = string(fast.Text)
	}
	s.want("1/0", cache, warm)
	if early := time.Duration(pulled.Load()-dated.Load()) * time.Microsecond; early < 40*time.Millisecond || early > time.Minute {
		s.Errorf("the row is dated %v before its pull", early)
	}
}

func warmingWithNoRevision(s *stage) {
	warm := s.load("", func() string { return "new" })
	warm.Op, warm.Value, warm.Keys, warm.TTLMs = "warm", "primary", []string{s.key("fare")}, 1000
	s.want("1/0", s.east, warm)
	time.Sleep(1100 * time.Millisecond)
	s.want("new", s.east, s.row("fare", "", "old 1", "new 2"))
}
