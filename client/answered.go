package client

import (
	"context"
	"fmt"
	"time"
)

// A framework may run more of a request's code after the middleware has put the token in the
// response, and before that response leaves. The caller would miss what such code writes.

const wrapAllCode = "put Waypoint's middleware outside all code that writes, as by wrapping the whole Echo instance"

var (
	errBehindToken = fmt.Errorf("%w: nothing was written, since the response already has its token; "+wrapAllCode, ErrLateCall)
	errBeyondMark  = fmt.Errorf("%w: an outage sent the write to another region, so the caller may miss it; "+wrapAllCode, ErrLateCall)
)

// answer is a response that has its token.
type answer struct {
	request context.Context // ends once the request's code has all run
	marked  bool            // the token has a mark, which stands for later writes in this region
}

// Answered is for middleware that has put the session's token in a response which has yet to leave.
// Until the request's context ends, a write in the session waits, so work in the background goes on, and
// the request's own gets ErrLateCall. If the token has a mark, only a write in another region gets that.
func (s *Session) Answered(request context.Context, marked bool) {
	s.answer.Store(&answer{request, marked})
}

// pendingAnswer returns the answer that the batch is a write behind, or nil.
func (b *batch) pendingAnswer() *answer {
	if b.session == nil {
		return nil
	}
	a := b.session.answer.Load()
	if a == nil || !b.calls[0].writes() || a.request.Err() != nil {
		return nil
	}
	return a
}

// runBehind is run for such a write.
func (b *batch) runBehind(ctx context.Context, a *answer) error {
	if a.marked {
		err := b.deliver(ctx)
		if err == nil && b.routes.isAbroad(b.calls[0].from) {
			return errBeyondMark
		}
		return err
	}
	select {
	case <-a.request.Done():
		b.began = 0
		return b.deliver(ctx)
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(b.client.opts.Timeout):
		return errBehindToken
	}
}
