package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// run sends the batch, and retries until every call has a good reply or one
// has failed for good.
func (b *batch) run(ctx context.Context) error {
	if err := ctx.Err(); err != nil || len(b.calls) == 0 {
		return err
	}
	c := b.client
	now := c.clock.now()
	if err := b.admit(now); err != nil {
		return err
	}
	b.deadline = cmp.Or(b.began, now) + cmp.Or(b.timeout, c.opts.Timeout)
	c.counters.commands.Add(uint64(len(b.calls)))
	b.follow(now)
	var timed *side
	b.chosen, timed = c.choice.pick(b)
	err := b.attempt(ctx, now)
	if timed != nil {
		timed.note(b, err)
	}
	b.count(b, err)
	b.calls[0].noteCopies(&b.calls[0]) // a write is alone in its batch
	if err != nil {
		return err
	}
	defer b.endRetries()
	for round := 0; ; round++ {
		var failed []*call
		for i := range b.calls {
			err := b.calls[i].err
			if err != nil && (!b.takesStale || !errors.Is(err, ErrStale)) {
				failed = append(failed, &b.calls[i])
			}
		}
		if len(failed) == 0 {
			b.noteWait()
			return nil
		}
		if err := b.retry(ctx, failed, round); err != nil {
			return b.calls[0].inDoubt(ctx, err)
		}
	}
}

// retry makes one more attempt at the failed calls, and stores its outcomes in
// them. It sends copies, because a queue may still hold the originals.
func (b *batch) retry(ctx context.Context, failed []*call, round int) error {
	c, cause := b.client, failed[0].err
	for _, old := range failed {
		if err := b.finalError(old); err != nil {
			return err
		}
	}
	renewals, err := b.planRenewals(failed)
	if err != nil {
		return err
	}
	via, pause := b.nextVia(round+1, cause), time.Duration(0)
	if via == nil || errors.Is(cause, ErrBadID) {
		pause = max(b.pause(round, failed[0]), c.restraintAfter(cause))
	}
	if c.clock.now()+pause >= b.deadline || b.failFast && pause > 0 || !b.mayRetry(cause) {
		return cause
	}
	if !ctxtime.Sleep(ctx, pause) {
		return fmt.Errorf("%w, after: %w", ctx.Err(), cause)
	}
	again := c.newBatch()
	defer again.release()
	again.deadline, again.via = b.deadline, via
	if via != b.trail.via {
		b.trail = trail{via, c.clock.now()}
	}
	for _, old := range failed {
		if lead, renew := renewals[old]; renew {
			lease := old.id.lease
			old.id = newWriteID(&c.clock, time.Now(), old.id.ttl)
			old.id.time, old.id.lease = old.id.time+stamp.Span(lead), lease
		}
		if old.idAt != 0 {
			old.id.allow(ctx, c.clock.clusterTime(time.Now()), b.deadline-c.clock.now())
		}
		cmd := again.add(old.lane, old.route, old.values)
		cmd.name, cmd.text, cmd.avoid = old.name, append(cmd.text, old.text...), old.from
		switch {
		case old.id.lapsed:
			cmd.writeLate(old)
		case old.idAt != 0:
			cmd.text = old.appendCopy(cmd.text[:0])
		case errors.Is(old.err, ErrTurnedAway):
			cmd.text = withToken(cmd.text, b.begunWith())
		}
	}
	c.counters.retries.Add(uint64(len(failed)))
	err = again.attempt(ctx, c.clock.now())
	b.count(again, err)
	failed[0].noteCopies(&again.calls[0])
	if err != nil {
		return fmt.Errorf("%w, after: %w", err, cause)
	}
	b.sentAt = again.sentAt
	for i, old := range failed {
		cmd := &again.calls[i]
		if errors.Is(cmd.err, errTimeout) {
			return old.err // it says more than the timeout does
		}
		// BADID counts as an answer, or each new ID would run out at the refuser.
		answered := cmd.err == nil || errors.Is(cmd.err, ErrBadID)
		refusal, refused := errors.AsType[*ServerError](old.err)
		if answered && via == nil && cmd.from != old.from && refused && errors.Is(refusal, ErrTryAgain) {
			old.from.refused(refusal)
		}
		old.copyFrom(&cmd.reply)
	}
	return nil
}

// finalError takes note of a call's failure, and returns an error unless a retry may cure it.
func (b *batch) finalError(cmd *call) error {
	if cmd.idAt != 0 && errors.Is(cmd.err, ErrBadID) {
		return nil
	}
	if !Retryable(cmd.err) {
		return cmd.err
	}
	if _, refused := errors.AsType[*ServerError](cmd.err); refused && b.session != nil {
		b.session.refusals.Add(1)
	}
	return nil
}

// planRenewals corrects the clock by each BADID. It returns the writes that get a new
// ID, and how far ahead to date each: a TTL shorter than the way to the server would
// otherwise run out every time. An expired write that may have landed lapses instead,
// since it would happen twice under a new ID.
func (b *batch) planRenewals(failed []*call) (map[*call]time.Duration, error) {
	clock, leads := &b.client.clock, map[*call]time.Duration{}
	for _, cmd := range failed {
		refusal, refused := errors.AsType[*ServerError](cmd.err)
		if !refused || !errors.Is(refusal, ErrBadID) {
			continue
		}
		server, told := serverTime(refusal.Message)
		if told {
			clock.follow(server, b.sentAt)
		}
		switch expired := cmd.id.expired(server); {
		case !expired && cmd.id.isOverdue(server): // the ID is good, and its way may be that long
			cmd.id.lease = min(2*cmd.id.lease, idLife)
		case !cmd.mayLand && expired:
			leads[cmd] = min(2*(clock.now()-b.sentAt), maxIDLead)
		case !cmd.mayLand:
			leads[cmd] = 0
		case cmd.id.beyondHelp(server):
			return nil, refusal
		case expired:
			cmd.id.lapsed = true
		}
	}
	return leads, nil
}

// pause returns how long to wait before a retry. The first goes elsewhere at once, unless
// the cause is load. So does one that can leave a broken connection for a server that is up.
func (b *batch) pause(round int, failed *call) time.Duration {
	broke := errors.Is(failed.err, ErrUnavailable)
	if round == 0 && !errors.Is(failed.err, ErrBusy) || broke && round+1 < len(b.routes.servers) && failed.route.healthy(failed.from) != nil {
		return 0
	}
	b.pauses++
	pause := backoff(firstPause, b.pauses-1)
	if b.pauses > 1 && errors.Is(failed.err, ErrTryAgain) {
		if !b.stranded {
			b.stranded = true
			b.client.stranded.Add(1)
		}
		crowd := jitter(min(time.Duration(b.client.stranded.Load())*crowdPause, maxCrowdPause))
		if left := b.deadline - b.client.clock.now() - lastTry; left > 0 {
			pause = min(max(pause, crowd), left)
		}
	}
	return pause
}

func (b *batch) endRetries() {
	if b.stranded {
		b.client.stranded.Add(-1)
	}
}

// backoff doubles a wait n times, up to maxBackoff, with jitter.
func backoff(first time.Duration, n int) time.Duration {
	return jitter(min(first<<min(n, 10), maxBackoff))
}

// jitter takes up to half off at random.
func jitter(d time.Duration) time.Duration { return d - rand.N(d/2) }
