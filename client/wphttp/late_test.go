package wphttp_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// unwrapping is another middleware's writer, which leaves all else to http.ResponseController.
type unwrapping struct{ http.ResponseWriter }

func (u unwrapping) Unwrap() http.ResponseWriter { return u.ResponseWriter }

func TestFlushThroughAnotherWriterKeepsStatusAndToken(t *testing.T) {
	inner := carry(func(w http.ResponseWriter, r *http.Request) {
		sessiontest.Write(r.Context(), t, 1)
		w.WriteHeader(http.StatusPaymentRequired)
		if err := http.NewResponseController(w).Flush(); err != nil {
			t.Error(err)
		}
	})
	server := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { inner.ServeHTTP(unwrapping{w}, r) }))
	ctx := sessiontest.Begin(t)
	if got, _ := post(ctx, t, wphttp.Transport{}, server.URL); got.StatusCode != http.StatusPaymentRequired {
		t.Errorf("got %s", got.Status)
	}
	sessiontest.Want(ctx, t, 0, 1)
}

// dropTrailers is a proxy that takes none.
type dropTrailers struct{ http.RoundTripper }

func (d dropTrailers) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Del("Te")
	response, err := d.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	relayed := *response
	relayed.Trailer = nil
	return &relayed, nil
}

func read(ctx context.Context, transport http.RoundTripper, url string) (string, error) {
	response, err := transport.RoundTrip(testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, url, nil)))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func TestResponseFailsIfItsCallerWouldMissALateCall(t *testing.T) {
	file := filepath.Join(t.TempDir(), "long")
	testutil.NoError(t, os.WriteFile(file, []byte(long), 0o600))
	stream := func(name, value string) func(http.ResponseWriter, *http.Request, func()) {
		return func(w http.ResponseWriter, _ *http.Request, write func()) {
			w.Header().Set(name, value)
			_, _ = io.WriteString(w, long[:1])
			_ = http.NewResponseController(w).Flush()
			write()
			_, _ = io.WriteString(w, long[1:])
		}
	}
	for name, c := range map[string]struct {
		answer func(http.ResponseWriter, *http.Request, func())
		fails  string // for these callers
	}{
		"stream": {stream("Content-Type", "text/csv"), "proxy1 proxy2 browser1 browser2"},
		"length": {stream("Content-Length", strconv.Itoa(len(long))), "service1 proxy1 proxy2 browser1 browser2"},
		"events": {stream("Content-Type", "text/event-stream"), "proxy1 proxy2"},
		"public": {stream("Cache-Control", "public"), "proxy1 proxy2"},
		"file": {func(w http.ResponseWriter, r *http.Request, write func()) {
			http.ServeFile(w, r, file)
			write()
		}, "service1 proxy1 proxy2 browser1 browser2"},
		"complete": {func(w http.ResponseWriter, r *http.Request, write func()) {
			http.ServeFile(w, r, file)
			_ = http.NewResponseController(w).Flush()
			write()
		}, ""},
	} {
		for version := 1; version <= 2; version++ {
			server := httptest.NewUnstartedServer(wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				c.answer(w, r, func() {
					if r.URL.Path == "/true" {
						sessiontest.Write(r.Context(), t, 1)
					}
				})
			}), "/"))
			server.EnableHTTP2 = version == 2
			server.StartTLS()
			base := server.Client().Transport
			for caller, transport := range map[string]http.RoundTripper{
				"service": wphttp.Transport{Base: base}, "proxy": wphttp.Transport{Base: dropTrailers{base}}, "browser": base,
			} {
				for _, late := range []bool{false, true} {
					caller := fmt.Sprint(caller, version)
					body, err := read(sessiontest.Begin(t), transport, fmt.Sprint(server.URL, "/", late))
					if fails := late && strings.Contains(c.fails, caller); fails != (err != nil) || !fails && body != long {
						t.Errorf("%s to %s, late=%v: got %d bytes and %v", name, caller, late, len(body), err)
					}
				}
			}
			server.Close()
		}
	}
}

func TestLateCallResetsAConnectionOfHTTP10(t *testing.T) {
	server := serve(t, carry(func(w http.ResponseWriter, r *http.Request) {
		answers["in a stream"].answer(w, func() { sessiontest.Write(r.Context(), t, 1) })
	}))
	conn := testutil.Must(new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String()))
	defer conn.Close()
	_, _ = io.WriteString(conn, "GET / HTTP/1.0\r\nWaypoint-Token: new\r\nTE: trailers\r\n\r\n")
	if got, err := io.ReadAll(conn); err == nil {
		t.Errorf("got %q", got)
	}
}

func TestProxyWithoutTheContextForwardsNoOutdatedToken(t *testing.T) {
	upstream := serve(t, carry(func(http.ResponseWriter, *http.Request) {}))
	gateway := serve(t, carry(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/write" {
			sessiontest.Write(r.Context(), t, 1)
		}
		if _, err := client.Extract(r.Context(), r.Header); err != nil {
			t.Error(err)
		}
		out := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, upstream.URL, nil))
		out.Header = r.Header.Clone()
		response, err := http.DefaultClient.Do(out)
		if err != nil {
			t.Error(err)
			return
		}
		defer response.Body.Close()
		w.WriteHeader(response.StatusCode)
	}))
	for path, status := range map[string]int{"/pass": http.StatusOK, "/write": http.StatusBadRequest} {
		if got, _ := post(sessiontest.Begin(t), t, wphttp.Transport{}, gateway.URL+path); got.StatusCode != status {
			t.Errorf("%s got %s", path, got.Status)
		}
	}
}

func TestTransportJoinsAGivenToken(t *testing.T) {
	stored := client.NewSession()
	sessiontest.Write(client.WithSession(t.Context(), stored), t, 1)
	server := serve(t, carry(func(_ http.ResponseWriter, r *http.Request) { sessiontest.Want(r.Context(), t, 0, 1) }))
	request := testutil.Must(http.NewRequestWithContext(sessiontest.Begin(t), http.MethodGet, server.URL, nil))
	request.Header.Set(client.Header, stored.Export())
	response, err := wphttp.Transport{}.RoundTrip(request)
	testutil.NoError(t, err)
	_ = response.Body.Close()
}
