package client

import (
	"context"
	"errors"
	"strings"
	"time"
)

// Call describes a call that has ended, for Options.Trace. Keys often hold session IDs,
// so it names none, unless in the text of Err.
type Call struct {
	Command string // such as WP.GET
	Start   time.Time
	// Waited is how much longer the call took than the quickest round trip to its
	// server. For a read that is the wait for the token's writes, plus any
	// forwarding, queueing and retries.
	Waited time.Duration
	// TokenWait is the part of Waited that replicas spent waiting for the token's
	// writes, as they reported it over all attempts. A trip to a key's home is no part of it.
	TokenWait time.Duration
	// Attempts is how often the call was sent, with retries and second copies.
	Attempts int
	Err      error
}

// Failure names the kind of Err, without the text that may quote a key. It is empty if Err is nil.
func (c Call) Failure() string {
	if c.Err == nil {
		return ""
	}
	if refusal, ok := errors.AsType[*ServerError](c.Err); ok {
		return refusal.Prefix
	}
	for _, kind := range []error{context.Canceled, context.DeadlineExceeded, ErrUnavailable, ErrClosed, ErrTryAgain, ErrBusy, ErrBadToken} {
		if errors.Is(c.Err, kind) {
			return strings.TrimPrefix(kind.Error(), "waypoint: ")
		}
	}
	return "failed"
}

// count adds an attempt to the batch's sums. Its error says that the caller left early,
// and then a connection may still be about to settle a call.
func (b *batch) count(attempt *batch, err error) {
	if b.client.opts.Trace == nil {
		return
	}
	var copies int32
	var tokenWait time.Duration
	for i := range attempt.calls {
		copies = max(copies, attempt.calls[i].copies.Load())
		if err == nil {
			tokenWait = max(tokenWait, attempt.calls[i].tokenWait)
		}
	}
	b.attempts, b.tokenWait = b.attempts+1+int(copies), b.tokenWait+tokenWait
}

func (b *batch) trace(ctx context.Context, start time.Time, err error) {
	first, waited := &b.calls[0], time.Since(start)
	if err == nil {
		waited = max(waited-first.from.distance.Load(), 0)
	}
	b.client.opts.Trace(ctx, Call{Command: first.name, Start: start, Waited: waited, TokenWait: b.tokenWait, Attempts: b.attempts, Err: err})
}
