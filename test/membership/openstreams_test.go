package membership

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// This is expected to fail, for a known issue: the client keeps the mark of its retired region, and cannot pin there.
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
	isWestern := func(header string) bool {
		return testutil.Must(token.ParseMarked(header)).Marks.RegionsOf(west.Cluster) == 1<<west.Index
	}
	testutil.Eventually(t, "the client has the west's mark", func() bool { return isWestern(client.NewSession().Stream().Open()) })
	retiring.Store(true)
	r.run("region", "retire", "eu-west")

	session := client.NewSession()
	write := func() {
		for cache.Set(client.WithSession(ctx, session), "fare", []byte("455"), 0) != nil {
			r.must(ctx.Err())
		}
	}
	write()
	stream := session.Stream()
	if header := stream.Open(); !isWestern(header) {
		t.Fatalf("the stream's header is %s", header)
	}
	write()
	switch err := stream.Cover(ctx); {
	case errors.Is(err, client.ErrLateCall) && !strings.Contains(err.Error(), "LOST"):
		t.Logf("expected to fail, for a known issue: %v", err)
	case err == nil:
		t.Error("this passes now, so make it an ordinary test")
	default:
		t.Errorf("it fails in another way: %v", err)
	}
}
