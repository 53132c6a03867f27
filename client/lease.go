package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
)

// errNoTurn makes a call fall back. A fill out of turn could cancel that of the lease's holder.
var errNoTurn = fmt.Errorf("%w: another caller has been loading the key for too long", ErrTryAgain)

// lease is a filler's turn to load. It is on one key, even for a page: callers that held
// some of each other's keys would each wait, or each query the database.
type lease struct {
	id   string
	slot *slot
	// began is when the turn did, and filled says that the cache has taken the key's row.
	began  time.Time
	filled bool
	// refusal is set if the user may not fill the key.
	refusal error
}

// awaitTurn gives each missing key a value, once another caller has filled it, or else a ticket.
func (f *filler) awaitTurn(ctx context.Context) error {
	if len(f.missing) == 0 {
		return nil
	}
	f.lease.id = strconv.FormatUint(rand.Uint64(), 36)
	for giveUpAt := time.Now().Add(loaderPatience); len(f.missing) > 0; f.dropFound() {
		f.lease.slot = f.missing[0]
		if err := f.awaitLease(ctx, giveUpAt); err != nil {
			return err
		}
		f.lease.began = time.Now()
		if err := f.lookUp(ctx, f.missing[1:]); err != nil || !f.lease.slot.found() {
			return err
		}
	}
	return nil
}

func (f *filler) awaitLease(ctx context.Context, giveUpAt time.Time) error {
	s := f.lease.slot
	f.lease.refusal = nil
	for pause := minPoll; time.Now().Before(giveUpAt); pause = min(2*pause, maxPoll) {
		err := f.lookUp(ctx, []*slot{s}, "LEASE", f.lease.id)
		if errors.Is(err, ErrNoPerm) {
			f.lease.refusal = err
			return f.lookUp(ctx, []*slot{s})
		}
		if s.value != nil || s.ticket != nil || err != nil {
			return err
		}
		if !ctxtime.Sleep(ctx, pause/2+rand.N(pause/2)) {
			return ctx.Err()
		}
	}
	return errNoTurn
}

// holdLease renews the lease until end is called. That lets another caller load at once,
// unless the key was filled. If either fails, the lease soon lapses.
func (f *filler) holdLease(ctx context.Context) (end func()) {
	session, _ := SessionFrom(ctx)
	ctx = WithSession(ctx, session.Fork())
	c, id, held := f.client, f.lease.id, []*slot{{key: f.lease.slot.key, generation: f.lease.slot.generation}}
	loading, stop := context.WithTimeout(ctx, loaderPatience)
	filled := make(chan bool, 1)
	c.spawn(func() {
		for ctxtime.Sleep(loading, renewEvery) && c.life.Err() == nil {
			_ = c.lookUp(loading, held, "RENEW", id)
		}
		select {
		case done := <-filled:
			if !done {
				_ = c.lookUp(context.WithoutCancel(ctx), held, "RELEASE", id)
			}
		case <-c.life.Done():
		}
	})
	return func() { filled <- f.lease.filled; stop() }
}

// stretch adds the time of a slow load to a TTL, which servers count from the miss.
func (l *lease) stretch(ttl time.Duration) time.Duration {
	if took := time.Since(l.began); ttl != 0 && took > renewEvery {
		return max(ttl, ttl+took)
	}
	return ttl
}
