package client

import (
	"context"
	"time"
)

// Call describes a call that has ended, for Options.Trace. It names no key, since
// keys often hold session IDs.
type Call struct {
	Command string // such as WP.GET
	Start   time.Time
	// Waited is how much longer the call took than the quickest round trip to its
	// server. For a read that is the wait for the token's writes, plus any
	// forwarding, queueing and retries.
	Waited time.Duration
	Err    error
}

func (b *batch) trace(ctx context.Context, start time.Time, err error) {
	first, waited := &b.calls[0], time.Since(start)
	if err == nil { // otherwise a connection may still be about to settle the call
		waited = max(waited-first.from.distance.Load(), 0)
	}
	b.client.opts.Trace(ctx, Call{Command: first.name, Start: start, Waited: waited, Err: err})
}
