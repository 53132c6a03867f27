package wphttp_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

func TestWriteBehindAReverseProxyIsReadInAnotherRegion(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	east, west := cluster.Client("us-east-1"), cluster.Client("us-west-1")
	pricing := carry(func(_ http.ResponseWriter, r *http.Request) {
		if err := east.Set(r.Context(), "fare", []byte(r.URL.RawQuery), 0); err != nil {
			t.Error(err)
		}
	})
	gateway := serve(t, wphttp.Handler(proxyTo(t, pricing, nil)))
	for fare := range 10 {
		ctx := client.WithSession(t.Context(), client.NewSession())
		post(ctx, t, wphttp.Transport{}, fmt.Sprint(gateway.URL, "?", fare))
		if got, _, err := west.Get(ctx, "fare"); string(got) != fmt.Sprint(fare) || err != nil {
			t.Errorf("read %q (%v), want %d", got, err, fare)
		}
	}
}
