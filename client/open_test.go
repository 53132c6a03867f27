package client_test

// These tests show bugs that are still open. Each is expected to fail, and is then skipped.

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestStreamThatOpensBeforeAnyCallHasTheMarkOfTheClusterThatItUses(t *testing.T) {
	var header string
	synctest.Test(t, func(t *testing.T) {
		other, used := newRegion(t), newRegion(t)
		other.answerWith(marking(8, ""))
		used.answerWith(marking(7, ""))
		other.dial(t, client.Options{})
		c, ctx := used.dial(t, client.Options{})
		header = testutil.Must(client.SessionFrom(ctx)).Stream().Open()
		must(t, c.Set(ctx, "k", nil, 0))
	})
	testutil.ExpectFailure(t, !strings.Contains(header, token.Mark{Cluster: 7, Regions: 1}.String()), "nothing yet says which client the session will call")
}

func TestAnOldTokenFitsWithAMarkAfterARestart(t *testing.T) {
	const now = 1_800_000_000 * stamp.Second
	old := token.Token{Cluster: 7, Era: now, Now: now, Restart: now, Previous: 1}
	for r := range 6 {
		old.Cut[r], old.Before[r] = now-30*86_400*stamp.Second, now-30*86_400*stamp.Second
	}
	session := testutil.Must(client.Import(token.Marks{{Cluster: 7, Regions: 1, Era: now}}.JoinTo(old.String())))
	testutil.ExpectFailure(t, len(session.Export()) > 171, "it has two times for each region, and a mark that names its era")
}
