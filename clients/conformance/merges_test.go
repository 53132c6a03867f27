//go:build node

package conformance

import (
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

// The cache takes a page's fills, each of which has a token of its own, and then answers no more.
func outageInAPage(s *stage) {
	const rows = 100
	var fills atomic.Int32
	cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.FILL" && fills.Add(1) < rows {
			return pass()
		}
		if fills.Load() > 0 && strings.HasPrefix(words[0], "WP.") {
			return []byte("-TRYAGAIN as the story has it\r\n")
		}
		return pass()
	})
	var keys []string
	for i := range rows {
		keys = append(keys, strconv.Itoa(i))
	}
	page := func(row string) step {
		return s.page(func(_ string, keys []string) []string { return slices.Repeat([]string{row}, len(keys)) }, keys...)
	}
	s.want("399"+strings.Repeat(",399", rows-1), cache, page("399 1"))
	if parts := strings.Count(s.token, ".") + 1; parts > 9 {
		s.Errorf("the token has %d parts", parts)
	}
	s.want("399"+strings.Repeat(",399", rows-1), s.west, page("399 1"))
}
