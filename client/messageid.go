package client

import (
	"context"
	"fmt"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

const maxStep = 999

// WithMessageID returns a context whose Set, Del, Atomic and the like take their ID from
// a queue's message, so that a redelivery makes the same write and undoes nothing.
//
// Such a write counts as made when the message was sent. It beats every write that the
// sender knew of, and loses to every later write of its key. Sent is the message's own
// timestamp, the same in every delivery. Step, from 0 to 999, orders the writes that one
// message makes to a key: the highest wins.
//
// It never loses silently to a write that the session knows of: it fails with ErrStale and
// writes nothing. Only a later step of the same message makes it a no-op that succeeds.
//
// The ID is good for 60 s after sent, and the write's TTL counts from then. Once either
// has run out, the write fails with ErrBadID.
func WithMessageID(ctx context.Context, message Carrier, sent time.Time, step int) (context.Context, error) {
	if sent.UnixMicro() <= 0 || step < 0 || step > maxStep {
		return nil, fmt.Errorf("%w: a message's ID needs its time, and a step from 0 to %d; got %v and %d", ErrInvalid, maxStep, sent, step)
	}
	sender := NewSession()
	if err := sender.MergeHeader(HeaderValues(message, Header)); err != nil {
		return nil, err
	}
	return context.WithValue(ctx, messageIDKey{}, fmt.Sprintf("%d+%d@%s", sent.UnixMicro(), step, sender.Export())), nil
}

type messageIDKey struct{}

// identify ends a write with its ID. That of a message is never replaced in a retry.
func (c *Client) identify(ctx context.Context, cmd *call, ttl time.Duration) {
	if id, ok := ctx.Value(messageIDKey{}).(string); ok {
		cmd.text = resp.AppendBulk(resp.AppendBulk(cmd.text, "ID"), id)
	} else {
		cmd.addID(c.newID(ctx, ttl))
	}
}
