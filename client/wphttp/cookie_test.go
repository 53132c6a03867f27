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
