package client

import (
	"context"
	"errors"
	"fmt"
)

// Whether a write that failed may have been made. A refusal speaks only for the copy that
// it answers, so an error says that no write was made only if every copy was refused.

var errUnanswered = fmt.Errorf("%w one copy of the write, and another was refused", ErrUnavailable)

// unsentError is the failure of a connection on which no command was ever written.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

func (c *call) writes() bool {
	return c.name == "WP.SET" || c.name == "WP.DEL" || c.name == "WP.ATOMIC" || c.name == "WP.DO"
}

// deniesWrite reports whether a caller may take err to mean that no write was made.
func deniesWrite(err error) bool {
	refusal, refused := errors.AsType[*ServerError](err)
	if !refused {
		return false
	}
	switch refusal.Prefix {
	case "OOM", "BADTOKEN", "NOPERM", "NOAUTH", "WRONGPASS", "ERR", "CLUSTERDOWN":
		return true
	}
	return errors.Is(refusal, ErrTurnedAway)
}

// didNothing reports whether the copy that failed with err surely made no write.
func didNothing(err error) bool {
	_, unsent := errors.AsType[unsentError](err)
	return unsent || errors.Is(err, errBacklog) || errors.Is(err, ErrBadID) || errors.Is(err, ErrStale) || deniesWrite(err)
}

// awaitsOthers counts the failure of one copy, and reports whether the call should wait for
// the rest. They may yet succeed, or be refused too, and either spares the caller a doubt.
func (c *call) awaitsOthers(err error) bool {
	if err == nil || !c.writes() || !didNothing(err) {
		return false
	}
	othersOut := c.refused.Add(1) <= c.copies.Load()
	return othersOut && deniesWrite(err) && !errors.Is(err, ErrTryAgain)
}

// endWaitsForCopies gives up on the copies that refused writes have on a silent connection.
func (c *conn) endWaitsForCopies() {
	for _, cmd := range c.outstanding(func(cmd *call) bool { return cmd.refused.Load() > 0 }) {
		cmd.settle(&reply{err: errUnanswered, from: c.server})
	}
}

// noteCopies takes in an attempt at the call, which has ended.
func (c *call) noteCopies(attempt *call) {
	c.mayLand = c.mayLand || attempt.refused.Load() <= attempt.copies.Load()
}

// inDoubt returns the error of a call that has failed, less any claim that is not sure.
func (c *call) inDoubt(ctx context.Context, err error) error {
	if !c.writes() || !c.mayLand || !deniesWrite(err) {
		return err
	}
	kind := ErrTryAgain
	if errors.Is(err, ErrTurnedAway) {
		kind = ErrBusy
	}
	if ended := ctx.Err(); ended != nil && errors.Is(err, ended) {
		kind = ended
	}
	return fmt.Errorf("%w: one copy of the write may have taken effect, and another was refused: %s", kind, err.Error())
}
