package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// MessageHeader names the stamp that Inject gives a message.
const MessageHeader = "waypoint-message"

const (
	maxStep    = 999
	stampBytes = 24
	// noStamp stands in for a stamp that could not be had, and voids any that was copied from another message.
	noStamp = "none"
	// stampWait is the longest that an outage of the cache holds up a message that may go unstamped.
	stampWait = time.Second
)

// Inject puts the token of the session in ctx into an outgoing message, with a stamp from a
// server that dates the message; see WithMessageID. Call it for each message.
//
// The stamp comes through an open Client of this process. If there is none, or it gets no stamp
// within a second, the message has only the token. Client.Inject reports that instead.
func Inject(ctx context.Context, message Carrier) error {
	s, err := SessionFrom(ctx)
	if err != nil {
		return err
	}
	stamping, cancel := context.WithTimeout(ctx, stampWait)
	defer cancel()
	if err := inject(stamping, s, message); err != nil {
		slog.WarnContext(ctx, "waypoint: a message has no stamp, so no write can take its ID", "cause", err)
	}
	return nil
}

// Inject is the function of that name, for a message that must have this cluster's stamp.
// After an error other than ErrNoSession, the message has only the token.
func (c *Client) Inject(ctx context.Context, message Carrier) error {
	s, err := SessionFrom(ctx)
	if err != nil {
		return err
	}
	s.noteClient(c)
	if err = inject(ctx, s, message); c.life.Err() != nil {
		return ErrClosed
	}
	return err
}

func inject(ctx context.Context, s *Session, message Carrier) error {
	stamps, err := stampsFrom(ctx, dialled.homes(s))
	if stamps != "" || len(HeaderValues(message, MessageHeader)) > 0 { // a copied message must not keep another's
		message.Set(MessageHeader, cmp.Or(stamps, noStamp))
	}
	message.Set(Header, s.Export())
	return err
}

func stampsFrom(ctx context.Context, homes []*Client) (_ string, err error) {
	stamps := make([]string, len(homes))
	for i, c := range homes {
		if stamps[i], err = c.stamp(ctx); err != nil {
			return "", err
		}
	}
	return strings.Join(stamps, "."), nil
}

// stamp also moves the session to the stamp's time, so every later write in its past beats the message.
func (c *Client) stamp(ctx context.Context) (string, error) {
	b, err := c.begin(ctx)
	if err != nil {
		return "", err
	}
	defer b.release()
	b.addKeyless(1, "WP.STAMP", b.token)
	if err := b.exchange(ctx); err != nil {
		return "", err
	}
	return string(b.calls[0].rest[0].Text), nil
}

var stampForm = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,200}$`)

// WithMessageID returns a context whose Set, Del, Atomic and the like take their ID from
// a queue's message, so that a redelivery makes the same write and undoes nothing.
//
// Such a write counts as made when Inject stamped the message. It beats every write that the
// sender knew of, and loses to every later write of its key. Step, from 0 to 999, orders the writes
// that one message makes to a key: the highest wins. The time is ignored.
//
// It never loses silently to a write that the session knows of: it fails with ErrStale and
// changes no value. Only a later step of the same message makes it a no-op that succeeds.
//
// A decision, such as Incr, happens once for each key and step, and a redelivery gets the first reply.
// So give each of a message's decisions on one key a step of its own.
//
// The ID is good for 60 s after the stamp, and the write's TTL counts from then. Once either
// has run out, the write fails with ErrBadID. A message with no stamp gets that error at once.
func WithMessageID(ctx context.Context, message Carrier, _ time.Time, step int) (context.Context, error) {
	if step < 0 || step > maxStep {
		return nil, fmt.Errorf("%w: a message's ID needs a step from 0 to %d; got %d", ErrInvalid, maxStep, step)
	}
	stamp := latestStamp(HeaderValues(message, MessageHeader))
	if stamp == "" {
		return nil, fmt.Errorf("%w: the message has no %s header; its sender must call Inject with an open Client", ErrBadID, MessageHeader)
	}
	if !stampForm.MatchString(stamp) {
		return nil, fmt.Errorf("%w: the %s header is damaged", ErrInvalid, MessageHeader)
	}
	return context.WithValue(ctx, messageIDKey{}, fmt.Sprintf("%s+%d", stamp, step)), nil
}

// latestStamp picks the message's own from the copies of its header. The others came with earlier messages.
func latestStamp(copies []string) string {
	if len(copies) == 0 || slices.Contains(copies, noStamp) || slices.Contains(copies, "") {
		return ""
	}
	return slices.MaxFunc(copies, func(a, b string) int { return cmp.Compare(stampTime(a), stampTime(b)) })
}

// stampTime reads the time of the first stamp, after its "m" and its cluster.
func stampTime(stamps string) uint64 {
	first, _, _ := strings.Cut(stamps, ".")
	if body, err := base64.RawURLEncoding.DecodeString(first[min(1, len(first)):]); err == nil && len(body) == stampBytes {
		return binary.LittleEndian.Uint64(body[4:])
	}
	return 0
}

type messageIDKey struct{}

// identify gives a write its ID. That of a message is never replaced in a retry.
func (c *Client) identify(ctx context.Context, cmd *call, ttl time.Duration) {
	if id, ok := ctx.Value(messageIDKey{}).(string); ok {
		cmd.text = resp.AppendBulk(resp.AppendBulk(cmd.text, "ID"), id)
	} else {
		cmd.addID(c.newID(ctx, ttl))
	}
}
