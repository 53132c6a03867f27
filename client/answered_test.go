package client_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestAWriteBehindAMarkFailsOnlyInAnotherRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t)
		f.answerWith(marking(7, "far:1"))
		c, ctx := f.dial(t, client.Options{Addrs: []string{"n0:1", "far:1"}})
		request, end := context.WithCancel(ctx)
		testutil.Must(client.SessionFrom(ctx)).Answered(request, true)
		must(t, c.Set(ctx, "k", nil, 0))
		for n := range 6 {
			f.kill(fmt.Sprintf("n%d:1", n))
		}
		wantError(t, c.Set(ctx, "k", nil, 0), client.ErrLateCall)
		end()
		must(t, c.Set(ctx, "k", nil, 0))
	})
}
