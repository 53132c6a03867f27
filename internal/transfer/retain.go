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
// servers refuse the rows that they can no longer judge, with client.ErrBadID.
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

// RetainOnce renews the lease, and returns a time by which the region at opts.Addrs had it.
func RetainOnce(ctx context.Context, opts Region) (time.Time, error) {
	r := &region{opts: opts}
	defer r.hangUp()
	if _, err := r.do(ctx, "WP.RETAIN"); err != nil {
		return time.Time{}, err
	}
	now, err := ClusterClock(ctx, opts)
	if err != nil {
		return time.Time{}, err
	}
	return now(), nil
}

func (r *region) renew(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	if _, err := r.ask(ctx, []string{"WP.RETAIN"}); err != nil {
		r.moveOn()
	}
}
