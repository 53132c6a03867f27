package wphttp_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wphttp"
)

func TestOnlyASharedResponseLacksTheCookie(t *testing.T) {
	for request, shared := range map[string]bool{
		"GET public": true, "GET max-age=0, s-maxage=60": true,
		"GET public, max-age=0": false, "GET public, no-store": false, "POST public, max-age=60": false,
	} {
		method, control, _ := strings.Cut(request, " ")
		w := httptest.NewRecorder()
		wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			sessiontest.Write(r.Context(), t, 1)
			w.Header().Set("Cache-Control", control)
		}), "/").ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), method, "/", nil))
		if cookie := w.Header().Get("Set-Cookie"); (cookie == "") != shared {
			t.Errorf("%s: got the cookie %q", request, cookie)
		}
	}
}

func TestResponseThatOnlyACDNKeepsLacksTheCookie(t *testing.T) {
	for _, c := range []struct {
		control, name, value string
		shared               bool
	}{
		{"public, max-age=0", "CDN-Cache-Control", "max-age=60", true},
		{"public, no-cache", "Surrogate-Control", "max-age=60", true},
		{"public, max-age=0", "Cloudflare-CDN-Cache-Control", "max-age=60", true},
		{"public, max-age=0", "Cache-Control", "stale-while-revalidate=60", true},
		{"public, max-age=0", "Cache-Control", "stale-while-revalidate=0", false},
		{"public, max-age=0", "CDN-Cache-Control", "max-age=0", false},
		{"public, max-age=0", "CDN-Cache-Control", "no-store, max-age=60", false},
	} {
		w := httptest.NewRecorder()
		wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			sessiontest.Write(r.Context(), t, 1)
			w.Header().Set("Cache-Control", c.control)
			w.Header().Add(c.name, c.value)
		}), "/").ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
		if cookie := w.Header().Get("Set-Cookie"); (cookie == "") != c.shared {
			t.Errorf("%v: got the cookie %q", c, cookie)
		}
	}
}
