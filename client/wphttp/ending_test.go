package wphttp_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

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

func TestBrokenHTTP10HasNoEnd(t *testing.T) {
	for network, addr := range map[string]string{"tcp": "127.0.0.1:0", "unix": filepath.Join(t.TempDir(), "s")} {
		listener, err := new(net.ListenConfig).Listen(t.Context(), network, addr)
		if err != nil {
			t.Fatal(err)
		}
		server := &httptest.Server{Listener: listener, Config: &http.Server{ReadHeaderTimeout: time.Hour, Handler: wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(w).Flush()
			sessiontest.Write(r.Context(), t, 1)
		}), "/")}}
		server.Start()
		conn, err := new(net.Dialer).DialContext(t.Context(), network, listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
		if _, err = conn.Read(make([]byte, 1)); err == nil {
			_ = conn.SetReadDeadline(time.Now().Add(200 * time.Millisecond)) // a stall can only hide an end
			_, err = io.ReadAll(conn)
		}
		if !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the body ended with %v", network, err)
		}
		_ = conn.Close()
		server.Close()
	}
}
