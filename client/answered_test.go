package client_test

import (
	"context"
	"fmt"
	"slices"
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
		session := testutil.Must(client.SessionFrom(ctx))
		stream := session.Stream()
		header := stream.Open()
		session.Answered(request, stream)
		must(t, c.Set(ctx, "k", nil, 0))
		// A mark alone finds only what its region has made, and a homed key's write is made in its home.
		pins := f.received("WP.PIN")
		if got, want := pins[len(pins)-1].words[1:], []string{session.Export(), header}; !slices.Equal(got, want) {
			t.Errorf("the last pin has %q, want %q", got, want)
		}
		for n := range 6 {
			f.kill(fmt.Sprintf("n%d:1", n))
		}
		wantError(t, c.Set(ctx, "k", nil, 0), client.ErrLateCall)
		end()
		must(t, c.Set(ctx, "k", nil, 0))
	})
}
