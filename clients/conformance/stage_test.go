//go:build node

package conformance

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

func TestEveryClientPassesEveryStory(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	second := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	refusedIn := map[string]int{}
	for _, name := range slices.Sorted(maps.Keys(drivers)) {
		t.Run(name, func(t *testing.T) {
			for _, story := range tellAll(t, cluster, second, drivers[name](t), nil) {
				refusedIn[story]++
			}
		})
	}
	// A stall can cause a refusal, but not in the same story with every client.
	for story, tellings := range refusedIn {
		if tellings == len(drivers) {
			t.Errorf("a sound server gave every client TRYAGAIN in %q", story)
		}
	}
}

// tellAll tells a driver every story but those left out, and returns the names of those in which steady relays hid refusals.
func tellAll(t *testing.T, cluster, second *devtest.Cluster, driver string, leftOut []string) (refused []string) {
	east, west := cluster.Node("us-east-2").Addr, cluster.Node("us-west-2").Addr
	hidden := new(atomic.Int64)
	steady := func(server string) []string {
		return (&stage{T: t}).listen(&relay{server: server, steady: true, hidden: hidden, meddle: passOn})
	}
	steadyEast, steadyWest := steady(east), steady(west)
	for _, story := range stories {
		if slices.Contains(leftOut, story.name) {
			continue
		}
		t.Run(story.name, func(t *testing.T) {
			story.tell(&stage{
				T: t, cluster: cluster, second: second, driver: driver, token: "new",
				east: []string{east}, west: []string{west}, steadyEast: steadyEast, steadyWest: steadyWest, hidden: hidden,
			})
			if n := hidden.Swap(0); n > 0 {
				t.Logf("steady relays hid %d refusals", n)
				refused = append(refused, story.name)
			}
		})
	}
	return refused
}

// stage is one story's task, which calls one driver. The regions are 32 ms apart,
// so a read in the west is stale unless its token covers a write in the east.
type stage struct {
	*testing.T
	cluster    *devtest.Cluster
	second     *devtest.Cluster // another cluster, with the same regions
	driver     string
	east, west []string
	token      string
	// The rest is for stalls_test.go. Kind goes before the addresses of the story's clients.
	kind, steadyEast, steadyWest []string
	hidden                       *atomic.Int64
}

// key returns a key that no other story uses.
func (s *stage) key(name string) string { return s.Name() + ":" + name }

func (s *stage) get(key string) step        { return step{Op: "get", Key: s.key(key)} }
func (s *stage) del(key string) step        { return step{Op: "del", Key: s.key(key)} }
func (s *stage) set(key, value string) step { return step{Op: "set", Key: s.key(key), Value: value} }

func (s *stage) setFor(key, value string, ttlMs int) step {
	return step{Op: "set", Key: s.key(key), Value: value, TTLMs: ttlMs}
}

func (s *stage) mget(keys ...string) step {
	read := step{Op: "mget"}
	for _, key := range keys {
		read.Keys = append(read.Keys, s.key(key))
	}
	return read
}

func encode(cache []string, steps ...step) string {
	text, _ := json.Marshal(program{Cache: cache, Steps: steps}) // it holds only strings and numbers
	return string(text)
}

// homes has, by prefix, what gives that a home once.
var homes sync.Map

// encode also gives the story's keys a home in the east, ahead of its first decision.
func (s *stage) encode(cache []string, steps ...step) string {
	if s.cluster != nil && slices.ContainsFunc(steps, func(each step) bool { return each.Op == "decide" }) {
		home, _ := homes.LoadOrStore(s.key(""), sync.OnceFunc(func() { s.cluster.Home("set", s.key(""), "us-east") }))
		home.(func())()
	}
	return encode(slices.Concat(s.kind, cache), steps...)
}

// want runs steps in the task's session, and requires these results.
func (s *stage) want(results string, cache []string, steps ...step) {
	s.Helper()
	status, body, token := s.post("/run", []string{s.token}, s.encode(cache, steps...))
	if status != http.StatusOK || body != results {
		s.Fatalf("got %d %.300q, want %.300q", status, body, results)
	}
	s.token = token
}

func (s *stage) post(path string, tokens []string, program string) (status int, body, token string) {
	s.Helper()
	request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, s.driver+path, strings.NewReader(program))
	must(s.T, err)
	request.Header[http.CanonicalHeaderKey(client.Header)] = tokens
	response, err := http.DefaultClient.Do(request)
	must(s.T, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(s.T, err)
	tokens = response.Header.Values(client.Header)
	return response.StatusCode, string(text), strings.Join(tokens, ".")
}

// another returns a function that sets a key in a session of its own, and the session.
func (s *stage) another(node string) (set func(key, value string), session *client.Session) {
	cache, session := s.cluster.Client(node), client.NewSession()
	return func(key, value string) {
		if err := cache.Set(client.WithSession(s.Context(), session), s.key(key), []byte(value), 0); err != nil {
			s.Error(err)
		}
	}, session
}
