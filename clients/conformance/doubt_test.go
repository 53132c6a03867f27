//go:build node

package conformance

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/overload"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

const turnedAway = "BUSY " + overload.Reason

// The first copy lands and its reply is lost, and every other is refused.
func refusalsAfterACopy(s *stage) {
	fromMessage := s.set("k", "v")
	for refusal, want := range map[string]string{
		turnedAway: "!BUSY", "NOPERM": "!TRYAGAIN", "NOAUTH": "!TRYAGAIN", "ERR": "!TRYAGAIN", "BADTOKEN": "!TRYAGAIN", "OOM": "!TRYAGAIN",
	} {
		fromMessage.Headers = s.publish().headers
		for _, write := range []step{s.set("k", "v"), s.del("k"), {Op: "atomic", Key: s.key("k"), Keys: []string{}}, fromMessage} {
			var copies atomic.Int32
			cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
				switch {
				case !slices.Contains(words, "ID"):
					return pass()
				case copies.Add(1) > 1:
					return resp.AppendError(nil, refusal+" as the story has it")
				}
				pass()
				return nil
			})
			s.token = "new"
			s.want(want, cache, write)
		}
	}
}

// The first copy is slow, and the second is refused before it is answered.
func refusalBesideACopy(s *stage) {
	// A client waits 500 ms for the first. So it may give up only if a stall has made that answer late.
	const late = 250 * time.Millisecond
	for refusesFirst, want := range map[bool]string{false: "ok", true: "!NOPERM"} {
		var copies atomic.Int32
		var first, inTime atomic.Bool
		var began atomic.Pointer[time.Time]
		refused := make(chan struct{}, 64)
		cache := s.listen(&relay{server: s.steadyEast[0], admit: func(words []string) bool {
			if words[0] == "WP.SET" && copies.Add(1) == 1 {
				select {
				case <-refused:
				case <-s.Context().Done():
				}
				time.Sleep(20 * time.Millisecond)
				first.Store(true)
			}
			return true
		}, meddle: func(words []string, pass func() []byte) []byte {
			if words[0] != "WP.SET" {
				return pass()
			}
			if first.Swap(false) {
				defer func() { inTime.Store(time.Since(*began.Load()) < late) }()
				if !refusesFirst {
					return pass()
				}
			}
			refused <- struct{}{}
			return resp.AppendError(nil, "NOPERM as the story has it")
		}})
		s.want("nil", cache, s.get("warm-up"))
		began.Store(new(time.Now()))
		_, got, _ := s.post("/run", []string{"new"}, encode(cache, s.set("k", "v")))
		if took := time.Since(*began.Load()); got != want && (got != "!TRYAGAIN" || took < 2*late || inTime.Load()) {
			s.Errorf("got %q after %v, want %q", got, took, want)
		}
	}
}

// The first copy lands. Its reply is lost as the machine is suspended, and no local clock shows that.
func unseenSuspension(s *stage) {
	for away, ttlMs := range map[time.Duration]int{time.Hour: 0, 30 * time.Second: 10_000} {
		var first string
		cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
			text := strings.Join(withoutDeadline(words), " ")
			switch {
			case !slices.Contains(words, "ID"):
				return pass()
			case first == "":
				first = text
				pass()
				return nil
			case text != first:
				s.Errorf("%s was sent again as %s", first, text)
			}
			return fmt.Appendf(nil, "-BADID the ID is too old; server time %d\r\n", time.Now().Add(away).UnixMicro())
		})
		s.want("!BADID", cache, s.setFor("k", "v", ttlMs))
	}
}
