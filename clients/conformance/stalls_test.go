//go:build node

package conformance

import (
	"fmt"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A client in another process has no fake clock, so a stall of the machine can rightly make it send
// more copies, give up or fall back. Such a telling shows nothing of the story's subject, and the story
// begins again with new keys. A wrong value fails it at once, and so does a client that never gets through.

const mostTellings = 4

// spoilt is the panic that ends a telling.
type spoilt string

// spoil ends the telling for something that a stall can cause. Call it on the story's own goroutine.
func (s *stage) spoil(format string, args ...any) {
	s.Helper()
	if s.retellings == 0 {
		s.Fatalf(format, args...)
	}
	panic(spoilt(fmt.Sprintf(format, args...)))
}

// despiteStalls tells a story again if it is spoilt.
func despiteStalls(tell func(*stage)) func(*stage) {
	once := func(s stage) (why spoilt) {
		defer func() {
			cause := recover()
			if why, _ = cause.(spoilt); cause != nil && why == "" {
				panic(cause)
			}
		}()
		tell(&s)
		return ""
	}
	return func(s *stage) {
		for s.retellings = mostTellings - 1; ; s.retellings-- {
			why := once(*s)
			if why == "" {
				return
			}
			s.Logf("telling it again: %s", why)
		}
	}
}

// patiently is despiteStalls with clients that wait 5 s before they fall back. Only those behind a relay may do so.
func patiently(tell func(*stage)) func(*stage) {
	return despiteStalls(func(s *stage) {
		s.kind = []string{"patient"}
		s.fallbacks = s.countFallbacks()
		tell(s)
		s.requireNoFallback()
	})
}

func (s *stage) countFallbacks() (counts []string) {
	for _, cache := range [][]string{s.east, s.west} {
		_, count, _ := s.post("/run", []string{token.New}, s.encode(cache, step{Op: "fallbacks"}))
		counts = append(counts, count)
	}
	return counts
}

func (s *stage) requireNoFallback() {
	s.Helper()
	if s.fallbacks != nil && !slices.Equal(s.fallbacks, s.countFallbacks()) {
		s.spoil("a call fell back")
	}
}

// fromPrimary takes note of a row, which may end with its revision, and returns it.
func (s *stage) fromPrimary(row string) string {
	value, _, _ := strings.Cut(row, " ")
	s.loaded.Store(value, true)
	return row
}

// mismatch fails a story whose steps gave other results than it wanted. A fallback can explain only a
// miss, an error or a row that the primary has just given.
func (s *stage) mismatch(got, want string) {
	s.Helper()
	split := func(results string) []string { return strings.Fields(strings.ReplaceAll(results, ",", " ")) }
	wanted := split(want)
	for i, result := range split(got) {
		_, loaded := s.loaded.Load(result)
		if !loaded && result != "nil" && result[0] != '!' && (i >= len(wanted) || result != wanted[i]) {
			s.Fatalf("got %.300q, want %.300q", got, want)
		}
	}
	s.requireNoFallback()
	if before, code, _ := strings.Cut(got, "!"); strings.HasPrefix(want, before) && (code == "TRYAGAIN" || code == "UNAVAILABLE") {
		s.spoil("got %.300q, want %.300q", got, want)
	}
	s.Fatalf("got %.300q, want %.300q", got, want)
}
