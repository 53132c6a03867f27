//go:build node

package conformance

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func (s step) warmRows(ctx context.Context, from client.Source, keys []string) (map[string]client.Loaded, error) {
	value, err := fetch(ctx, http.DefaultClient, http.MethodGet, s.URL+sourcePaths[from], "")
	rows := map[string]client.Loaded{}
	for _, key := range keys {
		rows[key] = client.Loaded{Value: value}
	}
	return rows, err
}

func (s *stage) warm(group string, loader func() string, keys ...string) step {
	warm := s.load("", loader)
	warm.Op, warm.Group, warm.Keys = "warm", group, s.mget(keys...).Keys
	return warm
}

func warmingLoses(s *stage) {
	set, updater := s.another("us-east-1")
	var keys []string
	for i := range 1000 {
		keys = append(keys, strconv.Itoa(i))
	}
	s.want("ok 1000/0", s.east, s.del("1"), s.warm("", sync.OnceValue(func() string { set("0", "new"); return "warm" }), keys...))
	s.token += "." + updater.Export()
	s.want("new,warm,warm", s.west, s.mget("0", "1", "999"))

	group, east := s.key("group"), s.cluster.Client("us-east-1")
	s.want("1/0 warm", s.east, s.warm(group, func() string { return "warm" }, "a"), s.row("a", group, "loaded 1", "loaded 1"))
	s.want("1/0", s.east, s.warm(group, func() string {
		if err := east.Invalidate(client.WithSession(s.Context(), updater), group); err != nil {
			s.Error(err)
		}
		return "old"
	}, "b"))
	s.token += "." + updater.Export()
	s.want("new new", s.west, s.row("a", group, "old 1", "new 2"), s.row("b", group, "old 1", "new 2"))
}

func warmingReadsThePrimary(s *stage) {
	warm := s.warm("", nil, "fare")
	warm.URL = serve(s.T, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.URL.Path) }))
	s.want("1/0 /primary", s.east, warm, s.get("fare"))
}

// The session has met a fast clock, and the delete is dated long before the call.
func warmingNeedsNoClocks(s *stage) {
	conn := resptest.Dial(s, s.east[0])
	s.want("nil", s.east, s.get("fare"))
	if fast := conn.Do("WP.SET", s.key("seat"), "12A", s.token, "ID", rawresp.NewID(200*time.Millisecond)); fast.Err() == nil {
		s.token = string(fast.Text)
	}
	deleted := make(chan string, 1)
	s.want("1/0", s.east, s.warm("", func() string {
		deleted <- string(conn.Do("WP.DEL", s.key("fare"), "new", "ID", rawresp.NewID(-10*time.Second)).Text)
		return "old"
	}, "fare"))
	s.token += "." + <-deleted
	s.want("nil", s.west, s.get("fare"))
}

func warmingWithNoRevision(s *stage) {
	warm := s.warm("", func() string { return "new" }, "fare")
	warm.TTLMs = 1000
	s.want("1/0", s.east, warm)
	time.Sleep(1100 * time.Millisecond)
	s.want("new", s.east, s.row("fare", "", "old 1", "new 2"))
}

func warmingAgain(s *stage) {
	group := s.key("group")
	for _, value := range []string{"old", "new"} {
		warm := s.warm(group, func() string { return value }, "a")
		s.want("1/0 "+value+" ok", s.east, warm, s.row("a", group, "loaded 1", "loaded 1"), step{Op: "invalidate", Group: group})
	}
}
