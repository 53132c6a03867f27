//go:build node

package conformance

import (
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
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

// The proxy passes TE on, so only the caller can tell that it has dropped a trailer.
func droppedTrailer(s *stage) {
	east := s.cluster.Client("us-east-1")
	callee, err := url.Parse(serve(s.T, wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "do")
		_ = http.NewResponseController(w).Flush()
		if r.URL.Path == "/late" {
			if err := east.Set(r.Context(), s.key("k"), []byte("late"), 0); err != nil {
				s.Error(err)
			}
		}
		_, _ = io.WriteString(w, "ne")
	}))))
	must(s.T, err)
	proxy := httputil.NewSingleHostReverseProxy(callee)
	proxy.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		response.Body, response.Trailer = io.NopCloser(strings.NewReader(string(body))), nil
		return err
	}
	// Clients remember the host, so it has a name that no other story's server will have.
	host := strings.Replace(serve(s.T, proxy), "127.0.0.1", "localhost", 1)
	for range 2 {
		late := encode(s.west, step{Op: "call", URL: host + "/late"}, s.get("k"))
		if _, body, _ := s.post("/run", []string{s.token}, late); strings.HasPrefix(body, "done") && !strings.Contains(body, "BADTOKEN") {
			s.Errorf("got %q", body)
		}
		s.want("done", s.west, step{Op: "call", URL: host + "/sound"})
	}
}
