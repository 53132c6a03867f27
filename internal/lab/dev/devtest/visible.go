package devtest

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// AwaitVisible waits until every node shows a token's writes to new sessions. One session's
// read cannot tell that, since a client may take the next to a node that is behind.
func (c *Cluster) AwaitVisible(t testing.TB, text string) {
	t.Helper()
	parsed := testutil.Must(token.Parse([]byte(text)))
	past := parsed.Past()
	for r := range past {
		if past[r] != 0 {
			past[r] += node.DefaultTuning().Heartbeat // by which a replica's own region's floor trails its watermark
		}
	}
	lags := func(held node.ReplicaStatus) bool { return !held.Watermark.Covers(&past) }
	for _, n := range c.File().Nodes {
		testutil.Eventually(t, n.Name+" has the token's writes", func() bool {
			report, err := survey.Plain().Report(t.Context(), n.HTTP)
			if err != nil {
				return false
			}
			for r, floor := range report.Floor {
				if floor != 0 && floor < past[r] { // its own region's is zero
					return false
				}
			}
			return !slices.ContainsFunc(report.Replicas, lags)
		})
	}
}
