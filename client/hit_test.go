//go:build !race

package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// The race detector is left out, since it makes a sync.Pool forget at random.
func TestHitAllocatesLittle(t *testing.T) {
	c := testutil.Must(client.Dial(t.Context(), client.Options{Addrs: []string{cannedServer(t)}}))
	defer c.Close()
	ctx := client.WithSession(context.Background(), client.NewSession())
	load := func(context.Context) ([]byte, error) { return nil, errors.New("a hit needs no load") }
	allocations := testing.AllocsPerRun(500, func() { testutil.Must(c.GetOrLoad(ctx, "fare:1", 0, load)) })
	if allocations > 4 {
		t.Errorf("a hit takes %v allocations", allocations)
	}
}
