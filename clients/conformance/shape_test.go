//go:build node

package conformance

import "sync/atomic"

// The first copy of each command gets the reply to another, as on a connection that is out of step.
func misshapenReplies(s *stage) {
	for name, replies := range map[string][]string{
		"WP.SET": {"+PONG\r\n", "*2\r\n$3\r\nnew\r\n$1\r\nv\r\n", "$3\r\na b\r\n"},
		"WP.GET": {"+PONG\r\n", "$3\r\nnew\r\n", "*3\r\n$3\r\nnew\r\n$1\r\nv\r\n$-1\r\n", "*2\r\n$3\r\nnew\r\n:1\r\n"},
	} {
		for i, reply := range replies {
			var copies atomic.Int32
			cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
				if words[0] == name && copies.Add(1) == 1 {
					return []byte(reply)
				}
				return pass()
			})
			value := name + string(rune('a'+i))
			s.want("ok "+value, cache, s.set("k", value), s.get("k"))
		}
	}
}
