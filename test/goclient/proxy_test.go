package goclient

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestWriteBehindAReverseProxyIsReadInAnotherRegion(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	east, west := cluster.Client("us-east-1"), cluster.Client("us-west-1")
	pricing := serve(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if err := east.Set(r.Context(), "fare", []byte(r.URL.RawQuery), 0); err != nil {
			t.Error(err)
		}
	}))
	gateway, caller := serve(t, httputil.NewSingleHostReverseProxy(pricing)), http.Client{Transport: wphttp.Transport{}}
	for fare := range 10 {
		ctx := client.WithSession(t.Context(), client.NewSession())
		reply, err := caller.Do(testutil.Must(http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprint(gateway, "?", fare), nil)))
		testutil.NoError(t, err)
		reply.Body.Close()
		if got, _, err := west.Get(ctx, "fare"); string(got) != fmt.Sprint(fare) || err != nil {
			t.Errorf("read %q (%v), want %d", got, err, fare)
		}
	}
}

// serve runs the handler behind the middleware.
func serve(t *testing.T, handler http.Handler) *url.URL {
	server := httptest.NewServer(wphttp.Handler(handler))
	t.Cleanup(server.Close)
	return testutil.Must(url.Parse(server.URL))
}
