//go:build node

package conformance

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// takeSeats is a script for which each driver gives its fake a stand-in.
const takeSeats = "return redis.call('DECRBY',KEYS[1],ARGV[1])"

// decide reads "call key argument...". A last word such as "60s" is a TTL, "-" is empty, and "row/a" is a key with a hash tag.
func (s *stage) decide(line string) step {
	words := strings.Fields(line)
	call := step{Op: "decide", Value: words[0], Key: s.key(words[1]), Args: []string{}}
	for i, word := range words {
		if tag, rest, tagged := strings.Cut(word, "/"); tagged {
			words[i] = s.key(rest) + "{" + s.key(tag) + "}"
			call.Key = words[1]
		}
	}
	for _, word := range words[2:] {
		if ttl, _ := time.ParseDuration(word); ttl != 0 {
			call.TTLMs = int(ttl.Milliseconds())
		} else if special, ok := map[string]string{"-": "", "SCRIPT": takeSeats}[word]; ok {
			call.Args = append(call.Args, special)
		} else {
			call.Args = append(call.Args, word)
		}
	}
	return call
}

// typedCalls has a call and its result on each line.
const typedCalls = `setIfPresent seat ann = false
setIfAbsent seat ann 1h = true
setIfAbsent seat bob = false
getOrSet seat bob = ann
expire seat 2h noTtl = false
expire seat 30m later = false
expire seat 2h later = true
expire seat 3h earlier = false
compareAndSet seat bob cy = false
compareAndSet seat ann é = true
expire seat 1h hasTtl = false
read seat GET = é
compareAndDel seat ann = false
compareAndDel seat é = true
expire seat 1h = false
getOrSet seat bob 1h = bob
persist seat = true
persist seat = false
setIfPresent seat cy = true
getSet seat - = cy
getOrSet seat bob = 
getDel seat = 
getDel seat = nil
getSet seat ann = nil
holdAll row/a ann row/b row/a 1h = true
holdAll row/c bob row/b = false
read row/b GET = ann
read row/c EXISTS = 0
persist row/b = true
compareAndDel row/b ann = true
holdAll row/c bob row/b = true
persist row/b = false
holdAll row/d bob aisle/d = !ERR
incr seat 1 = !ERR
incr seat 1 1h = !ERR
persist seat = false
incr rate 5 = 5
incr rate -7 1h = -2
incr rate 1 3h = -1
expire rate 2h later = true
eval rate SCRIPT 2 = -3
do large INCRBY 9007199254740993 = 9007199254740993
do large INCRBY 9223372036854775807 = !ERR
do large NOSUCH = !ERR
read large INCR = !ERR
hgetAll cart = 
hset cart = 0
hset cart fare 399 bag 30 = 2
hset cart fare 455 __proto__ x = 1
hsetIfAbsent cart fare 1 = false
hsetIfAbsent cart meal - = true
hincr cart bag 5 = 35
hget cart fare = 455
hget cart meal = 
hget cart seat = nil
hgetAll cart = __proto__:x,bag:35,fare:455,meal:
hdel cart meal __proto__ seat = 2
getDel cart = !WRONGTYPE
sadd cart x = !WRONGTYPE
smembers cart = !WRONGTYPE
hdel cart fare bag = 2
read cart EXISTS = 0
sadd party ann bob ann = 2
sismember party bob = true
srem party bob cy = 1
sismember party bob = false
sadd party é = 1
smembers party = ann,é
hget party ann = !WRONGTYPE`

// Each call is made in another region than the one before.
func everyTypedCall(s *stage) {
	for i, line := range strings.Split(typedCalls, "\n") {
		call, result, _ := strings.Cut(line, " = ")
		s.Log(call)
		s.want(result, [][]string{s.east, s.west}[i%2], s.decide(call))
	}
	s.want("nil,ann !WRONGTYPE", s.west, s.mget("party", "seat"), s.get("party"))
	s.want("!WRONGTYPE", s.west, s.load("party", func() string { return "loaded" }))
	s.want("ok 42 42", s.west, s.set("rate", "41"), s.decide("incr rate 1"), s.get("rate"))
	s.want("!INVALID", s.west, s.decide("setIfAbsent seat "+strings.Repeat("x", 5<<20)))
}

func TestEveryFakeDecidesAsAClusterDoes(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(drivers)) {
		t.Run(name, func(t *testing.T) {
			fake := []string{"fake"}
			s := &stage{T: t, driver: drivers[name](t), token: token.New, east: fake, west: fake}
			everyTypedCall(s)
			redeliveredDecision(s)
			// A session that has dropped its token reads nothing of that, but gets no second hold.
			s.token = token.New
			s.want(" false ann", fake, s.decide("smembers party"), s.decide("setIfAbsent seat bob"), s.get("seat"))
		})
	}
}

func racingDecisions(s *stage) {
	const buyers = 12
	var all sync.WaitGroup
	results := make([][]string, buyers)
	for i := range results {
		program := s.encode([][]string{s.east, s.west}[i%2], s.decide(fmt.Sprint("getOrSet seat buyer", i)), s.decide("incr asked 1"), s.get("seat"))
		all.Go(func() {
			_, body, _ := s.post("/run", []string{token.New}, program)
			results[i] = strings.Fields(body)
		})
	}
	all.Wait()
	answered := slices.DeleteFunc(slices.Clone(results), func(got []string) bool { return strings.Contains(fmt.Sprint(got), "!") })
	counts := map[string]bool{}
	for _, got := range answered {
		if counts[got[1]] = true; got[0] != answered[0][0] || got[2] != got[0] {
			s.Fatalf("the buyers disagree on who holds the seat: %q", results)
		}
	}
	if len(counts) != buyers || !counts[strconv.Itoa(buyers)] {
		s.Errorf("the counts are not 1 to %d: %q", buyers, results)
	}
}

func resentDecision(s *stage) {
	for name, first := range map[string]func(pass func() []byte) []byte{
		"dropped": func(pass func() []byte) []byte { pass(); return nil },
		"refused": func(pass func() []byte) []byte { pass(); return []byte("-TRYAGAIN it may have taken effect\r\n") },
		"renamed": func(func() []byte) []byte {
			return fmt.Appendf(nil, "-BADID as the story has it; server time %d\r\n", time.Now().UnixMicro())
		},
	} {
		var copies atomic.Int32
		cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
			if words[0] == "WP.DO" && copies.Add(1) == 1 {
				return first(pass)
			}
			return pass()
		})
		s.want("5 10 10", cache, s.decide("incr "+name+" 5"), s.decide("incr "+name+" 5"), s.get(name))
	}

	var copies atomic.Int32
	s.want("!TRYAGAIN", s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] != "WP.DO" {
			return pass()
		} else if copies.Add(1) == 1 {
			return []byte("-TRYAGAIN it may have taken effect\r\n")
		}
		return []byte("-OOM which would promise that nothing was written\r\n")
	}), s.decide("incr doubtful 1"))
}

func redeliveredDecision(s *stage) {
	m := s.publish()
	count, again, claim := m.identify(0, s.decide("incr sold 1")), m.identify(1, s.decide("incr sold 1")), m.identify(0, s.decide("setIfAbsent paid yes"))
	s.want("1 2 true", s.west, count, again, claim)
	s.want("3 1 2 true 3", s.east, s.decide("incr sold 1"), count, again, claim, s.get("sold"))
}

func decisionOnARow(s *stage) {
	group := s.key("group")
	s.want("480 true 480", s.east, s.row("fare", group, "480 1", "480 1"), s.decide("expire fare 1h later"), s.row("fare", group, "480 1", "480 1"))
	s.want("ok 399", s.west, step{Op: "invalidate", Group: group}, s.row("fare", group, "399 2", "399 2"))

	s.token = token.New
	s.want("true", s.east, s.decide("setIfAbsent tax 35"))
	s.want("!TRYAGAIN", s.refusing("TRYAGAIN", "WP.ROWS"), s.row("tax", "", "30 1", "30 1"))
}
