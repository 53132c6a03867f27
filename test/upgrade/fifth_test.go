package upgrade

import (
	"fmt"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

// The part of the story that only the fifth release and later ones can be told.

func decides(release string) bool { return release == fifthRelease || release == sixthRelease }

// westPrefix begins the keys whose home is not the default one.
const westPrefix = "west:"

// writeDecided makes each type of value from both regions, in each home and in a scope.
func (s *story) writeDecided(phase string) {
	for _, prefix := range []string{"", westPrefix, scopePrefix} {
		for name, c := range map[string]struct{ first, second, read, want string }{
			"counter": {"INCRBY 398", "INCR", "GET", "$399"},
			"hold":    {"SET ada NX EX " + century, "SET bob NX", "GET", "$ada"},
			"ended":   {"SET ada NX", "DELIFEQ ada", "EXISTS", ":0"},
			"hash":    {"HSET bags 1 seat 12A", "HINCRBY bags 1", "HMGET bags seat", "*[$2 $12A]"},
			"set":     {"SADD a b", "SREM a", "SMISMEMBER a b", "*[:0 :1]"},
			"sorted":  {"ZADD 2 a 1 b", "ZINCRBY 2 b", "ZRANGE 0 -1", "*[$a $b]"},
			"list":    {"RPUSH a b c", "LPOP", "LRANGE 0 -1", "*[$b $c]"},
		} {
			s.eachKey(prefix+phase+":decided:"+name, func(key string) {
				token, _ := s.east.onKey("WP.DO", key, "new", c.first)
				token, _ = s.west.onKey("WP.DO", key, token, c.second)
				s.expected = append(s.expected, expectation{Key: key, Value: []byte(c.want), Token: token, Read: c.read})
			})
		}
	}
}

// onKey runs a command by WP.DO or WP.READ.
func (c conn) onKey(verb, key, token, command string) (next, reply string) {
	words := []string{verb, key, token}
	if verb == "WP.DO" {
		words = append(words, "ID", rawresp.NewID(0))
	}
	both := c.do(append(words, strings.Fields(command)...)...).Elems
	return string(both[0].Text), resptest.Text(both[1])
}

func (want expectation) checkDecided(c conn, verb, token string) error {
	if _, got := c.onKey(verb, want.Key, token, want.Read); got != string(want.Value) {
		return fmt.Errorf("%s: %s %s %s gives %s, want %s", c.node, verb, want.Key, want.Read, got, want.Value)
	}
	return nil
}
