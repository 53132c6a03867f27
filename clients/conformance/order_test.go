//go:build node

package conformance

import (
	"slices"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

func init() {
	addStory("a write beats the session's earlier one that had no answer", unansweredWrite)
	addStory("a fake's decision shows only what its key depends on", decisionInAFake)
	addStory("a message takes the latest of its stamps", copiedStamp)
}

func addStory(name string, tell func(*stage)) {
	stories = append(stories, struct {
		name string
		tell func(*stage)
	}{name, tell})
}

// The first write lands with the highest ID of its time, and its client hears only that it failed.
// The second is another service's, whose clock is slow.
func unansweredWrite(s *stage) {
	const slow = -20 * time.Second
	for _, firstClock := range []time.Duration{0, slow} {
		for _, first := range []step{s.set("k", "given up"), s.del("k"), {Op: "atomic", Key: s.key("k"), Keys: []string{}}} {
			unanswering := s.relayTo(s.skewed(firstClock)[0], func(words []string, pass func() []byte) []byte {
				at := slices.Index(words, "ID") + 1
				if at == 0 {
					return pass()
				}
				micros, _, _ := strings.Cut(words[at], "-")
				words[at] = micros + "-ffffffffffffffff"
				pass()
				return resp.AppendError(nil, "UNSURE as the story has it")
			})
			s.want("ok", s.east, s.set("k", "before"))
			_, got, token := s.post("/run", []string{s.token}, encode(unanswering, first))
			if !strings.Contains(got, "UNSURE") {
				s.Fatalf("the first write gave %q", got)
			}
			s.token = token
			s.want("ok ok acknowledged", s.skewed(slow), s.set("k", "acknowledged"), step{Op: "sync"}, s.get("k"))
		}
	}
}

// The second message has a copy of the first one's headers, under the other spelling.
func copiedStamp(s *stage) {
	for i := range 8 {
		first, second := s.publish(), s.publish()
		spellings := []string{client.MessageHeader, "Waypoint-Message"}
		both := message{map[string]string{
			spellings[i%2]: first.headers[client.MessageHeader], spellings[1-i%2]: second.headers[client.MessageHeader],
		}}
		s.want("ok ok second", s.east, first.identify(1, s.set("k", "first")), both.identify(0, s.set("k", "second")), s.get("k"))
		both.headers[spellings[1-i%2]] = "none"
		s.want("!BADID", s.east, both.identify(0, s.set("k", "unstamped")))
	}
}

func decisionInAFake(s *stage) {
	fake := []string{"fake"}
	incr := func(key string) step { return step{Op: "decide", Value: "incr", Key: s.key(key), Args: []string{"1"}} }
	s.want("ok ok", fake, s.set("fare", "399"), step{Op: "atomic", Keys: []string{s.key("seats"), s.key("rows")}, Value: "1", Key: s.key("draft")})
	s.token = "new"
	s.want("1 nil", fake, incr("requests"), s.get("fare"))
	s.want("2 399,1", fake, incr("seats"), s.mget("fare", "rows"))
	s.want("2", fake, incr("requests"))
	s.token = "new"
	s.want("3 399", fake, incr("requests"), s.get("fare"))
}
