package wphttp_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wphttp"
)

// Echo's error handler runs once the middleware has returned, and behind its Gzip has the original writer.
func TestAResponseThatIsLeftToEchosErrorHandlerHasAMark(t *testing.T) {
	newFares(t)
	for name, c := range map[string]struct{ inEcho, answers, ownWriter, marked bool }{
		"the original writer":     {inEcho: true, marked: true},
		"the middleware's writer": {inEcho: true, ownWriter: true, marked: true},
		"no error":                {inEcho: true, answers: true},
		"an empty 200 elsewhere":  {},
	} {
		t.Run(name, func(t *testing.T) {
			if c.inEcho {
				wphttp.TakeForEcho(t, "net/http/httptest")
			}
			recorder := httptest.NewRecorder()
			var later http.ResponseWriter = recorder
			wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if c.ownWriter {
					later = w
				} else if c.answers {
					w.WriteHeader(http.StatusOK)
				}
			}), "/").ServeHTTP(unwrapping{recorder}, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil))
			later.WriteHeader(http.StatusForbidden)
			header, cookie := recorder.Result().Header.Get(client.Header), recorder.Result().Header.Get("Set-Cookie")
			if strings.Contains(header, ".open") != c.marked || strings.HasPrefix(cookie, "wp.open") != c.marked {
				t.Errorf("the token is %q, and the cookie %q", header, cookie)
			}
		})
	}
}
