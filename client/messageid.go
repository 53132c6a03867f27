package client

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// MessageHeader names the stamp that Inject gives a message.
const MessageHeader = "waypoint-message"

const (
	maxStep = 999
	// recountAfter is half of the counts that servers tell apart.
	recountAfter = 64
	// stampReach is the furthest that a stamp dates a message after the queue's timestamp.
	stampReach = 2 * time.Second
)

// stamps makes those of a session's messages: <unix microseconds>-<count>. The time orders
// them, unless their token is ahead of it. The count then does, among those of one token.
type stamps struct {
	mu    sync.Mutex
	at    stamp.Time
	count int
	token string
	made  time.Time
}

func (s *stamps) next(token string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count >= recountAfter && token != s.token {
		s.count = 0
	}
	s.at, s.count, s.token = max(s.at+1, followed.slowest()), s.count+1, token
	s.made = time.Now()
	return fmt.Sprintf("%d-%d", s.at, s.count)
}

// lead returns how far the last message may be dated ahead of a cluster's clock. Its stamp may
// be by another cluster's, and a write that did not wait that out would lose to the message.
func (s *stamps) lead(clock *clock) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.at == 0 {
		return 0
	}
	now := time.Now()
	return min((s.at + 1 - clock.clusterTime(now)).Duration(), stampReach-now.Sub(s.made))
}

var stampForm = regexp.MustCompile(`^[1-9][0-9]{0,17}-[0-9]{1,18}$`)

// stampOf returns what a message's stamp adds to its ID. Of several copies the last counts.
func stampOf(message Carrier) (string, error) {
	copies := HeaderValues(message, MessageHeader)
	if len(copies) == 0 {
		return "", nil
	}
	last := copies[len(copies)-1]
	if !stampForm.MatchString(last) {
		return "", fmt.Errorf("%w: the %s header is damaged", ErrInvalid, MessageHeader)
	}
	return ":" + last, nil
}

// WithMessageID returns a context whose Set, Del, Atomic and the like take their ID from
// a queue's message, so that a redelivery makes the same write and undoes nothing.
//
// Such a write counts as made when the message was sent. It beats every write that the
// sender knew of, and loses to every later write of its key. Sent is the message's own
// timestamp, the same in every delivery. Step, from 0 to 999, orders the writes that one
// message makes to a key: the highest wins.
//
// It never loses silently to a write that the session knows of: it fails with ErrStale and
// changes no value. Only a later step of the same message makes it a no-op that succeeds.
//
// Send the message with both of the headers that Inject sets. Without its stamp, a time in
// whole milliseconds may be another message's too. A later step that the session knows of
// then gives ErrStale as well, and a redelivered delete drops what was filled since.
//
// The ID is good for 60 s after the stamp, or else after sent, and the write's TTL counts from then. Once either
// has run out, the write fails with ErrBadID.
func WithMessageID(ctx context.Context, message Carrier, sent time.Time, step int) (context.Context, error) {
	if sent.UnixMicro() <= 0 || step < 0 || step > maxStep {
		return nil, fmt.Errorf("%w: a message's ID needs its time, and a step from 0 to %d; got %v and %d", ErrInvalid, maxStep, sent, step)
	}
	sender := NewSession()
	if err := sender.MergeHeader(HeaderValues(message, Header)); err != nil {
		return nil, err
	}
	stamped, err := stampOf(message)
	if err != nil {
		return nil, err
	}
	return context.WithValue(ctx, messageIDKey{}, fmt.Sprintf("%d+%d%s@%s", sent.UnixMicro(), step, stamped, sender.Export())), nil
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
