package membership

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestAStreamOfAClientWhoseRegionWasRetiredCoversALaterWrite(t *testing.T) {
	r := small(t, 1)
	r.serve("eu-west", 1, 3)
	r.run("region", "add", "eu-west")
	west, _ := r.survey("eu-west")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	// If the west seemed slow, the client would take the east for its own region. So it cannot reach that at first.
	var retiring atomic.Bool
	east := r.Node("us-east-1").Addr
	cache, err := client.Dial(ctx, client.Options{
		Addrs: []string{west.Nodes[0].Addr, east},
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == east && !retiring.Load() {
				return nil, syscall.ECONNREFUSED
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		},
	})
	r.must(err)
	defer cache.Close()
	probe := client.NewSession()
	_, _, _ = cache.Get(client.WithSession(ctx, probe), "fare") // its streams are then this client's
	isWestern := func() bool {
		return testutil.Must(token.ParseMarked(probe.Stream().Open())).Marks.RegionsOf(west.Cluster) == 1<<west.Index
	}
	testutil.Eventually(t, "the client has the west's mark", isWestern)
	retiring.Store(true)
	r.run("region", "retire", "eu-west")

	session := client.NewSession()
	write := func() {
		for cache.Set(client.WithSession(ctx, session), "fare", []byte("455"), 0) != nil {
			r.must(ctx.Err())
		}
	}
	write()
	testutil.Eventually(t, "the client has the east's mark", func() bool { return !isWestern() })
	stream := session.Stream()
	stream.Open()
	write()
	r.must(stream.Cover(ctx))
}
