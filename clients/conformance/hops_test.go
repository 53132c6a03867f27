//go:build node

package conformance

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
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

func twoClusters(s *stage) {
	east, west := []string{"several", s.second.Node("us-east-2").Addr}, []string{"several", s.second.Node("us-west-2").Addr}
	s.east, s.west = []string{"several", s.east[0]}, []string{"several", s.west[0]}
	for _, fare := range []string{"480", "399"} {
		s.want("ok", s.east, s.set("k", fare))
		s.want("ok", east, s.set("k", "aisle"+fare))
		s.want("aisle"+fare+",nil "+fare, west, s.mget("k", "never"), step{Op: "call", URL: s.driver + "/run", Value: encode(s.west, s.get("k"))})
	}
	s.want("ok row", east, step{Op: "spread", Keys: strings.Fields("a b c d e f g h i j k l")}, s.load("row", func() string { return "row" }))
	url := serve(s.T, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("warm")) }))
	s.want("1/0", east, step{Op: "warm", Keys: []string{s.key("warmed")}, URL: url})
	s.want("ok", s.east, s.set("k", "last"))
	s.want("l warm", west, step{Op: "get", Key: "l"}, s.get("warmed"))
	s.want("last", s.west, s.get("k"))
	if parts := strings.Count(s.token, ".") + 1; parts != 2 {
		s.Errorf("the token has %d parts", parts)
	}
}

// message is a queue's.
type message struct{ headers map[string]string }

func (s *stage) publish() message { return s.publishThrough(s.east) }

func (s *stage) publishThrough(cache []string) message {
	_, body, after := s.post("/run", []string{s.token}, encode(cache, step{Op: "publish"}))
	token, stamp, ok := strings.Cut(body, ",")
	if !ok {
		s.Fatalf("publishing gave %q", body)
	}
	s.token = after
	return message{map[string]string{client.Header: token, client.MessageHeader: stamp}}
}

// identify gives a write the ID of the message's nth step.
func (m message) identify(n int, write step) step {
	write.Headers, write.Step = m.headers, n
	return write
}

func redelivery(s *stage) {
	s.want("ok ok", s.east, s.set("status", "booked"), s.set("hold", "12A"))
	m := s.publish()
	charging, paid, release := m.identify(0, s.set("status", "charging")), m.identify(1, s.set("status", "paid")), m.identify(0, s.del("hold"))
	issue := m.identify(2, step{Op: "atomic", Keys: []string{s.key("ticket")}, Value: "issued", Key: s.key("draft")})
	state := s.mget("status", "hold", "ticket")
	s.want("ok charging ok ok ok paid,nil,issued", s.west, charging, s.get("status"), paid, release, issue, state)
	// The next handler has seen all that, and stops half way.
	s.want("ok paid", s.east, charging, s.get("status"))
	s.want("ok ok ok", s.east, s.set("status", "refunded"), s.set("hold", "14C"), s.set("ticket", "void"))
	for _, write := range []step{charging, paid, release, issue} {
		s.want("!STALE", s.west, write)
	}
	s.want("refunded,14C,void", s.west, state)
	// A handler that knows of nothing later is concurrent with those writes.
	current := s.token
	s.token = m.headers[client.Header]
	s.want("ok", s.west, charging)
	s.token += "." + current
	s.want("refunded", s.west, s.get("status"))

	// Handlers that write different values under one ID leave the same one everywhere.
	set := func(cache []string, value string) string {
		_, _, token := s.post("/run", []string{s.token}, encode(cache, m.identify(3, s.set("note", value))))
		return token
	}
	s.token = set(s.east, "east") + "." + set(s.west, "west")
	_, note, _ := s.post("/run", []string{s.token}, encode(s.east, s.get("note")))
	s.want(note, s.west, s.get("note"))
}

// skewed returns the addresses of a client in the east whose clock is off by so much.
func (s *stage) skewed(by time.Duration) []string {
	return s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if now := time.Now().Add(by).UnixMicro(); words[0] == "TIME" {
			return resp.AppendCommand(nil, fmt.Sprint(now/1e6), fmt.Sprint(now%1e6))
		}
		return pass()
	})
}

// The task has a fast ID in its past, and each message leaves from another request.
func messagesInOrder(s *stage) {
	s.want("ok", s.skewed(200*time.Millisecond), s.set("booking", "open"))
	first, second := s.publish(), s.publish()
	s.want("ok ok free", s.east, first.identify(1, s.set("seat", "held")), second.identify(0, s.set("seat", "free")), s.get("seat"))
	s.want("!STALE", s.east, first.identify(1, s.set("seat", "held")))
}

func messageFromAFastClock(s *stage) {
	m := s.publishThrough(s.skewed(200 * time.Millisecond))
	s.want("ok", s.skewed(-30*time.Second), s.set("status", "cancelled"))
	callees := s.token
	s.token = m.headers[client.Header]
	s.want("ok", s.east, m.identify(0, s.set("status", "paid")))
	s.token += "." + callees
	s.want("cancelled", s.east, s.get("status"))
}

// The sender writes again at once, and the worker has read that.
func supersededMessage(s *stage) {
	s.want("ok", s.east, s.set("status", "booked"))
	m := s.publish()
	s.want("ok ok ok", s.east, s.set("note", "v"), s.set("status", "cancelled"), s.del("hold"))
	s.want("cancelled", s.west, s.get("status"))
	both := step{Op: "atomic", Keys: []string{s.key("ticket")}, Value: "issued", Key: s.key("status")}
	for _, write := range []step{s.set("status", "paid"), s.del("status"), s.set("hold", "12A"), both} {
		s.want("!STALE", s.west, m.identify(0, write))
	}
	s.want("ok cancelled,nil,nil,v", s.west, m.identify(0, s.set("other", "v")), s.mget("status", "hold", "ticket", "other"))
}

func messageFollowsItsSender(s *stage) {
	s.want("ok", s.skewed(200*time.Millisecond), s.set("status", "booked"))
	m := s.publish()
	s.want("ok paid", s.west, m.identify(0, s.set("status", "paid")), s.get("status"))
}

func oldMessage(s *stage) {
	m := s.publish()
	s.want("!INVALID", s.east, m.identify(1000, s.set("k", "v")))
	time.Sleep(500 * time.Millisecond) // longer than any stamp's lead
	s.want("!BADID", s.east, m.identify(0, s.setFor("k", "v", 100)))
	m.headers[client.MessageHeader] = "1@new"
	s.want("!INVALID", s.east, m.identify(0, s.set("k", "v")))
	m.headers[client.MessageHeader] = fmt.Sprint(time.Now().UnixMicro(), "-1") // as older clients made them
	unstamped := message{map[string]string{client.Header: s.token}}
	for _, write := range []step{s.set("k", "v"), s.del("k"), {Op: "atomic", Keys: []string{s.key("k")}, Key: s.key("other")}} {
		s.want("!BADID", s.east, m.identify(0, write))
		s.want("!BADID", s.east, unstamped.identify(0, write))
	}
	s.want("nil", s.east, s.get("k"))
}

// sealed returns a token of a later format, with a body of this size and the right checksum.
func sealed(size int) string {
	body := make([]byte, size)
	for i := range body {
		body[i] = byte(200 - 7*i)
	}
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(body, uint32(xxhash.Sum64(body))))
}

func damagedTokens(s *stage) {
	s.want("ok", s.east, s.set("k", "v"))
	for _, token := range []string{"garbage", s.token[:len(s.token)-1], "B" + s.token[1:], s.token + ".garbage", sealed(11)} {
		if status, body, _ := s.post("/run", []string{token}, encode(s.east, s.get("k"))); status != http.StatusBadRequest {
			s.Errorf("%s: got %d %q", token, status, body)
		}
	}
	var sizes []string
	for size := 12; size <= 128; size += 3 {
		sizes = append(sizes, sealed(size))
	}
	if status, body, _ := s.post("/run", sizes, encode(s.east, []step{}...)); status != http.StatusOK {
		s.Errorf("whole tokens got %d %q", status, body)
	}
}
