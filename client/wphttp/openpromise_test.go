package wphttp_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wphttp"
)

// This shows a bug that is still open; see open_test.go.
func TestProxyThatAsksForTrailersAndPassesOnlyTheTokenBack(t *testing.T) {
	upstream := serve(t, carry(func(w http.ResponseWriter, r *http.Request) {
		answers["in a stream"].answer(w, func() { sessiontest.Write(r.Context(), t, 1) })
	}))
	proxy := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := httptest.NewRecorder()
		r.Header.Set("Te", "trailers") // whatever the caller has learnt of this port from another test
		relay(t, reply, r.Header, upstream.URL)
		w.Header().Set(client.Header, reply.Header().Get(client.Header))
		_, _ = reply.Body.WriteTo(w)
	}))
	session := client.NewSession()
	_, err := read(client.WithSession(t.Context(), session), wphttp.Transport{}, proxy.URL)
	expectFailure(t, err == nil && session.Export() == "new", "the proxy drops the promise of a trailer too")
}
