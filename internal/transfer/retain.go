package transfer

import (
	"context"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
)

// A lease lasts a minute. A node that takes renewTimeout over a renewal is left for the next.
const renewEvery, renewTimeout = time.Second, 2 * time.Second

// RetainDeletes has the cluster at opts.Addrs remember deletes until stop is called,
// so that rows may take any time to load. It reports no error: should the lease lapse,
// servers refuse the rows that they can no longer judge, and Import fails with ErrForgotten.
func RetainDeletes(ctx context.Context, opts Region) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		r := &region{opts: opts}
		defer r.hangUp()
		r.renew(ctx)
		for ctxtime.Sleep(ctx, renewEvery) {
			r.renew(ctx)
		}
	})
	return func() {
		cancel()
		renewer.Wait()
	}
}

func (r *region) renew(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	if _, err := r.ask(ctx, []string{"WP.RETAIN"}); err != nil {
		r.moveOn()
	}
}
