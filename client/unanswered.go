package client

import (
	"context"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A write that got no answer may land until its deadline. The session's later writes, in any service, come after that.

// passWrite tells the session of a write that has failed.
func (b *batch) passWrite(err error) {
	cmd := &b.calls[0] // a write is alone in its batch
	if cmd.idAt == 0 || !cmd.mayLand || deniesWrite(err) {
		return
	}
	cluster := b.client.markedCluster()
	all := token.UnansweredIn(b.token, cluster).Then(cmd.id.time + stamp.Span(cmd.id.lasts+commitsWithin))
	_ = b.session.Merge(all.Text(cluster)) // a session with too many clusters is refused, so its write cannot land
}

// awaitUnanswered comes before a write. A server would hold that too. But a caller who gave up meanwhile
// would leave a new write in doubt, and so one who always gives up soon would never get through.
func (b *batch) awaitUnanswered(ctx context.Context) {
	c := b.client
	if !token.HasUnanswered(b.token) {
		return
	}
	// No deadline lies beyond an ID's life. Such a part is damaged, and a server is to say so at once.
	if wait := (token.UnansweredIn(b.token, c.markedCluster()).Until - c.clock.clusterTime(time.Now())).Duration(); wait > 0 && wait <= idLife {
		ctxtime.Sleep(ctx, min(wait, max(c.opts.Timeout, firstLease)+commitsWithin))
		b.began = 0
	}
}
