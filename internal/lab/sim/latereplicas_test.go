package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAWriteWithAnIDWaitsForReplicasThatAreLateButNotOut(t *testing.T) {
	const slack = 10 * ms
	for name, story := range map[string]struct {
		// Both peers pause, so long before the write is sent, and for so long after.
		before, after stamp.Time
		crash, noID   bool
		want          error
		within        stamp.Time
	}{
		"late":          {after: 200 * ms, within: nodeview.Silence},
		"falling out":   {after: second, want: gateway.ErrTryAgain, within: nodeview.Silence},
		"nearly out":    {before: 200 * ms, after: second, want: gateway.ErrTryAgain, within: nodeview.ReadWait},
		"crashed":       {crash: true, want: gateway.ErrTryAgain, within: nodeview.ReadWait},
		"without an ID": {noID: true, after: 200 * ms, want: gateway.ErrTryAgain, within: nodeview.ReadWait},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				entry := w.machines[0]
				w.runFor(second)
				for _, peer := range w.machines[1:] {
					if story.crash {
						peer.stop(ms)
						defer startAll([]*machine{peer})
						continue
					}
					peer.pause()
					w.after(story.before+story.after, peer.resume)
				}
				w.runFor(story.before)
				op, sent := gateway.Op{Kind: gateway.Set}, w.now
				if !story.noID {
					op.ID = stamp.Version{Time: entry.clock(), Rand: 1}
				}
				w.expect(story.want, w.ask(w.issue(op, fare, entry, newSession(), nil)))
				if took := w.now - sent; took > story.within+slack {
					w.failf("the answer took %v", took.Duration())
				}
			})
		})
	}
}
