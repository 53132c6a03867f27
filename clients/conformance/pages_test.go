//go:build node

package conformance

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// page reads keys through. Its database returns "value revision" or "" for each key of a query.
func (s *stage) page(database func(from string, keys []string) []string, keys ...string) step {
	read := s.mget(keys...)
	read.Op, read.TTLMs = "page", 60_000
	read.URL = serve(s.T, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		asked, short := strings.Fields(string(body)), strings.Fields(strings.ReplaceAll(string(body), s.key(""), ""))
		for i, row := range database(r.URL.Path[1:], short) {
			if row != "" {
				fmt.Fprintln(w, asked[i], row)
			}
		}
	}))
	return read
}

// pageReader returns a check of a page's values, and of the queries that it took.
func (s *stage) pageReader() func(values, asked string, cache []string, keys ...string) {
	queries := make(chan string, 16)
	database := func(from string, keys []string) (rows []string) {
		queries <- from + ":" + strings.Join(slices.Sorted(slices.Values(keys)), ",")
		for _, key := range keys {
			row, known := map[string]string{"any changed": "old 1", "any added": "", "any none": "", "primary none": ""}[from+" "+key]
			if !known {
				row = from + " 2"
			}
			rows = append(rows, row)
		}
		return rows
	}
	return func(values, asked string, cache []string, keys ...string) {
		s.Helper()
		s.want(values, cache, s.page(database, keys...))
		var got []string
		for len(queries) > 0 {
			got = append(got, <-queries)
		}
		if strings.Join(got, " ") != asked {
			s.Fatalf("the queries were %q, not %q", got, asked)
		}
	}
}

func pageOfRows(s *stage) {
	var commands atomic.Int32
	var seen sync.Map // on a busy machine the relay seems silent, and gets copies
	counted := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if _, copied := seen.LoadOrStore(strings.Join(words, " "), true); !copied && strings.HasPrefix(words[0], "WP.") {
			commands.Add(1)
		}
		return pass()
	})
	want := s.pageReader()
	s.want("ok ok", s.east, s.set("set", "set"), step{Op: "del", Key: s.key("changed"), Revision: 2})
	want("any,set,any,any", "any:a,b", s.east, "a", "set", "b", "a")
	want("any,primary,primary,nil,any", "any:added,c,changed,none primary:added,changed,none", s.west, "a", "changed", "added", "none", "c")

	one, other := "x@"+s.key("one"), "y@"+s.key("other")
	want("primary,primary,any", "primary:x@one,y@other", s.east, one, other, "a")
	s.want("set", counted, s.get("set"))
	commands.Store(0)
	want("primary,primary,any,primary", "", counted, one, other, "c", "changed")
	if commands.Load() != 1 {
		s.Errorf("a page of hits took %d commands", commands.Load())
	}
	s.want("ok", s.east, step{Op: "invalidate", Group: s.key("other")})
	want("primary,primary", "primary:y@other", s.west, one, other)
	want("!TRYAGAIN", "", s.refusing("TRYAGAIN", "WP.ROWS", "WP.LOAD"), "a", "set")
}

func pageFallsBack(s *stage) {
	want := s.pageReader()
	want("any,any", "any:a,b", s.east, "a", "b")
	want("any,primary,nil", "primary:d,none", s.refusing("TRYAGAIN", "WP.LOAD"), "a", "d", "none")
	want("primary,primary", "primary:a,b", s.refusing("TRYAGAIN", "WP.ROWS", "WP.LOAD"), "a", "b")
	want("primary,primary", "primary:a,b", s.west, "a", "b")
}

func pageIsShared(s *stage) {
	var keys []string
	for i := range 50 {
		keys = append(keys, strconv.Itoa(i))
	}
	lease := s.keepLease()
	read := s.page(func(_ string, keys []string) []string {
		lease.load()
		return slices.Repeat([]string{"row 1"}, len(keys))
	}, keys...)
	lease.crowd("row"+strings.Repeat(",row", len(keys)-1), read)
}
