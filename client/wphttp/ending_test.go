package wphttp_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wphttp"
)

// opaque is another middleware's writer, which can only flush.
type opaque struct {
	http.ResponseWriter
	http.Flusher
}

func TestRecoveryDoesNotMendAResponseThatIsBrokenOff(t *testing.T) {
	inner := wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "begun")
		_ = http.NewResponseController(w).Flush()
		sessiontest.Write(r.Context(), t, 1)
	}), "/")
	for _, http2 := range []bool{false, true} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			defer func() { _ = recover() }()
			if flusher, ok := w.(http.Flusher); ok && r.URL.Path == "/opaque" {
				w = opaque{w, flusher}
			}
			inner.ServeHTTP(w, r)
		}))
		server.EnableHTTP2 = http2
		server.StartTLS()
		for _, path := range []string{"/plain", "/opaque"} {
			if body, err := read(t.Context(), server.Client().Transport, server.URL+path); err == nil {
				t.Errorf("http2=%v %s: got %q whole", http2, path, body)
			}
		}
		server.Close()
	}
}
