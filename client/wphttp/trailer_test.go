package wphttp_test

import (
	"compress/gzip"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestProxyThatAsksForTrailersAndDropsThem(t *testing.T) {
	upstream := serve(t, carry(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, strings.Repeat(long, len(r.URL.Query().Get("long"))))
		answers["in a stream"].answer(w, func() {
			if r.URL.Path == "/late" {
				sessiontest.Write(r.Context(), t, 1)
			}
		})
	}))
	forward := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := r.Clone(t.Context())
		request.RequestURI, request.URL.Scheme, request.URL.Host = "", "http", upstream.Listener.Addr().String()
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			panic(err)
		}
		defer response.Body.Close()
		maps.Copy(w.Header(), response.Header)
		if _, err = io.Copy(w, response.Body); err != nil {
			panic(http.ErrAbortHandler)
		}
	})
	for name, proxy := range map[string]http.Handler{"plain": forward, "with middleware": carry(forward)} {
		for _, query := range []string{"", "?long=1"} {
			// The transport remembers the host, so it has a name that no other test's server will have.
			url := strings.Replace(serve(t, proxy).URL, "127.0.0.1", "localhost", 1)
			for _, path := range []string{"/late", "/sound", "/late"} {
				if _, err := read(sessiontest.Begin(t), wphttp.Transport{}, url+path+query); (err == nil) != (path == "/sound") {
					t.Errorf("%s %s%s: got %v", name, path, query, err)
				}
			}
		}
	}
}

type compressing struct {
	http.ResponseWriter
	zip *gzip.Writer
}

func (c compressing) Write(p []byte) (int, error) { return c.zip.Write(p) }
func (c compressing) Unwrap() http.ResponseWriter { return c.ResponseWriter }

func TestTrailerFollowsABodyThatCompressionHasMadeShort(t *testing.T) {
	inner := carry(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, long)
		sessiontest.Write(r.Context(), t, 1)
	})
	server := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		zip := gzip.NewWriter(w)
		defer zip.Close()
		inner.ServeHTTP(compressing{w, zip}, r)
	}))
	ctx := sessiontest.Begin(t)
	if _, body := post(ctx, t, wphttp.Transport{}, server.URL); body != long {
		t.Errorf("got %d bytes", len(body))
	}
	sessiontest.Want(ctx, t, 0, 1)
}

func TestBrowsersWishForTrailersIsNotForwarded(t *testing.T) {
	server := serve(t, wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, r.Header.Get("Te"))
	}), "/"))
	request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil))
	request.Header.Set("Te", "trailers")
	response, err := http.DefaultClient.Do(request)
	testutil.NoError(t, err)
	defer response.Body.Close()
	if response.ContentLength != 0 {
		t.Error("the handler saw it")
	}
}
