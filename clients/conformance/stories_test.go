//go:build node

package conformance

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/client/wphttp"
)

var stories = []struct {
	name string
	tell func(*stage)
}{
	{"writes and deletes follow the token", writesFollowTheToken},
	{"an atomic write is seen whole", atomicWrite},
	{"a wide fan-out keeps the token short", wideFanOut},
	{"a watch hears of a change, and reads it", watchHearsAChange},
	{"a watch outlives its server", watchOutlivesItsServer},
	{"a fill is cached", patiently(fillIsCached)},
	{"a fill loses to a write that its miss did not see", patiently(fillLoses)},
	{"a standby's old row is refused", patiently(oldRowIsRefused)},
	{"a standby is used only if it reports a short lag", patiently(laggingStandby)},
	{"a group is invalidated in one call", patiently(groupIsInvalidated)},
	{"a load in a group replaces no Set", patiently(setInAGroup)},
	{"warming loses to concurrent writes", patiently(warmingLoses)},
	{"callers that miss together share a load", patiently(loadIsShared)},
	{"a cache that cannot judge a row leaves it to the primary", patiently(unjudgedRow)},
	{"every copy of a message's header counts", copiedHeader},
	{"a write succeeds although the merge after it fails", failedMerge},
	{"a merge does not put off the turn to the database", mergeBeforeAFallback},
	{"loads that race in two regions take no session back", patiently(racingLoads)},
	{"a racing load replaces a SetRow, and no other write", patiently(writeRacesLoad)},
	{"a write of a lower revision takes no session back", patiently(writeComesLate)},
	{"a row that the cache did not take is not followed by an older one", patiently(bypassedRow)},
	{"no fallback hides a value that the session has set or read", patiently(fallbackHidesNoSet)},
	{"no fallback hides a value that came before a load", patiently(setBeforeALoad)},
	{"no fallback hides a value that came before a delete", patiently(setBeforeADelete)},
	{"a row that the database lacked does not come back", patiently(absentRow)},
	{"an absence is cached, and ends as a row does", patiently(cachedAbsence)},
	{"a cached absence is judged as a row is", patiently(racingAbsence)},
	{"a full cache gives the primary's row", patiently(fullCache)},
	{"warming reads the primary", warmingReadsThePrimary},
	{"warming loses to a delete on a slow clock", warmingNeedsNoClocks},
	{"a warmed row with no revision is followed by no older one", patiently(warmingWithNoRevision)},
	{"warming replaces an invalidated row", patiently(warmingAgain)},
	{"a page takes one read and one query", patiently(pageOfRows)},
	{"a page falls back for the rows that the cache does not give", patiently(pageFallsBack)},
	{"callers that miss a page together share a query", patiently(pageIsShared)},
	{"an outage during a page leaves the token short", patiently(outageInAPage)},
	{"a slow loader keeps its lease and its TTL", patiently(slowLoader)},
	{"a load of over 5 s is shared", patiently(verySlowLoader)},
	{"a caller waits for another's load only until its own deadline", patiently(impatientCaller)},
	{"a user that may only read gets the row", patiently(readOnlyUser)},
	{"conditions, counters, hashes and sets follow the token", everyTypedCall},
	{"racing decisions give one hold, and lose no increment", racingDecisions},
	{"a resent decision happens once", resentDecision},
	{"a redelivered message's decision gets its first reply", redeliveredDecision},
	{"a decision keeps no row past its group, and no fallback hides one", patiently(decisionOnARow)},
	{"a task uses two clusters through one header", twoClusters},
	{"the token of another cluster is refused", wrongCluster},
	{"a redelivered message makes the same writes", redelivery},
	{"a task's later message beats its earlier one", messagesInOrder},
	{"a message loses to a callee's later write, whatever the clocks say", messageFromAFastClock},
	{"a message's write beats what its sender knew", messageFollowsItsSender},
	{"a message's write does not lose silently to one that its session has read", supersededMessage},
	{"a message's ID is refused with no stamp, or once its TTL has run out", oldMessage},
	{"a browser reads its own writes", browserReadsItsWrites},
	{"a slow response does not replace a browser's later token", overlappingRequests},
	{"a script's overlapping GETs take no browser back", overlappingScripts},
	{"a hundred overlapping requests lose nothing, and fit a proxy's limits", busyPage},
	{"a browser that may have dropped cookies is refused until they end", fullBrowser},
	{"a browser keeps its writes through overlapping responses and a pause", idleBrowser},
	{"a browser keeps its token through another site's POST", browserComesFromTheBank},
	{"a forged cookie does no harm", forgedCookies},
	{"a browser is not stuck after LOST", browserAfterLost},
	{"a token's checksum is checked on arrival", damagedTokens},
	{"only entry points go without a token", entryPoints},
	{"bad input gets its error", badInput},
	{"a callee's write comes back however it answers", calleesWritesComeBack},
	{"a caller sees a callee's writes at each line of its stream", lateCallOfACallee},
	{"a streamed response covers its late calls in any region", streamedResponse},
	{"a streamed request covers its late calls", streamedRequestIsSent},
	{"a service sees a caller's writes at each line of its request", streamedRequestIsReceived},
	{"a streamed page arrives whole, and its browser sees its writes", streamedPage},
	{"a slow or refused sync sends no call to the database", syncBeforeARow},
	{"cookies may be for a whole domain", cookieDomain},
	{"a task with no token sees every write after a sync", webhook},
	{"a proxy's name is sent back", senderComesBack},
	{"a response without a token is noticed", droppedToken},
	{"a resent write is the same write", resentWrite},
	{"a write whose TTL runs out does not return", lapsedWrite},
	{"a write that expires undelivered still replaces", lapsedWriteReplaces},
	{"an atomic write outlasts one of its TTLs", lapsedAtomic},
	{"an atomic write from a slow clock lives", atomicFromSlowClock},
	{"a TTL may be shorter than a round trip", briefTTL},
	{"a new ID is dated after the pause before it", renewalAfterPauses},
	{"a slow reading of the clock is not trusted", slowClock},
	{"refusals are retried or reported", refusals},
	{"a final refusal is not retried on another connection", finalRefusals},
	{"an error denies a write only if no copy can have landed", refusalsAfterACopy},
	{"a refused write waits for its other copy", refusalBesideACopy},
	{"a write that may have landed before a suspension takes no new ID", unseenSuspension},
	{"a session that is turned away is retried once", turnedAwayTwice},
	{"a reply of the wrong shape is not taken", misshapenReplies},
	{"a paused server is left", pausedServer},
	{"a silent connection is left", silentConnection},
	{"copies of large writes do not choke a slow link", slowLink},
	{"large writes leave a silent server", largeWritesLeave},
	{"large writes leave a silent server for a busy one", largeWritesLeaveForABusyServer},
	{"a slow server is left, and taken back", slowServer},
	{"a call on its way gets its answer", lateAnswer},
	{"a server with no room for a connection is left", fullServer},
	{"a call that its region cannot serve goes to one that can", callGoesAbroad},
	{"a client that starts on a far server comes home", startAbroad},
	{"a server on another machine is the first fallback", otherMachineFirst},
	{"a far machine does not pass a neighbour that is listed before it", neighbourBeforeFarMachine},
	{"a cut keeps a delete from other sessions, and only until it heals", patiently(deleteBehindACut)},
}

func writesFollowTheToken(s *stage) {
	s.want("ok ok ok ok", s.east, s.set("a", "1\r\né"), s.setFor("empty", "", 60_000), s.set("gone", "x"), s.del("gone"))
	s.want("1\r\né,,nil 1\r\né nil", s.west, s.mget("a", "empty", "gone"), s.get("a"), s.get("never"))
}

func atomicWrite(s *stage) {
	book := step{Op: "atomic", Keys: []string{s.key("fare"), s.key("hold")}, Value: "455", TTLMs: 60_000, Key: s.key("seat")}
	s.want("ok ok 455,455,nil", s.east, s.set("seat", "free"), book, s.mget("fare", "hold", "seat"))
	s.want("455 nil 455,455", s.west, s.get("hold"), s.get("seat"), s.mget("fare", "hold"))
}

func wideFanOut(s *stage) {
	var keys []string
	for i := range 300 {
		keys = append(keys, s.key(strconv.Itoa(i)))
	}
	s.want("ok", s.east, step{Op: "spread", Keys: keys})
	if parts := strings.Count(s.token, ".") + 1; parts > 8 {
		s.Errorf("the token has %d parts", parts)
	}
	s.want(strings.Join(keys, ","), s.west, step{Op: "mget", Keys: keys})
}

func (s *stage) load(key string, loader func() string) step {
	url := serve(s.T, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, loader()) }))
	return step{Op: "load", Key: s.key(key), URL: url, TTLMs: 60_000}
}

func fillIsCached(s *stage) {
	s.want("row", s.east, s.load("k", func() string { return "row" }))
	s.want("row", s.west, s.load("k", func() string { return "loaded twice" }))
}

func fillLoses(s *stage) {
	set, updater := s.another("us-west-1")
	s.want("old", s.east, s.load("k", func() string { set("k", "new"); return "old" }))
	s.token += "." + updater.Export()
	s.want("new", s.east, s.get("k"))
}

func entryPoints(s *stage) {
	for _, c := range []struct {
		path   string
		tokens []string
		want   int
	}{
		{"/enter", nil, http.StatusOK},
		{"/run", nil, http.StatusBadRequest},
		{"/run", []string{"new, new", "new"}, http.StatusOK},
		{"/enter", []string{""}, http.StatusBadRequest},
		{"/enter", []string{"new", "not a token"}, http.StatusBadRequest},
	} {
		status, body, token := s.post(c.path, c.tokens, encode(s.east, s.get("k")))
		if status != c.want || status == http.StatusOK && token == "" {
			s.Errorf("%v: got %d %q with the token %q", c, status, body, token)
		}
	}
}

func badInput(s *stage) {
	s.want("!INVALID", s.east, s.setFor("k", "v", -1))
	s.want("!INVALID", s.east, s.set("k", strings.Repeat("x", 4<<20+1)))
	s.want("!INVALID", s.east, step{Op: "mget", Keys: make([]string, 4097)})
	long := strings.Repeat("k", 4097)
	for _, op := range []string{"get", "set", "del", "load", "atomic"} {
		s.want("!INVALID", s.east, step{Op: op, Key: long, Keys: []string{}})
	}
	s.want("!INVALID", s.east, step{Op: "mget", Keys: []string{"k", long}})
	s.want("!INVALID", s.east, step{Op: "atomic", Keys: make([]string, 4096)})
	s.want("!INVALID", s.east, step{Op: "atomic", Keys: []string{"a", "b", "c"}, Value: strings.Repeat("x", 3<<19)})
	s.want("ok", s.east, s.set("k", strings.Repeat("x", 4<<20)))
}

func calleesWritesComeBack(s *stage) {
	east := s.cluster.Client("us-east-1")
	callee := serve(s.T, wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		how := r.URL.Path[1:]
		write := func() {
			if err := east.Set(r.Context(), s.key(how), []byte(how), 0); err != nil {
				s.Error(err)
			}
		}
		status, _ := strconv.Atoi(how)
		switch {
		case how == "target":
			_, _ = io.WriteString(w, "done")
		case how == "stream":
			_, _ = io.WriteString(w, "do")
			_ = http.NewResponseController(w).Flush()
			write()
			_, _ = io.WriteString(w, "ne")
		case status/100 == 3:
			write()
			http.Redirect(w, r, "/target", status)
		default:
			write()
			w.WriteHeader(status)
			_, _ = io.WriteString(w, "done")
		}
	})))
	for _, how := range []string{"200", "409", "500", "302", "303", "307", "stream", "stream"} {
		s.want("ok", s.east, s.del(how))
		s.want("done "+how, s.west, step{Op: "call", URL: callee + "/" + how}, s.get(how))
	}
	s.want("ok self", s.west, step{Op: "call", URL: s.driver + "/run", Value: encode(s.east, s.set("k", "self"))}, s.get("k"))
}

func droppedToken(s *stage) {
	plain := serve(s.T, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		status, _ := strconv.Atoi(r.URL.Path[1:])
		w.WriteHeader(status)
		_, _ = io.WriteString(w, "answer")
	}))
	s.want("answer !NOTOKEN", s.east, step{Op: "call", URL: plain + "/502"}, step{Op: "call", URL: plain + "/200"})
}

// The first copy lands and its reply is lost. Another session writes before the second comes.
func resentWrite(s *stage) {
	set, other := s.another("us-east-1")
	var copies atomic.Int32
	cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		reply := pass()
		if words[0] == "WP.SET" && copies.Add(1) == 1 {
			time.Sleep(100 * time.Millisecond) // more than the clients' clocks can differ by
			set("k", "later")
			return nil
		}
		return reply
	})
	s.want("ok", cache, s.set("k", "first"))
	s.token += "." + other.Export()
	s.want("later", s.east, s.get("k"))
	if copies.Load() < 2 {
		s.Error("the write was not sent again")
	}
}

func lapsedWrite(s *stage) {
	set, other := s.another("us-east-1")
	var copies atomic.Int32
	cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		reply := pass()
		if words[0] == "WP.SET" && copies.Add(1) == 1 {
			time.Sleep(600 * time.Millisecond) // the TTL runs out
			set("hold", "later")
			return []byte("-TRYAGAIN it may have taken effect\r\n")
		}
		return reply
	})
	s.want("ok", cache, s.setFor("hold", "first", 500))
	s.token += "." + other.Export()
	s.want("later", s.east, s.get("hold"))
}

func lapsedWriteReplaces(s *stage) {
	s.want("ok", s.east, s.set("hold", "old"))
	var copies atomic.Int32
	cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.SET" && copies.Add(1) == 1 {
			time.Sleep(600 * time.Millisecond)
			return []byte("-TRYAGAIN it may have taken effect\r\n")
		}
		return pass()
	})
	s.want("ok nil", cache, s.setFor("hold", "new", 500), s.get("hold"))
	s.want("nil", s.west, s.get("hold"))
}

func lapsedAtomic(s *stage) {
	s.want("ok ok", s.east, s.set("hold", "old"), s.set("offer", "open"))
	var copies, lateCopies atomic.Int32
	cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.ATOMIC" && copies.Add(1) == 1 {
			time.Sleep(600 * time.Millisecond)
		} else if !slices.Contains(words, "LATE") || lateCopies.Add(1) > 1 {
			return pass()
		}
		return []byte("-TRYAGAIN it may have taken effect\r\n")
	})
	hold := step{Op: "atomic", Key: s.key("offer"), Keys: []string{s.key("hold")}, Value: "new", TTLMs: 500}
	s.want("ok nil nil", cache, hold, s.get("hold"), s.get("offer"))
}

// The client reads the time just before that leaps by 50 s.
func atomicFromSlowClock(s *stage) {
	cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "TIME" {
			return fmt.Appendf(nil, "*2\r\n$10\r\n%d\r\n$1\r\n0\r\n", time.Now().Unix()-50)
		}
		return pass()
	})
	hold := step{Op: "atomic", Key: s.key("offer"), Keys: []string{s.key("hold")}, Value: "held", TTLMs: 40_000}
	s.want("ok held", cache, hold, s.get("hold"))
}

func briefTTL(s *stage) {
	s.want(strings.TrimSpace(strings.Repeat("ok ", 20)), s.east, slices.Repeat([]step{s.setFor("k", "v", 1)}, 20)...)
}

func renewalAfterPauses(s *stage) {
	var copies atomic.Int32
	cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.SET" && copies.Add(1) <= 7 { // by then each pause is far longer than the TTL
			return fmt.Appendf(nil, "-BADID as the story has it; server time %d\r\n", time.Now().UnixMicro())
		}
		return pass()
	})
	s.want("ok", cache, s.setFor("k", "v", 20))
}

// The write's ID is made between the slow reply and the write's arrival, however long that takes.
func slowClock(s *stage) {
	const stall = 1500 * time.Millisecond
	var answered time.Time
	var wrongAge atomic.Int64
	cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.DEL" {
			digits, _, _ := strings.Cut(words[len(words)-1], "-")
			micros, _ := strconv.ParseInt(digits, 10, 64)
			if made := time.UnixMicro(micros); answered.Sub(made) > stall/3 || time.Until(made) > stall/3 {
				wrongAge.Store(int64(time.Since(made)))
			}
		}
		reply := pass()
		if words[0] == "TIME" && answered.IsZero() {
			time.Sleep(stall)
			answered = time.Now()
		}
		return reply
	})
	s.want("ok", cache, s.del("k"))
	if age := time.Duration(wrongAge.Load()); age != 0 {
		s.Errorf("the write's ID was %v old", age)
	}
}

func refusals(s *stage) {
	for _, c := range []struct{ replies, want string }{
		{"TRYAGAIN BUSY CLUSTERDOWN", "ok"},
		{"OOM", "!OOM"},
		{"TRYAGAIN OOM", "!TRYAGAIN"}, // OOM would promise that nothing was written
		{"LOST", "!LOST"},
		{"BADTOKEN", "!BADTOKEN"},
	} {
		replies, first := strings.Fields(c.replies), []string(nil)
		final := len(replies) == 1
		cache, count := s.counting(s.east[0], func(words []string, pass func() []byte) []byte {
			if words[0] != "WP.SET" {
				return pass()
			}
			if words = withoutDeadline(words); first == nil {
				first = words
			} else if !slices.Equal(words, first) {
				s.Errorf("%v was sent again as %v", first, words)
			}
			if len(replies) == 0 {
				return pass()
			}
			reply := fmt.Appendf(nil, "-%s as the story has it\r\n", replies[0])
			if len(replies) > 1 || c.want == "ok" { // every copy of a write gets its final refusal
				replies = replies[1:]
			}
			return reply
		})
		s.want(c.want, cache, s.set("k", "v"))
		if tried := count("WP.SET", "k").onOneConnection; final && tried != 1 {
			s.Errorf("a write that got %s was tried %d times", c.replies, tried)
		}
	}
}

func pausedServer(s *stage) {
	only := []string{s.cluster.Node("us-east-1").Addr}
	s.want("ok", only, s.set("k", "before"))
	s.cluster.Fault("pause us-east-1")
	defer s.cluster.Fault("resume us-east-1")
	for i := range 20 {
		value := strconv.Itoa(i)
		s.want("ok "+value, only, s.set("k", value), s.get("k"))
	}
}
