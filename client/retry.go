package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/waypoint-cache/waypoint/internal/runtime/ctxtime"
)

const (
	minBackoff = 2 * time.Millisecond
	maxBackoff = 200 * time.Millisecond
	// refuserRest is how long a server is avoided after it refused what another
	// then answered. It may be cut off from its peers, and take 100 ms to refuse.
	refuserRest = time.Second
)

// run sends the batch, and retries until every call has a good reply or one
// has failed for good.
func (b *batch) run(ctx context.Context) error {
	if err := ctx.Err(); err != nil || len(b.calls) == 0 {
		return err
	}
	c := b.client
	now := c.clock.now()
	b.deadline = now + c.opts.Timeout
	c.counters.commands.Add(uint64(len(b.calls)))
	if err := b.attempt(ctx, now); err != nil {
		return err
	}
	for round := 0; ; round++ {
		var failed []*call
		for i := range b.calls {
			if b.calls[i].err != nil {
				failed = append(failed, &b.calls[i])
			}
		}
		if len(failed) == 0 {
			return nil
		}
		if err := b.retry(ctx, failed, round); err != nil {
			return err
		}
	}
}

// retry makes one more attempt at the failed calls, and stores its outcomes in
// them. It sends copies, because a queue may still hold the originals.
func (b *batch) retry(ctx context.Context, failed []*call, round int) error {
	c, cause := b.client, failed[0].err
	again := c.newBatch()
	defer again.release()
	again.deadline = b.deadline
	for _, old := range failed {
		badID := old.idAt != 0 && errors.Is(old.err, ErrBadID)
		if old.idAt != 0 && errors.Is(old.err, ErrOOM) && (round > 0 || old.copies.Load() > 0) {
			// ErrOOM would promise that nothing was written.
			return fmt.Errorf("%w: one copy of the write may have taken effect, and another was refused: %s", ErrTryAgain, old.err.Error())
		}
		if !badID && !Retryable(old.err) {
			return old.err
		}
		cmd := again.add(old.lane, old.route, old.values)
		cmd.text, cmd.idAt, cmd.avoid = append(cmd.text, old.text...), old.idAt, old.from
		refusal, refused := errors.AsType[*ServerError](old.err)
		if refused && !badID && b.session != nil {
			b.session.refusals.Add(1)
		}
		if refused && badID {
			c.clock.correct(refusal.Message)
			// Only an ID whose one copy was refused may be replaced. Any other
			// copy may yet land, and the write would then happen twice.
			if round == 0 && old.copies.Load() == 0 {
				cmd.addID(&c.clock)
				old.text = append(old.text[:0], cmd.text...) // later rounds keep the new ID
			}
		}
	}
	pause := backoff(round, cause)
	if c.clock.now()+pause >= b.deadline || b.failFast && round+1 >= len(b.routes.any.servers) {
		return cause
	}
	if !ctxtime.Sleep(ctx, pause) {
		return fmt.Errorf("%w, after: %w", ctx.Err(), cause)
	}
	c.counters.retries.Add(uint64(len(failed)))
	if err := again.attempt(ctx, c.clock.now()); err != nil {
		return fmt.Errorf("%w, after: %w", err, cause)
	}
	for i, old := range failed {
		cmd := &again.calls[i]
		if errors.Is(cmd.err, errTimeout) {
			return old.err // it says more than the timeout does
		}
		if cmd.err == nil && cmd.from != old.from && errors.Is(old.err, ErrTryAgain) {
			old.from.avoidFor(refuserRest)
		}
		old.copyFrom(&cmd.reply)
	}
	return nil
}

// backoff is the pause before a retry. The first goes elsewhere at once, unless
// the cause is load.
func backoff(round int, cause error) time.Duration {
	if round == 0 && !errors.Is(cause, ErrBusy) {
		return 0
	}
	limit := min(minBackoff<<min(round, 10), maxBackoff)
	return limit/2 + rand.N(limit/2)
}
