package wphttp_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestLargeResponseLeavesABrowserAMarkOnlyIfItMayGoOn(t *testing.T) {
	newFares(t)
	body, path := bytes.Repeat([]byte("0123456789"), 60_000), filepath.Join(t.TempDir(), "app.js")
	testutil.NoError(t, os.WriteFile(path, body, 0o600))
	for name, c := range map[string]struct {
		// A case with a knownMark should have none, and is expected to fail for that.
		marked, knownMark bool
		serve             http.HandlerFunc
	}{
		"one write": {serve: func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) }},
		"a file":    {knownMark: true, serve: func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, path) }},
		"the rest of its length": {knownMark: true, serve: func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(len(body)))
			_, _ = w.Write(body[:10])
			_, _ = w.Write(body[10:])
		}},
		"a file with no length": {marked: true, serve: func(w http.ResponseWriter, _ *http.Request) {
			file := testutil.Must(os.Open(path))
			defer file.Close()
			_, _ = w.(io.ReaderFrom).ReadFrom(file)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := httptest.NewRecorder()
			wphttp.Handler(c.serve, "/").ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
			cookie := w.Header().Get("Set-Cookie")
			marked := strings.HasPrefix(cookie, "wp-stream.")
			if marked != c.marked && !c.knownMark || !bytes.Equal(w.Body.Bytes(), body) {
				t.Fatalf("got %d bytes, and the cookie %q", w.Body.Len(), cookie)
			}
			if c.knownMark {
				testutil.ExpectFailure(t, marked, "a large response with a length marks its browser")
			}
		})
	}
}
