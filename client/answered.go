package client

import (
	"context"
	"fmt"
	"time"
)

// A framework may run more of a request's code after the middleware has put the token in the
// response, and before that response leaves. The caller would miss what such code writes.

var errBehindToken = fmt.Errorf("%w: nothing was written, since the response already has its token; "+
	"put Waypoint's middleware outside all code that writes, as by wrapping the whole Echo instance", ErrLateCall)

// answer is a response that has its token.
type answer struct {
	request context.Context // ends once the request's code has all run
	open    *Stream         // the one that gave the token a mark, or nil
}

// Answered is for middleware that has put the session's token in a response which has yet to leave.
// Until the request's context ends, a write in the session waits, so work in the background goes on, and
// the request's own gets ErrLateCall. If the token is that of an open stream, a write is made and covered instead.
func (s *Session) Answered(request context.Context, open *Stream) {
	s.answer.Store(&answer{request, open})
}

// pendingAnswer returns the answer that the batch is a write behind, or nil.
func (b *batch) pendingAnswer() *answer {
	if b.session == nil || len(b.calls) == 0 {
		return nil
	}
	a := b.session.answer.Load()
	if a == nil || !b.calls[0].writes() || a.request.Err() != nil {
		return nil
	}
	return a
}

// runBehind is run for such a write, or for any batch if a is nil.
func (b *batch) runBehind(ctx context.Context, a *answer) error {
	if a == nil || a.open != nil {
		return b.run(ctx)
	}
	select {
	case <-a.request.Done():
		b.began = 0
		return b.run(ctx)
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(b.client.opts.Timeout):
		return errBehindToken
	}
}

// cover follows such a write. A mark alone would miss one that its key's home has made, or its scope.
func (a *answer) cover(ctx context.Context) error {
	if a == nil || a.open == nil {
		return nil
	}
	return a.open.Cover(ctx)
}
