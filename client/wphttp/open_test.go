package wphttp_test

// These tests show bugs that are still open. Each is expected to fail, and is then skipped.

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestTokenStaysShortThoughACalleeDropsTheSender(t *testing.T) {
	origin := restarting(t)
	server := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Waypoint-Sender")
		origin.ServeHTTP(w, r)
	}))
	ctx := sessiontest.Begin(t)
	for range 20 {
		testutil.Must(read(ctx, wphttp.Transport{}, server.URL))
	}
	testutil.ExpectFailure(t, len(testutil.Must(client.SessionFrom(ctx)).Export()) > 171, "its response looks like a cache's copy")
}

func TestResponseInManyPartsLeavesABrowserNoMark(t *testing.T) {
	newFares(t)
	w := httptest.NewRecorder()
	large := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for range 3 {
			_, _ = w.Write(make([]byte, 200<<10))
		}
	})
	wphttp.Handler(large, "/").ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
	testutil.ExpectFailure(t, strings.HasPrefix(w.Header().Get("Set-Cookie"), "wp-stream."), "a browser with a mark never falls back to the database")
}
