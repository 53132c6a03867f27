//go:build node

package conformance

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func init() {
	addStory("a second fallback for a key ends a stream", secondFallback)
	addStory("what a sync leaves for other clusters ends no stream", markForOtherClusters)
	addStory("warming waits for its group's generation", warmingAfterRefusals)
	addStory("a script may return a long status", longStatus)
}

// stream returns all of a response, or the error that broke it off.
func (s *stage) stream(token, program string) (string, error) {
	request := testutil.Must(http.NewRequestWithContext(s.Context(), http.MethodPost, s.driver+"/run", strings.NewReader(program)))
	request.Header.Set(client.Header, token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func secondFallback(s *stage) {
	reader := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.FILL" || slices.Contains(words, "LEASE") {
			return resp.AppendError(nil, "NOPERM as the story has it")
		}
		return pass()
	})
	first, second := s.load("fare", func() string { return "480" }), s.load("fare", func() string { return "399" })
	if body, err := s.stream("new", encode(reader, first, flush, s.get("other"))); body != "480\nnil" || err != nil {
		s.Errorf("with one fallback, got %q and %v", body, err)
	}
	if body, err := s.stream("new", encode(reader, first, flush, second)); strings.Contains(body, "399") || err == nil {
		s.Errorf("with two, got %q and %v", body, err)
	}
}

func markForOtherClusters(s *stage) {
	once := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.SYNC" && strings.Contains(words[1], "open-but-") {
			return resp.AppendError(nil, "ERR this cluster has resolved that mark")
		}
		return pass()
	})
	program := encode([]string{"several", once[0]}, s.get("k"), flush, s.set("k", "v"), flush, s.get("k"))
	if body, err := s.stream("new.open", program); body != "nil\nok\nv" || err != nil {
		s.Errorf("got %q and %v", body, err)
	}
}

func warmingAfterRefusals(s *stage) {
	var refusals atomic.Int32
	group, patient := s.key("airline"), []string{"patient", s.east[0]}
	refusing := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if len(words) > 1 && strings.HasSuffix(words[1], group) && refusals.Add(1) <= 3 {
			return resp.AppendError(nil, "TRYAGAIN as the story has it")
		}
		return pass()
	})
	url := serve(s.T, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "warmed") }))
	s.want("cached", patient, s.row("fare", group, "cached 1", "cached 1"))
	s.want("1/0", refusing, step{Op: "warm", Keys: []string{s.key("fare")}, Group: group, URL: url})
	s.want("cached", patient, s.row("fare", group, "loaded 1", "loaded 1"))
}

func longStatus(s *stage) {
	quoted := strings.Repeat("x", 200_000)
	s.want(quoted, s.east, step{Op: "decide", Value: "eval", Key: s.key("k"), Args: []string{"return {ok=ARGV[1]}", quoted}})
}
