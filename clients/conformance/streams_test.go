//go:build node

package conformance

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// The stories here are about cache calls that follow a header.

var flush = step{Op: "flush"}

// meeting returns a step that gives "met" once the story has called meet, which waits for the step too.
func (s *stage) meeting() (wait step, meet func()) {
	met := make(chan struct{})
	url := serve(s.T, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		select {
		case met <- struct{}{}:
			_, _ = io.WriteString(w, "met")
		case <-s.Context().Done():
		}
	}))
	return step{Op: "wait", URL: url}, func() {
		select {
		case <-met:
		case <-s.Context().Done():
		}
	}
}

func (s *stage) read(ctx context.Context, cache *client.Client, key string) string {
	value, _, err := cache.Get(ctx, s.key(key))
	if err != nil {
		return err.Error()
	}
	return show(value)
}

func streamedResponse(s *stage) {
	west, ctx := s.cluster.Client("us-west-1"), client.WithSession(s.Context(), client.NewSession())
	wait, meet := s.meeting()
	// The mark names the east, so only a pin covers a callee's write in the west.
	inTheWest := step{Op: "call", URL: s.driver + "/run", Value: encode(s.west, s.set("k", "far"))}
	program := encode(s.east, s.get("k"), flush, wait, s.set("k", "late"), flush, wait, inTheWest, flush, wait)
	response, err := carrying.Do(testutil.Must(http.NewRequestWithContext(ctx, http.MethodPost, s.driver+"/run", strings.NewReader(program))))
	must(s.T, err)
	defer response.Body.Close()
	lines := bufio.NewReader(response.Body)
	for _, c := range []struct {
		line, value string
		reader      *client.Client
	}{{"nil\n", "nil", west}, {"met ok\n", "late", west}, {"met ok\n", "far", s.cluster.Client("us-east-1")}} {
		line, err := lines.ReadString('\n')
		if got := s.read(ctx, c.reader, "k"); line != c.line || got != c.value {
			s.Fatalf("after %q (%v) a read gave %q, want %q", line, err, got, c.value)
		}
		go meet()
	}
	if rest, err := io.ReadAll(lines); string(rest) != "met" || err != nil {
		s.Errorf("the stream ended with %q and %v", rest, err)
	}
}

func lateCallOfACallee(s *stage) {
	east := s.cluster.Client("us-east-1")
	wait, meet := s.meeting()
	callee := serve(s.T, wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/length" {
			w.Header().Set("Content-Length", "6")
		}
		for _, n := range []string{"1", "2", "3"} {
			if err := east.Set(r.Context(), s.key("k"), []byte(n), 0); err != nil {
				s.Error(err)
			}
			_, _ = io.WriteString(w, n+"\n")
			_ = http.NewResponseController(w).Flush()
			if r.URL.Path == "/slowly" {
				meet()
			}
		}
	})))
	s.want("1 met 2 met 3 met", s.west, step{Op: "listen", URL: callee + "/slowly", Steps: []step{s.get("k"), wait}})
	for _, path := range []string{"/stream", "/length"} {
		s.want("1\n2\n3\n 3", s.west, step{Op: "call", URL: callee + path}, s.get("k"))
	}
}

func streamedRequestIsSent(s *stage) {
	west := s.cluster.Client("us-west-1")
	wait, meet := s.meeting()
	callee := serve(s.T, wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for lines := bufio.NewScanner(r.Body); lines.Scan(); {
			if lines.Text() == "ok" {
				_, _ = io.WriteString(w, s.read(r.Context(), west, "k"))
				meet()
			}
		}
	})))
	s.want("12", s.east, step{Op: "upload", URL: callee, Steps: []step{s.set("k", "1"), wait, s.set("k", "2"), wait}})
}

func streamedRequestIsReceived(s *stage) {
	east, ctx := s.cluster.Client("us-east-1"), client.WithSession(s.Context(), client.NewSession())
	wait, meet := s.meeting()
	s.read(ctx, east, "k")
	body, out := io.Pipe()
	go func() {
		defer out.Close()
		for _, n := range []string{"1", "2"} {
			if err := east.Set(ctx, s.key("k"), []byte(n), 0); err != nil {
				_ = out.CloseWithError(err)
			}
			_, _ = io.WriteString(out, encode(s.west, s.get("k"), wait)+"\n")
			meet()
		}
	}()
	if got, err := send(ctx, carrying, http.MethodPost, s.driver+"/lines", body); string(got) != "1 met 2 met" {
		s.Errorf("got %q and %v", got, err)
	}
}

func streamedPage(s *stage) {
	b := s.browser()
	got := b.ask(http.MethodPost, s.east, s.get("k"), flush, s.set("k", "late"), flush, s.get("k"))
	if got.body != "nil\nok\nlate" {
		s.Fatalf("got %q", got.body)
	}
	ofStream := func(c *http.Cookie) bool {
		return strings.HasPrefix(c.Name, "wp-stream.open-") && strings.HasSuffix(c.Name, "-c") && c.MaxAge == 0
	}
	b.jar.SetCookies(b.site, got.cookies)
	b.send(http.MethodGet, "late", s.west, s.get("k"))()
	if kept := b.jar.Cookies(b.site); !slices.ContainsFunc(got.cookies, ofStream) || !slices.ContainsFunc(kept, ofStream) {
		s.Errorf("the browser got %v, and has kept %v", got.cookies, kept)
	}
	lost := s.relayTo(s.west[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.SYNC" {
			return []byte("-LOST as the story has it\r\n")
		}
		return pass()
	})
	b.send(http.MethodGet, "!LOST", lost, s.get("k"))()
	if kept := b.jar.Cookies(b.site); len(kept) > 0 {
		s.Errorf("after LOST the browser has %v", kept)
	}
}

// Each sync is held for longer than a client waits for a silent cache.
func syncBeforeARow(s *stage) {
	s.want("ok", s.east, s.set("k", "set"))
	mark := string(resptest.Dial(s.T, s.east[0]).Do("WP.PIN", "new").Text)
	marked := s.token + "." + mark
	read := s.load("k", func() string { return "loaded" })
	slow := s.relayWith(s.steadyWest[0], func(words []string) bool {
		if words[0] == "WP.SYNC" {
			time.Sleep(400 * time.Millisecond)
		}
		return true
	})
	s.token = marked
	s.want("set", slow, read)

	s.token = "new." + mark // the stream's header left before the Set
	s.want("!TRYAGAIN", s.refusing("TRYAGAIN", "WP.SYNC"), read)
}

func cookieDomain(s *stage) {
	b := s.browser()
	b.send(http.MethodPost, "ok", s.east, s.set("k", "1"))()
	b.site.Path = "/domain"
	got := b.ask(http.MethodPost, s.east, s.set("k", "2")).cookies
	if len(got) != 2 || slices.ContainsFunc(got, func(c *http.Cookie) bool { return c.Domain != "larkspur.test" }) {
		s.Errorf("got the cookies %v", got)
	}
}

func webhook(s *stage) {
	set, _ := s.another("us-east-1")
	for _, status := range []string{"held", "paid"} {
		set("k", status)
		s.want("ok "+status, s.west, step{Op: "sync"}, s.get("k"))
	}
}
