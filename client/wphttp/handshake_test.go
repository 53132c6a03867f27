package wphttp_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// accepting answers a WebSocket's handshake by hand, in pieces.
func accepting(pieces ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		for _, piece := range slices.Concat([]string{"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\n"}, pieces, []string{"Upgrade: websocket\r\n\r\n"}) {
			_, _ = io.WriteString(conn, piece)
		}
	}
}

// cookiesOfAHandshake sends one as Chromium does, with no Sec-Fetch-Site.
func cookiesOfAHandshake(t *testing.T, handler http.Handler) string {
	request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, serve(t, wphttp.Handler(handler, "/")).URL, nil))
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Origin": {"https://shop.test"}, "Sec-Websocket-Key": {"k"}}
	response, err := http.DefaultTransport.RoundTrip(request)
	testutil.NoError(t, err)
	defer response.Body.Close()
	return strings.Join(response.Header["Set-Cookie"], "\n")
}

func TestBrowserGetsTheMarkOfARelayedWebSocket(t *testing.T) {
	backend := accepting("Padding: "+strings.Repeat("x", 5000)+"\r\n", client.Header+": new.open-0000000102\r\n")
	proxy := httputil.NewSingleHostReverseProxy(testutil.Must(url.Parse(serve(t, backend).URL)))
	for name, handler := range map[string]http.Handler{"a proxy": proxy, "a tunnel": backend} {
		if cookies := cookiesOfAHandshake(t, handler); !strings.Contains(cookies, "wp-stream.open-0000000102-c=") {
			t.Errorf("through %s, got %q", name, cookies)
		}
	}
}

func TestAWebSocketsCookieComesBackWithAnotherSitesPost(t *testing.T) {
	newFares(t)
	if cookies := cookiesOfAHandshake(t, accepting()); !strings.Contains(cookies, "SameSite=None") {
		t.Errorf("got %q", cookies)
	}
}

func TestASwitchWithoutATokenIsRefused(t *testing.T) {
	_, ctx := newFares(t)
	request := testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, serve(t, accepting()).URL, nil))
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}}
	response, err := wphttp.Transport{}.RoundTrip(request)
	if err == nil {
		_ = response.Body.Close()
	}
	if !errors.Is(err, client.ErrNoToken) {
		t.Errorf("got %v", err)
	}
}
