package client

import (
	"context"
	"net"
	"time"

	"github.com/waypoint-cache/waypoint/internal/resp"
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
	// TokenWait is the part of Waited that a replica spent waiting for the token's
	// writes, as the server measured. Attempts that were refused are left out.
	TokenWait time.Duration
	Err       error
}

func (b *batch) trace(ctx context.Context, start time.Time, err error) {
	first, waited := &b.calls[0], time.Since(start)
	var tokenWait time.Duration
	if err == nil { // otherwise a connection may still be about to settle the call
		waited = max(waited-first.from.distance.Load(), 0)
		for i := range b.calls {
			tokenWait = max(tokenWait, b.calls[i].tokenWait)
		}
	}
	b.client.opts.Trace(ctx, Call{Command: first.name, Start: start, Waited: waited, TokenWait: tokenWait, Err: err})
}

func (c *conn) askForWaits(socket net.Conn, in *resp.Reader) error {
	if _, err := socket.Write(resp.AppendCommand(nil, "WP.WAITS")); err != nil {
		return err
	}
	return c.readOK(in)
}
