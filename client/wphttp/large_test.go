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
		marked bool
		serve  http.HandlerFunc
	}{
		"one write": {false, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) }},
		"a file":    {true, func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, path) }},
		"the rest of its length": {true, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(len(body)))
			_, _ = w.Write(body[:10])
			_, _ = w.Write(body[10:])
		}},
		"a file with no length": {true, func(w http.ResponseWriter, _ *http.Request) {
			file := testutil.Must(os.Open(path))
			defer file.Close()
			_, _ = w.(io.ReaderFrom).ReadFrom(file)
		}},
	} {
		w := httptest.NewRecorder()
		wphttp.Handler(c.serve, "/").ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
		if cookie := w.Header().Get("Set-Cookie"); strings.HasPrefix(cookie, "wp-stream.") != c.marked || !bytes.Equal(w.Body.Bytes(), body) {
			t.Errorf("%s: got %d bytes, and the cookie %q", name, w.Body.Len(), cookie)
		}
	}
}
