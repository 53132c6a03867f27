package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/overload"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// What the Client does about sessions that are turned away. It also turns them away
// itself, which costs least. Only it sees the whole queue: much of that is in its own
// process and its sockets, and the rest moves from server to server.

var errOwnOverload = fmt.Errorf("%w: too many of this client's calls are waiting", ErrTurnedAway)

// fills reports whether the batch loads the cache, which is never turned away.
func (b *batch) fills() bool { return b.calls[0].name == "WP.FILL" }

// first reports whether the batch begins its session.
func (b *batch) first() bool { return b.token == token.New && !b.fills() }

// admit returns an error if the Client turns the batch away.
func (b *batch) admit(now instant) error {
	if c := b.client; !b.first() || !c.gate.Shut(now) && !c.gate.Full(now, int(c.pace.callers.Load())) {
		return nil
	}
	b.session.refusals.Add(1)
	return errOwnOverload
}

// giveWay is called before each write.
func (c *Client) giveWay(ctx context.Context) {
	session, err := SessionFrom(ctx)
	if err != nil || session.writes.Add(1) <= taskWrites {
		return
	}
	for range min(feedPauses, c.opts.Timeout/4/feedPause) {
		if !c.gate.Shut(c.clock.now()) || !ctxtime.Sleep(ctx, feedPause) {
			return
		}
	}
}

// noteWait tells the gate how long a batch that has succeeded spent in queues. That is its
// last attempt, less the quickest round trip and the waits that servers told of. Earlier
// ones may have met a partition.
func (b *batch) noteWait() {
	c, now, n := b.client, b.client.clock.now(), len(b.calls)
	excused := b.calls[0].from.distance.Load() + b.longestWait()
	wait := max(now-b.sentAt-excused, 0)
	c.pace.wait.average(wait, queueingSamples)
	waited := time.Duration(n) * wait
	calls := overload.Calls{Excused: time.Duration(n) * excused}
	switch {
	case b.fills():
		calls.Fills = n
	case b.first():
		calls.First, calls.InLobby = n, waited
	default:
		calls.Later, calls.Waited = n, waited
	}
	c.gate.Note(now, calls)
}

func (b *batch) longestWait() (waited time.Duration) {
	for i := range b.calls {
		waited = max(waited, b.calls[i].tokenWait, b.calls[i].travel)
	}
	return waited
}

// begunWith returns the token of a reply to a first call, or nil. One server's answer
// begins the session, so the rest of the call follows with that token, and is not wasted.
func (b *batch) begunWith() []byte {
	for i := 0; i < len(b.calls) && b.first(); i++ {
		if b.calls[i].err == nil {
			return b.calls[i].head
		}
	}
	return nil
}

// mayRetry reports false if the batch has been turned away twice, or resends are too many.
// So one busy server fails no session, and a busy region is not asked again and again.
func (b *batch) mayRetry(cause error) bool {
	if !errors.Is(cause, ErrTurnedAway) || b.begunWith() != nil {
		return true
	}
	b.turnedAway++
	if c, n := b.client, len(b.calls); c.pace.callers.Load() >= minCallers {
		now := c.clock.now()
		c.gate.Note(now, overload.Calls{First: n, TurnedAway: n, InLobby: time.Duration(n) * (now - b.sentAt)})
	}
	return b.turnedAway < 2 && b.client.pace.restraint.Load() == 0
}

// keepBudget counts copies and retries against first attempts. Only a crowded client is restrained.
func (w *watcher) keepBudget() {
	c := w.client
	resends := c.counters.hedges.Load() + c.counters.retries.Load()
	c.pace.restraint.Store(w.budget.Note(c.counters.commands.Load(), resends, c.pace.crowding()))
}

// restraintAfter returns the least pause before a retry. A broken connection's calls need theirs at once.
func (c *Client) restraintAfter(cause error) time.Duration {
	if restraint := c.pace.restraint.Load(); restraint > 0 && (errors.Is(cause, ErrTryAgain) || errors.Is(cause, ErrBusy)) {
		return jitter(restraint)
	}
	return 0
}

var endsAsNew = resp.AppendBulk(nil, token.New)

// withToken puts a token in place of the word new at the end of a read.
func withToken(text, token []byte) []byte {
	start, found := bytes.CutSuffix(text, endsAsNew)
	if !found || token == nil {
		return text
	}
	return resp.AppendBulk(start, token)
}
