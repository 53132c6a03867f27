package wphttp_test

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/client/wptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// fares is a fake cache with one key.
type fares struct {
	*wptest.Fake
	t *testing.T
}

func newFares(t *testing.T) (fares, context.Context) {
	return fares{wptest.New(t), t}, client.WithSession(t.Context(), client.NewSession())
}

func (f fares) set(ctx context.Context, fare string) {
	if err := f.Set(ctx, "fare", []byte(fare), 0); err != nil {
		f.t.Error(err)
	}
}

func (f fares) want(ctx context.Context, fare string) {
	f.t.Helper()
	if got, _, err := f.Get(ctx, "fare"); string(got) != fare || err != nil {
		f.t.Errorf("got %q and %v, want %q", got, err, fare)
	}
}

func TestAStreamsWritesComeBackThroughEveryLayer(t *testing.T) {
	for name, layer := range layers {
		for protocol, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
			t.Run(name+"/"+protocol, func(t *testing.T) {
				cache, ctx := newFares(t)
				begun := make(chan struct{})
				server := httptest.NewUnstartedServer(layer(t, carry(func(w http.ResponseWriter, r *http.Request) {
					_ = http.NewResponseController(w).Flush()
					<-begun
					cache.set(r.Context(), "399")
				})))
				server.EnableHTTP2 = http2
				server.StartTLS()
				defer server.Close()
				request := testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil))
				response, err := wphttp.Transport{Base: server.Client().Transport}.RoundTrip(request)
				cache.want(ctx, "")
				close(begun)
				testutil.NoError(t, err)
				defer response.Body.Close()
				testutil.Must(io.ReadAll(response.Body))
				cache.want(ctx, "399")
			})
		}
	}
}

func TestEachEndOfAWebSocketSeesTheOthersWrites(t *testing.T) {
	cache, ctx := newFares(t)
	server := serve(t, wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, buffers, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		for lines := bufio.NewScanner(buffers); lines.Scan(); {
			cache.want(r.Context(), lines.Text())
			cache.set(r.Context(), lines.Text()+" agreed")
			_, _ = io.WriteString(conn, "\n")
		}
	}), "/"))
	request := testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil))
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}}
	response, err := wphttp.Transport{}.RoundTrip(request)
	testutil.NoError(t, err)
	defer response.Body.Close()
	for _, fare := range []string{"480", "399"} {
		cache.set(ctx, fare)
		testutil.Must(io.WriteString(response.Body.(io.Writer), fare+"\n"))
		testutil.Must(io.ReadFull(response.Body, make([]byte, 1)))
		cache.want(ctx, fare+" agreed")
	}
	forBrowser, err := http.DefaultTransport.RoundTrip(request)
	testutil.NoError(t, err)
	defer forBrowser.Body.Close()
	if cookie := forBrowser.Header.Get("Set-Cookie"); !strings.HasPrefix(cookie, "wp-stream.") {
		t.Errorf("a browser got the cookie %q", cookie)
	}
}

func TestLongFileArrivesThoughItIsCachedAfterwards(t *testing.T) {
	cache, ctx := newFares(t)
	file := filepath.Join(t.TempDir(), "ticket")
	testutil.NoError(t, os.WriteFile(file, []byte(long), 0o600))
	server := serve(t, carry(func(w http.ResponseWriter, r *http.Request) {
		http.ServeFile(w, r, file)
		cache.set(context.WithoutCancel(r.Context()), "480")
	}))
	if body, err := read(ctx, wphttp.Transport{}, server.URL); body != long || err != nil {
		t.Errorf("got %d bytes and %v", len(body), err)
	}
}

func TestOnlySyncShowsTheWritesOfACalleeWhoseAnswerWasLost(t *testing.T) {
	cache, ctx := newFares(t)
	gateway := serve(t, proxyTo(t, carry(func(_ http.ResponseWriter, r *http.Request) {
		cache.set(r.Context(), "480")
		panic(http.ErrAbortHandler)
	}), nil))
	if got, _ := post(ctx, t, wphttp.Transport{}, gateway.URL); got.StatusCode != http.StatusBadGateway {
		t.Errorf("got %s", got.Status)
	}
	cache.want(ctx, "")
	testutil.NoError(t, cache.Sync(ctx))
	cache.want(ctx, "480")
}
