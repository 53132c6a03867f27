//go:build node

package conformance

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func noRows(string, []string) []string { return nil }

func absentRow(s *stage) {
	slowerLoadOfADeletedRow(s)
	absenceThatIsNotCached(s)
	absenceSparesOtherValues(s)
}

// toldOfNoRow has a new session read a missing row, in a page or alone.
func (s *stage) toldOfNoRow(cache []string, key string, inPage bool) {
	s.Helper()
	s.token = token.New
	if inPage {
		s.want("nil", cache, s.page(noRows, key))
	} else {
		s.want("!NOROW", cache, s.row(key, "", "", ""))
	}
}

// wantNoRow reads a key whose row only a standby still has.
func (s *stage) wantNoRow(key string) {
	s.Helper()
	s.want("!NOROW", s.east, s.row(key, "", "held 1", ""))
	s.want("nil", s.west, s.page(noRows, key))
}

// Each row has been deleted from the database, and the cache's delete has yet to come. Once
// the session has been told so, another caller's slower load fills the row.
func slowerLoadOfADeletedRow(s *stage) {
	west := s.cluster.Client("us-west-1")
	for key, inPage := range map[string]bool{"page": true, "alone": false} {
		slower := client.NewSession()
		_, err := west.GetOrLoad(client.WithSession(s.Context(), slower), s.key(key), 0, func(context.Context) ([]byte, error) {
			s.toldOfNoRow(s.east, key, inPage)
			return []byte("held"), nil
		})
		must(s.T, err)
		s.token += "." + slower.Export()
		s.wantNoRow(key)
		s.want("added", s.east, s.row(key, "", "held 1", "added 3"))
	}
}

// The cache cannot be told, so it takes the deleted row from another caller.
func absenceThatIsNotCached(s *stage) {
	for i, cache := range [][]string{s.refusing("TRYAGAIN", "WP.ROWS", "WP.LOAD"), s.refusing("NOPERM", "WP.FILL")} {
		for key, inPage := range map[string]bool{"page" + strconv.Itoa(i): true, "alone" + strconv.Itoa(i): false} {
			s.toldOfNoRow(cache, key, inPage)
			told := s.token
			s.token = token.New
			s.want("held", s.east, s.row(key, "", "held 1", "held 1"))
			s.token += "." + told
			s.wantNoRow(key)
		}
		s.want("0", cache, step{Op: "fallbacks"})
	}
}

// Each missing row's key would share a mark with that of a value which the cache has.
func absenceSparesOtherValues(s *stage) {
	for name, inPage := range map[string]bool{"coupon": true, "voucher": false} {
		cart := "cart"
		for i := 0; token.BypassOf([]byte(s.key(cart))) != token.BypassOf([]byte(s.key(name))); i++ {
			cart = name + "cart" + strconv.Itoa(i)
		}
		s.toldOfNoRow(s.east, name, inPage)
		s.want("ok seats seats", s.east, s.set(cart, "seats"), s.load(cart, func() string { return "empty" }), s.get(cart))
	}

	set, updater := s.another("us-west-1")
	s.want("nil", s.east, s.page(func(from string, _ []string) []string {
		if from == "primary" {
			set("raced", "new")
		}
		return nil
	}, "raced"))
	s.token += "." + updater.Export()
	s.want("new", s.east, s.get("raced"))

	var keys []string
	for i := range 16 {
		keys = append(keys, "room"+strconv.Itoa(i), "gap"+strconv.Itoa(i))
	}
	for _, row := range []string{"first 1", "again 1"} {
		s.want("first,nil"+strings.Repeat(",first,nil", len(keys)/2-1), s.east, s.page(func(_ string, keys []string) []string {
			rows := make([]string, len(keys))
			for i, key := range keys {
				if strings.HasPrefix(key, "room") {
					rows[i] = row
				}
			}
			return rows
		}, keys...))
	}
}

func cachingAbsences(read step) step {
	read.AbsentMs = 60_000
	return read
}

func cachedAbsence(s *stage) {
	read := func(key, standby, primary string) step {
		_, group, _ := strings.Cut(key, "@")
		return cachingAbsences(s.row(key, group, standby, primary))
	}
	grouped := "k@" + s.key("group")
	for key, end := range map[string]step{"deleted": s.del("deleted"), "set": s.set("set", "added"), grouped: {Op: "invalidate", Group: s.key("group")}} {
		s.want("!NOROW", s.east, read(key, "", ""))
		s.want("nil !NOROW", s.west, s.get(key), read(key, "unasked 1", "unasked 1"))
		s.want("ok", s.west, end)
		s.want("added", s.east, read(key, "old 1", "added 2"))
	}
	s.want("added", s.east, read("late", "", "added 1"))

	all := func(_ string, keys []string) []string { return slices.Repeat([]string{"row 1"}, len(keys)) }
	s.want("nil,nil", s.east, cachingAbsences(s.page(noRows, "a", "c")))
	s.want("nil,row,nil", s.west, cachingAbsences(s.page(all, "a", "b", "c")))
	s.want("row", s.west, s.page(all, "a"))

	brief := read("brief", "", "")
	brief.AbsentMs, brief.TTLMs = 100, 0
	s.want("!NOROW", s.east, brief)
	testutil.Eventually(s.T, "the absence expires", func() bool {
		_, got, _ := s.post("/run", []string{s.token}, s.encode(s.east, read("brief", "added 1", "added 1")))
		return got == "added"
	})
}

func racingAbsence(s *stage) {
	west, other := s.cluster.Client("us-west-1"), client.NewSession()
	ctx := client.WithSession(s.Context(), other)
	for key, race := range map[string]func(key string) error{
		"insert": func(key string) error { return west.Del(ctx, key) },
		"load": func(key string) error {
			_, err := west.GetOrLoad(ctx, key, 0, func(context.Context) ([]byte, error) { return []byte("raced"), nil })
			return err
		},
	} {
		s.want("nil", s.east, cachingAbsences(s.page(func(string, []string) []string {
			if err := race(s.key(key)); err != nil {
				s.Error(err)
			}
			return nil
		}, key)))
		s.token += "." + other.Export()
		s.want("added", s.east, cachingAbsences(s.row(key, "", "old 1", "added 2")))
	}

	// A session that has fallen back to the row is not then told that there is none.
	s.want("nil", s.east, cachingAbsences(s.page(noRows, "k")))
	added := cachingAbsences(s.row("k", "", "", "added 1"))
	s.want("added", s.refusing("TRYAGAIN", "WP.ROWS", "WP.LOAD"), added)
	s.want("added", s.east, added)

	// Nor is one whose absence was refused given an older row.
	s.token = token.New
	s.want("nil", s.refusing("OOM", "WP.FILL"), cachingAbsences(s.page(noRows, "full")))
	told := s.token
	s.token = token.New
	s.want("held", s.east, s.row("full", "", "held 1", "held 1"))
	s.token += "." + told
	s.wantNoRow("full")
}

func fullCache(s *stage) {
	full := s.refusing("OOM", "WP.FILL")
	s.want("399", full, s.row("fare", "", "480 1", "399 2"))
	s.token = "new"
	database := func(from string, keys []string) []string { return slices.Repeat([]string{from + " 1"}, len(keys)) }
	s.want("primary,primary,primary 4", full, s.page(database, "a", "b", "c"), step{Op: "fallbacks"})
}
