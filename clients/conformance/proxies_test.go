//go:build node

package conformance

import (
	"io"
	"net/http"
	"strings"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wphttp"
)

// A Node.js proxy replaces a browser's cookies only if the response has its name.
func senderComesBack(s *stage) {
	request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, s.driver+"/run", strings.NewReader(encode(s.east, s.get("k"))))
	must(s.T, err)
	request.Header.Set(client.Header, s.token)
	request.Header.Set("Waypoint-Sender", "proxy")
	response, err := http.DefaultClient.Do(request)
	must(s.T, err)
	defer response.Body.Close()
	if got := response.Header.Values("Waypoint-Sender"); len(got) != 1 || got[0] != "proxy" {
		s.Errorf("got %q", got)
	}
}

// A callee whose session moves on in mid-stream is broken off, unless the caller asks for trailers and gets them.
func lateCallOfACallee(s *stage) {
	east := s.cluster.Client("us-east-1")
	callee := serve(s.T, wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/length" {
			w.Header().Set("Content-Length", "4")
		}
		_, _ = io.WriteString(w, "do")
		_ = http.NewResponseController(w).Flush()
		if err := east.Set(r.Context(), s.key("k"), []byte(r.URL.Path), 0); err != nil {
			s.Error(err)
		}
		_, _ = io.WriteString(w, "ne")
	})))
	s.want("done /stream", s.west, step{Op: "call", URL: callee + "/stream"}, s.get("k"))
	if _, body, _ := s.post("/run", []string{s.token}, encode(s.west, step{Op: "call", URL: callee + "/length"})); strings.HasPrefix(body, "do") {
		s.Errorf("got %q", body)
	}
}
