//go:build node

package conformance

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// row reads a key whose copies in the database are these, each as "value revision".
func (s *stage) row(key, group, standby, primary string) step {
	url := serve(s.T, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, map[string]string{"/any": standby, "/primary": primary}[r.URL.Path])
	}))
	return step{Op: "row", Key: s.key(key), Group: group, URL: url, TTLMs: 60_000}
}

func (s step) lag(context.Context) (time.Duration, error) {
	if s.LagMs < 0 {
		return 0, io.ErrUnexpectedEOF
	}
	return time.Duration(s.LagMs) * time.Millisecond, nil
}

func laggingStandby(s *stage) {
	for lagMs, from := range map[int]string{0: "standby", 29_999: "standby", 30_000: "primary", 70_000: "primary", -1: "primary"} {
		key := strconv.Itoa(lagMs)
		read := s.row(key, "", "standby 1", "primary 2")
		read.LagMs = lagMs
		s.want(from+" "+from, s.east, read, s.get(key))
	}
}

func oldRowIsRefused(s *stage) {
	s.want("old ok", s.east, s.row("k", "", "old 1", "unasked 1"), step{Op: "del", Key: s.key("k"), Revision: 2})
	s.want("!STALE", s.west, s.row("k", "", "old 1", "old 1"))
	s.want("new new", s.west, s.row("k", "", "old 1", "new 2"), s.get("k"))
}

func groupIsInvalidated(s *stage) {
	group, other := s.key("group"), s.key("other")
	s.want("old old", s.east, s.row("a", group, "old 1", "old 1"), s.row("b", other, "old 1", "old 1"))
	s.want("old ok", s.east, s.row("a", group, "twice 1", "twice 1"), step{Op: "invalidate", Group: group})
	s.want("new old", s.west, s.row("a", group, "old 1", "new 2"), s.row("b", other, "twice 1", "twice 1"))
	s.want("ok new", s.east, s.del("b"), s.row("b", other, "old 1", "new 2"))
}

func setInAGroup(s *stage) {
	group := s.key("group")
	read, invalidate := s.row("k", group, "loaded 1", "loaded 1"), step{Op: "invalidate", Group: group}
	s.want("ok first first", s.east, s.set("k", "first"), read, s.get("k"))
	s.want("ok loaded ok second", s.west, s.del("k"), read, s.set("k", "second"), read)
	warm := step{Op: "warm", Keys: []string{read.Key}, Group: group, URL: read.URL}
	s.want("ok 1/0 second second", s.east, invalidate, warm, read, s.get("k"))
	s.token += "." + token.BypassOf([]byte(read.Key))
	s.want("second ok third", s.west, read, step{Op: "atomic", Key: s.key("other"), Keys: warm.Keys, Value: "third"}, read)
	current, _, err := s.cluster.Client("us-east-1").Get(client.WithSession(s.Context(), testutil.Must(client.Import(s.token))), keyspace.GroupPrefix+group)
	must(s.T, err)
	for _, bypassed := range []bool{true, false} { // only the second reads with WP.ROWS
		if !bypassed {
			t := testutil.Must(token.Parse([]byte(s.token)))
			t.Bypass = token.Bypass{}
			s.token = t.String()
		}
		for _, value := range []string{"1700000000000000-0123456789abcdef:set", string(current) + "set"} {
			s.want("ok "+value+" "+value, s.east, s.set("k", value), read, s.get("k"))
		}
	}
	// A fill with no group is no Set.
	s.want("alone grouped", s.east, s.row("moved", "", "alone 1", "alone 1"), s.row("moved", group, "grouped 1", "grouped 1"))
}

func unjudgedRow(s *stage) {
	for _, refused := range []string{"WP.ROWS", "WP.FILL"} {
		s.want("new", s.refusing("TRYAGAIN", refused), s.row(refused, "", "old 1", "new 2"))
	}
}

// The row changes from 480 to 399 while the east's loader waits, and after the west's has read it.
func racingLoads(s *stage) {
	east, west := s.cluster.Client("us-east-1"), s.cluster.Client("us-west-1")
	for i := range 8 {
		key, deletes := strconv.Itoa(i), i%2 == 0
		quote := s.load(key, func() string {
			_, err := west.GetOrLoad(s.newTask(), s.key(key), 0, func(context.Context) ([]byte, error) { return []byte("480"), nil })
			if err == nil && deletes {
				err = east.Del(s.newTask(), s.key(key))
			}
			if err != nil {
				s.Error(err)
			}
			return "399"
		})
		s.want("nil 399", s.east, s.get(key), quote)
		charge := s.load(key, func() string { return "399" })
		s.want("399", s.west, charge)
		s.want("399", s.east, charge)
	}
}

func (s *stage) newTask() context.Context {
	return client.WithSession(s.Context(), client.NewSession())
}

// refusing returns a client of the east that gets one error for all commands of some names.
func (s *stage) refusing(refusal string, names ...string) []string {
	return s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if slices.Contains(names, words[0]) {
			return []byte("-" + refusal + " as the story has it\r\n")
		}
		return pass()
	})
}

// Each row has changed, and its delete has yet to come. No revision tells the two apart.
func bypassedRow(s *stage) {
	s.want("kept", s.west, s.row("kept", "", "kept 1", "kept 1"))
	down := s.refusing("TRYAGAIN", "WP.ROWS", "WP.LOAD")
	for i, group := range []string{"", s.key("group")} {
		key := s.keyApartFrom("kept", "fare"+group)
		s.want("480", s.west, s.row(key, group, "480 1", "480 1"))
		s.want("399", down, s.row(key, group, "480 1", "399 1"))
		s.want("399", s.west, s.row(key, group, "480 1", "399 1"))
		s.want("399 kept", s.east, s.row(key, group, "480 1", "399 1"), s.row("kept", "", "loaded 1", "loaded 1"))
		s.want(strconv.Itoa(i+1), down, step{Op: "fallbacks"})
		if len(s.token) > 171 || strings.Contains(s.token, ".") {
			s.Errorf("the token is %s", s.token)
		}
	}

	s.token = "new"
	s.want("399", s.refusing("OOM", "WP.FILL"), s.row("full", "", "399 1", "399 1"))
	given := s.token
	s.token = "new"
	s.want("480", s.west, s.row("full", "", "480 1", "399 1"))
	s.token += "." + given
	s.want("399", s.west, s.row("full", "", "480 1", "399 1"))
}

// Each request has only the token of the one before.
func fallbackHidesNoSet(s *stage) {
	down, group := s.refusing("TRYAGAIN", "WP.ROWS", "WP.LOAD"), s.key("group")
	quote := s.row("fare", "", "480 1", "480 1")
	s.want("480 480 30 ok ok", s.east, quote, s.get("fare"), s.row("tax", group, "30 1", "30 1"), s.del("fare"), step{Op: "invalidate", Group: group})
	onlyRows := s.token
	s.want("480", down, quote)

	s.token = onlyRows
	s.want("ok", s.east, s.set("fare", "399"))
	s.want("!TRYAGAIN", down, quote)
	var refusals atomic.Int32
	s.want("399", s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.ROWS" && refusals.Add(1) <= 3 {
			return []byte("-TRYAGAIN as the story has it\r\n")
		}
		return pass()
	}), quote)

	s.cluster.AwaitVisible(s.T, s.token)
	s.token = onlyRows
	s.want("399", s.west, quote)
	s.token += "." + onlyRows
	s.want("!TRYAGAIN", down, quote)

	// No server sees this token, which is of the longest kind.
	full := token.Token{Labelled: true, Cluster: 1, Now: 1 << 40, Era: 1 << 14, Bypass: token.Bypass{Keys: 1, At: 5}, Restart: 9, Before: stamp.Vector{1, 0, 2}}
	for want, values := range map[string]bool{"480": false, "!BADTOKEN": true} {
		refusals.Store(0)
		full.Values = values
		s.token = full.String()
		s.want(want, s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
			if words[0] != "WP.LOAD" && words[0] != "WP.ROWS" {
				return pass()
			} else if values && refusals.Add(1) > 3 {
				return []byte("-BADTOKEN as the story has it\r\n")
			}
			return []byte("-TRYAGAIN as the story has it\r\n")
		}), quote)
	}
}

func setBeforeALoad(s *stage) {
	s.want("ok 30", s.east, s.set("fare", "399"), s.row("tax", "", "30 1", "30 1"))
	s.meetTaxAndQuote()
}

func setBeforeADelete(s *stage) {
	s.want("ok ok", s.east, s.set("fare", "399"), s.del("tax"))
	s.meetTaxAndQuote()
}

// meetTaxAndQuote is a new session that reads only a row, and so has the fare's Set in its past.
func (s *stage) meetTaxAndQuote() {
	s.cluster.AwaitVisible(s.T, s.token)
	s.token = token.New
	quote := s.row("fare", "", "480 1", "480 1")
	s.want("30", s.west, s.row("tax", "", "30 1", "30 1"))
	s.want("!TRYAGAIN", s.refusing("TRYAGAIN", "WP.ROWS", "WP.LOAD"), quote)
	s.want("399", s.west, quote)
}

// keyApartFrom returns a name whose key a bypass can tell from that of other.
func (s *stage) keyApartFrom(other, name string) string {
	for token.BypassOf([]byte(s.key(name))) == token.BypassOf([]byte(s.key(other))) {
		name += "+"
	}
	return name
}

func readOnlyUser(s *stage) {
	reader := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.FILL" || slices.Contains(words, "LEASE") || slices.Contains(words, s.key("secret")) {
			return []byte("-NOPERM as the story has it\r\n")
		}
		return pass()
	})
	absent := s.keyApartFrom("cached", "absent")
	s.want("cached", s.east, s.row("cached", "", "cached 1", "cached 1"))
	s.want("399 nil cached 1", reader, s.row(absent, "", "480 1", "399 2"), s.get(absent), s.row("cached", "", "loaded 1", "loaded 1"), step{Op: "fallbacks"})
	s.want("399", s.west, s.row(absent, "", "480 1", "399 2"))
	s.want("399", reader, s.row("grouped", s.key("group"), "480 1", "399 2"))
	s.want("!NOPERM", reader, s.row("secret", "", "480 1", "399 2"))
}

// The row has gone from 480 to 399, and the first change's write comes while 399 is being loaded.
func writeRacesLoad(s *stage) {
	writes := map[string]func(context.Context, *client.Client, string) error{
		"set": func(ctx context.Context, c *client.Client, key string) error {
			return c.Set(ctx, key, []byte("480"), 0)
		},
		"row": func(ctx context.Context, c *client.Client, key string) error {
			return c.SetRow(ctx, key, []byte("480"), 0, 1)
		},
		"atomic": func(ctx context.Context, c *client.Client, key string) error {
			return c.Atomic(ctx, client.Change{Key: key, Value: []byte("480")}, client.Change{Key: key + "+", Value: []byte("480")})
		},
	}
	for _, node := range []string{"us-east-1", "us-west-1"} {
		cache := s.cluster.Client(node)
		for name, write := range writes {
			key, writer := name+node, client.NewSession()
			s.want("399", s.east, s.load(key, func() string {
				if err := write(client.WithSession(s.Context(), writer), cache, s.key(key)); err != nil {
					s.Error(err)
				}
				return "399"
			}))
			s.token += "." + writer.Export()
			kept := "480"
			if name == "row" {
				kept = "399"
			}
			s.want("480 "+kept, s.west, s.get(key), s.row(key, "", "350 3", "399 3"))
			s.want(kept, s.east, s.row(key, "", "loaded 3", "loaded 3"))
		}
	}
}

func writeComesLate(s *stage) {
	east := s.cluster.Client("us-east-1")
	setRowAfter := func(past, value string, revision int64) {
		writer := testutil.Must(client.Import(past))
		must(s.T, east.SetRow(client.WithSession(s.Context(), writer), s.key("k"), []byte(value), 0, revision))
		s.token += "." + writer.Export()
	}
	setRow := func(value string, revision int64) { setRowAfter(token.New, value, revision) }
	s.want("399", s.east, s.row("k", "", "399 2", "399 2"))
	setRow("480", 1)
	s.want("480 399", s.west, s.get("k"), s.row("k", "", "480 1", "399 2"))
	setRowAfter(s.token, "410", 3) // or it might race the fill of a moment ago, and be loaded again
	s.want("410 loaded loaded", s.west, s.get("k"), s.row("k", "", "standby 3", "loaded 3"), s.row("k", "", "twice 3", "twice 3"))
	s.want("ok 420", s.east, s.set("k", "420"), s.row("k", "", "loaded 3", "loaded 3"))
	// The row of that Set may have had any revision.
	setRowAfter(s.token, "455", 5) // or only clocks would order the two
	s.want("455 primary", s.west, s.get("k"), s.row("k", "", "standby 5", "primary 5"))
	setRow("440", 4)
	s.want("455", s.east, s.row("k", "", "440 4", "455 5"))
}

const eastRegion = 0 // it founded the cluster

func timeInEast(text string) stamp.Time {
	t := testutil.Must(token.Parse([]byte(text)))
	return t.Past()[eastRegion]
}

// A delete cannot reach a region that is cut off, and no standby there has heard of it.
func deleteBehindACut(s *stage) {
	bystander := *s
	inNewSession := func(read step) (body string) {
		_, body, bystander.token = s.post("/run", []string{token.New}, s.encode(s.west, read))
		return body
	}
	s.want("30 400", s.east, s.row("tax", "", "30 1", "30 1"), s.row("fare", "", "400 1", "400 1"))
	filled := timeInEast(s.token)
	s.cluster.AwaitVisible(s.T, s.token)
	s.cluster.Fault("cut us-east")
	defer s.cluster.Fault("heal")
	s.want("ok ok", s.east, step{Op: "del", Key: s.key("tax"), Revision: 2}, step{Op: "del", Key: s.key("fare"), Revision: 2})
	read := s.row("fare", "", "400 1", "455 2")
	s.want("455", []string{s.cluster.Node("us-west-2").Addr}, read) // it must hear the refusal
	if got := inNewSession(s.get("fare")); got != "400" {
		s.Errorf("a session that crosses no cut got %s", got)
	}
	s.cluster.Fault("heal")
	testutil.Eventually(s.T, "the delete arrives", func() bool { return inNewSession(s.get("fare")) == "nil" })
	bystander.want("35", s.west, s.row("tax", "", "30 1", "35 2"))
	s.cluster.AwaitVisible(s.T, s.token)
	// A miss's token is what protects the load that follows, at a node that is behind.
	for _, command := range []string{"WP.GET", "WP.ROWS"} {
		miss := resptest.Dial(s.T, s.west[0]).Do(command, s.key("fare"), token.New)
		if len(miss.Elems) == 0 || timeInEast(string(miss.Elems[0].Text)) <= filled {
			s.Errorf("%s gave %s, and no token that has the delete", command, resptest.Text(miss))
		}
	}
	if got := inNewSession(read); got != "455" {
		s.Errorf("after the healing, a new session got %s", got)
	}
}

// Some clients have a server merge a session's many branches before a call. A slow machine
// makes fewer attempts, so counting them needs no limit of time.
func mergeBeforeAFallback(s *stage) {
	var branches []string
	for i := range 9 {
		session := client.NewSession()
		must(s.T, s.cluster.Client("us-east-1").Del(client.WithSession(s.Context(), session), s.key(strconv.Itoa(i))))
		branches = append(branches, session.Export())
	}
	s.token = strings.Join(branches, ".")
	var merges atomic.Int32
	down := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.MERGE" {
			merges.Add(1)
		} else if words[0] != "WP.ROWS" && words[0] != "WP.LOAD" {
			return pass()
		}
		return []byte("-TRYAGAIN as the story has it\r\n")
	})
	s.want("455", down, s.row("fare", "", "400 1", "455 2"))
	if merges.Load() > 8 { // two are usual, and a call's whole timeout has room for twelve
		s.Errorf("the merge was tried %d times before the turn to the database", merges.Load())
	}
}
