package membership

import (
	"context"
	"errors"
	"strings"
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
	cache, err := client.Dial(ctx, client.Options{Addrs: []string{west.Nodes[0].Addr, r.Node("us-east-1").Addr}})
	r.must(err)
	defer cache.Close()
	r.run("region", "retire", "eu-west")

	session := client.NewSession()
	write := func() {
		for cache.Set(client.WithSession(ctx, session), "fare", []byte("455"), 0) != nil {
			r.must(ctx.Err())
		}
	}
	write()
	stream := session.Stream()
	if header := testutil.Must(token.ParseMarked(stream.Open())); header.Marks.RegionsOf(west.Cluster)&(1<<west.Index) == 0 {
		t.Skip("the client did not take the retired region for its own")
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
