//go:build node

package conformance

import (
	"strconv"
	"strings"

	"github.com/waypoint-cache/waypoint/client"
)

// The stories here are about the ways in which a token gets from one service to the next.

func copiedHeader(s *stage) {
	set, sender := s.another("us-east-1")
	for _, names := range [][2]string{{client.Header, "Waypoint-Token"}, {"WAYPOINT-TOKEN", client.Header}} {
		set("fare", "480")
		headers := map[string]string{names[0]: sender.Export()}
		set("fare", "399")
		headers[names[1]] = sender.Export()
		s.want("399", s.west, step{Op: "consume", Headers: headers, Steps: []step{s.get("fare")}})
	}
	s.want("!NOTOKEN", s.west, step{Op: "consume", Headers: map[string]string{"other": "new"}, Steps: []step{s.get("fare")}})
}

// Parallel writes leave a session with many branches, which some clients have a server merge.
func failedMerge(s *stage) {
	cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.MERGE" {
			return []byte("-ERR as the story has it\r\n")
		}
		return pass()
	})
	var keys []string
	for i := range 9 {
		keys = append(keys, s.key(strconv.Itoa(i)))
	}
	s.want("ok", cache, step{Op: "spread", Keys: keys})
	s.want(strings.Join(keys, ","), s.west, step{Op: "mget", Keys: keys})
}
