//go:build node

package conformance

import (
	"slices"
	"strconv"
)

// Each row has been deleted from the database, and the cache's delete has yet to come. Once
// the session has been told so, another caller's slower load caches the row.
func absentRow(s *stage) {
	none := func(string, []string) []string { return nil }
	down := s.refusing("TRYAGAIN", "WP.ROWS", "WP.LOAD")
	for i, cache := range [][]string{s.east, down} {
		inPage, alone := "page"+strconv.Itoa(i), "alone"+strconv.Itoa(i)
		for _, c := range []struct {
			key, answer string
			read        step
		}{{inPage, "nil", s.page(none, inPage)}, {alone, "!NOROW", s.row(alone, "", "", "")}} {
			s.token = "new"
			s.want(c.answer, cache, c.read)
			told := s.token
			s.token = "new"
			s.want("held", s.east, s.row(c.key, "", "held 1", "held 1"))
			s.token += "." + told
			s.want("!NOROW", s.east, s.row(c.key, "", "held 1", ""))
			s.want("nil", s.west, s.page(none, c.key))
		}
	}
	s.want("0", down, step{Op: "fallbacks"})
}

func fullCache(s *stage) {
	full := s.refusing("OOM", "WP.FILL")
	s.want("399", full, s.row("fare", "", "480 1", "399 2"))
	s.token = "new"
	database := func(from string, keys []string) []string { return slices.Repeat([]string{from + " 1"}, len(keys)) }
	s.want("primary,primary,primary 4", full, s.page(database, "a", "b", "c"), step{Op: "fallbacks"})
}
