//go:build node

package conformance

import (
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// row reads a key whose copies in the database are these, each as "value revision".
func (s *stage) row(key, group, standby, primary string) step {
	url := serve(s.T, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, map[string]string{"/any": standby, "/primary": primary}[r.URL.Path])
	}))
	return step{Op: "row", Key: s.key(key), Group: group, URL: url, TTLMs: 60_000}
}

func oldRowIsRefused(s *stage) {
	s.want("old ok", s.east, s.row("k", "", "old 1", "unasked 1"), step{Op: "del", Key: s.key("k"), Revision: 2})
	s.want("!STALE", s.west, s.row("k", "", "old 1", "old 1"))
	s.want("new new", s.west, s.row("k", "", "old 1", "new 2"), s.get("k"))
}

func groupIsInvalidated(s *stage) {
	group, other := s.key("group"), s.key("other")
	s.want("old old", s.east, s.row("a", group, "old 1", "old 1"), s.row("b", other, "old 1", "old 1"))
	s.want("old ok", s.east, s.row("a", group, "twice 1", "twice 1"), step{Op: "invalidate", Group: group})
	s.want("new old", s.west, s.row("a", group, "old 1", "new 2"), s.row("b", other, "twice 1", "twice 1"))
	s.want("ok new", s.east, s.del("b"), s.row("b", other, "old 1", "new 2"))
}

func warmingLoses(s *stage) {
	set, updater := s.another("us-east-1")
	warm := s.load("", func() string { set("0", "new"); return "warm" })
	warm.Op = "warm"
	for i := range 1000 {
		warm.Keys = append(warm.Keys, s.key(strconv.Itoa(i)))
	}
	// A fill that reaches a replica before that write does is counted as cached, and then loses.
	_, counts, token := s.post("/run", []string{s.token}, encode(s.east, s.del("1"), warm))
	if counts != "ok 999/1" && counts != "ok 1000/0" {
		s.Fatalf("got %q", counts)
	}
	s.token = token + "." + updater.Export()
	s.want("new,warm,warm", s.west, s.mget("0", "1", "999"))

	group, east := s.key("group"), s.cluster.Client("us-east-1")
	warm = s.load("", func() string { return "warm" })
	warm.Op, warm.Group, warm.Keys = "warm", group, []string{s.key("a")}
	s.want("1/0 warm", s.east, warm, s.row("a", group, "loaded 1", "loaded 1"))
	warm.URL = s.load("", func() string {
		if err := east.Invalidate(client.WithSession(s.Context(), updater), group); err != nil {
			s.Error(err)
		}
		return "old"
	}).URL
	warm.Keys = []string{s.key("b")}
	s.post("/run", []string{s.token}, encode(s.east, warm))
	s.token += "." + updater.Export()
	s.want("new new", s.west, s.row("a", group, "old 1", "new 2"), s.row("b", group, "old 1", "new 2"))
}

func loadIsShared(s *stage) {
	var loads atomic.Int32
	load := s.load("k", func() string { loads.Add(1); time.Sleep(100 * time.Millisecond); return "row" })
	s.want("nil", s.east, s.get("k"))
	var callers sync.WaitGroup
	for range 20 {
		callers.Go(func() {
			if _, body, _ := s.post("/run", []string{"new"}, encode(s.east, load)); body != "row" {
				s.Errorf("got %q", body)
			}
		})
	}
	callers.Wait()
	if loads.Load() > 3 { // each replica may grant a lease, if another is slow to answer
		s.Errorf("there were %d loads", loads.Load())
	}
}

func unjudgedRow(s *stage) {
	for _, refused := range []string{"WP.GET", "WP.FILL"} {
		cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
			if words[0] == refused {
				return []byte("-TRYAGAIN as the story has it\r\n")
			}
			return pass()
		})
		s.want("new", cache, s.row(refused, "", "old 1", "new 2"))
	}
}
