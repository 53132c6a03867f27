package transfer

import (
	"context"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
)

// A freeze lasts 5 s, and a lease a minute. A node that takes renewTimeout over a renewal is left for the next.
const renewEvery, renewTimeout = 500 * time.Millisecond, time.Second

// ThawsWithin is how long replicas may keep a freeze that is no longer renewed.
const ThawsWithin = 5*time.Second + renewEvery

// RetainDeletes has the cluster at opts.Addrs remember deletes until stop is called,
// so that rows may take any time to load. It reports no error: should the lease lapse,
// servers refuse the rows that they can no longer judge, and Import fails with ErrForgotten.
func RetainDeletes(ctx context.Context, opts Region) (stop func()) {
	return (&region{opts: opts}).keepRenewing(ctx, []string{"WP.RETAIN"})
}

// keepRenewing takes r over, and repeats a command there until stop is called.
func (r *region) keepRenewing(ctx context.Context, command []string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		defer r.hangUp()
		r.renew(ctx, command)
		for ctxtime.Sleep(ctx, renewEvery) {
			r.renew(ctx, command)
		}
	})
	return func() {
		cancel()
		renewer.Wait()
	}
}

func (r *region) renew(ctx context.Context, command []string) {
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	if _, err := r.ask(ctx, command); err != nil {
		r.moveOn()
	}
}
