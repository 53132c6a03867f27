//go:build node

package conformance

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func init() {
	addStory("a write beats the session's first call, which had no answer", unansweredFirstCall)
	addStory("a decision that was given up cannot land after the session's next", decisionGivenUp)
	addStory("a copy that comes past its deadline is sent again as the same write", copyPastItsDeadline)
	addStory("a stream's fallback that has no time comes again with each read", undatedFallback)
	addStory("a fallback that has no time gets its cookie again", fallbackInACookie)
	addStory("a missing stamp voids no later one", voidedStamps)
}

// The second write is another service's, whose clock is slow. Its session must be of the present era.
func unansweredFirstCall(s *stage) {
	unanswering := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		reply := pass()
		if slices.Contains(words, "ID") {
			return resp.AppendError(nil, "UNSURE as the story has it")
		}
		return reply
	})
	_, got, passed := s.post("/run", []string{token.New}, encode(unanswering, s.set("k", "given up")))
	if !strings.Contains(got, "UNSURE") {
		s.Fatalf("the first write gave %q", got)
	}
	s.token = passed
	s.want("ok ok acknowledged", s.skewed(-20*time.Second), s.set("k", "acknowledged"), step{Op: "sync"}, s.get("k"))
	if era := testutil.Must(token.Parse([]byte(s.token))).Era; era != 0 {
		s.Errorf("the session is of era %d", era)
	}
}

// The network keeps the first increment until another service has made the second.
func decisionGivenUp(s *stage) {
	var kept atomic.Pointer[[]string]
	keeping := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] != "WP.DO" {
			return pass()
		}
		kept.Store(&words)
		return resp.AppendError(nil, "UNSURE as the story has it")
	})
	_, got, passed := s.post("/run", []string{token.New}, s.encode(keeping, s.decide("incr n 1")))
	if !strings.Contains(got, "UNSURE") {
		s.Fatalf("the first increment gave %q", got)
	}
	s.token = passed
	s.want("nil 10", s.east, s.get("n"), s.decide("incr n 10"))
	if reply := resptest.Dial(s.T, s.east[0]).Do(*kept.Load()...); reply.Kind != resp.Error {
		s.Errorf("the late copy got %s", resptest.Text(reply))
	}
	s.want("10", s.east, s.get("n"))
}

// The client's clock is so slow that its first copy is overdue.
func copyPastItsDeadline(s *stage) {
	var ids []string
	slow := s.relayTo(s.skewed(-20 * time.Second)[0], func(words []string, pass func() []byte) []byte {
		if at := slices.Index(words, "ID"); at >= 0 {
			ids = append(ids, withoutDeadline(words)[at+1])
		}
		return pass()
	})
	s.want("1 1", slow, s.decide("incr n 1"), s.get("n"))
	if len(ids) < 2 || len(slices.Compact(ids)) != 1 {
		s.Errorf("its copies had the IDs %v", ids)
	}
}

// A service that the sender calls may fall back for the same key at any time, and no token would show that.
func undatedFallback(s *stage) {
	node, key := resptest.Dial(s.T, s.east[0]), []byte(s.key("fare"))
	begun, mark := string(node.Do("WP.MERGE", token.New).Text), string(node.Do("WP.PIN", token.New).Text)
	bare := token.BypassOf(key)
	for _, header := range []string{bare, new(testutil.Must(token.Parse([]byte(begun + "." + bare)))).String()} {
		var undated atomic.Bool
		watched := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
			if words[0] == "WP.SYNC" {
				text, _ := token.CutMarks(words[1])
				sent, _ := token.Parse([]byte(text))
				undated.Store(sent.Bypass.Covers(key) && sent.Bypass.At == 0)
			}
			return pass()
		})
		wait, meet := s.meeting()
		sender := serve(s.T, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(client.Header, header+"."+mark)
			for range 2 {
				_, _ = io.WriteString(w, "row\n")
				_ = http.NewResponseController(w).Flush()
				meet()
			}
		}))
		s.token = token.New
		s.want("nil met nil met", watched, step{Op: "listen", URL: sender, Steps: []step{s.get("k"), wait}})
		if !undated.Load() {
			s.Errorf("with the header %s, the second read left the fallback its first time", header)
		}
	}
}

// The middle message left in an outage, with a copy of the first one's headers.
func voidedStamps(s *stage) {
	first, last := s.publish().headers[client.MessageHeader], s.publish().headers[client.MessageHeader]
	stamped, _ := token.FindMessageStamp(token.ClusterOf(s.token), []byte(first))
	void := fmt.Sprint("none-", int64(stamped.Time))
	for _, spellings := range [][2]string{{client.MessageHeader, "Waypoint-Message"}, {"Waypoint-Message", client.MessageHeader}} {
		beside := func(stamp string) message { return message{map[string]string{spellings[0]: stamp, spellings[1]: void}} }
		s.want("!BADID", s.east, beside(first).identify(0, s.set("k", "copied")))
		s.want("ok fresh", s.east, beside(last).identify(0, s.set("k", "fresh")), s.get("k"))
	}
}

func fallbackInACookie(s *stage) {
	b, name := s.browser(), "wp."+token.BypassOf([]byte(s.key("fare")))
	b.jar.SetCookies(b.site, []*http.Cookie{{Name: name, Value: "1"}})
	got := b.ask(http.MethodGet, s.east, step{Op: "fallbacks"}).cookies
	if !slices.ContainsFunc(got, func(c *http.Cookie) bool { return c.Name == name && c.MaxAge > 0 }) {
		s.Errorf("got the cookies %v", got)
	}
}
