package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"regexp"
	"slices"
	"strconv"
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
	// With "-" and a time, it voids only those up to that time.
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
	if err := inject(ctx, s, message, stampWait); err != nil {
		slog.WarnContext(ctx, "waypoint: a message has no stamp of a cluster, so no write there can take its ID", "cause", err)
	}
	return nil
}

// Inject is the function of that name, for a message that must have this cluster's stamp.
// After an error other than ErrNoSession, the message has the token, and no stamp of this cluster.
func (c *Client) Inject(ctx context.Context, message Carrier) error {
	s, err := SessionFrom(ctx)
	if err != nil {
		return err
	}
	s.noteClient(c)
	if err = inject(ctx, s, message, 0); c.life.Err() != nil {
		return ErrClosed
	}
	return err
}

// inject returns the error of the session's first home. Another cluster's outage costs only its own stamp.
func inject(ctx context.Context, s *Session, message Carrier, wait time.Duration) (err error) {
	homes := dialled.homes(s)
	stamps, errs := stampsFrom(ctx, homes, wait)
	if len(homes) > 0 {
		s.noteClient(homes[0])
		if err = errs[0]; errors.Join(errs[1:]...) != nil {
			slog.WarnContext(ctx, "waypoint: a message lacks the stamp of another cluster", "cause", errors.Join(errs[1:]...))
		}
	}
	if stamps != "" {
		message.Set(MessageHeader, stamps)
	} else if copies := HeaderValues(message, MessageHeader); len(copies) > 0 { // a copied message must not keep another's
		message.Set(MessageHeader, voiding(copies))
	}
	message.Set(Header, s.Export())
	return err
}

// voiding returns what voids these stamps, and no later one.
func voiding(copies []string) string {
	if at := stampTime(slices.MaxFunc(copies, compareStamps)); at != 0 && at != math.MaxUint64 {
		return fmt.Sprint(noStamp, "-", at)
	}
	return noStamp
}

// stampsFrom returns the stamps that it could get, and what became of each home. They share the wait, if there is one.
func stampsFrom(ctx context.Context, homes []*Client, wait time.Duration) (string, []error) {
	stamps, errs := make([]string, len(homes)), make([]error, len(homes))
	for i, c := range homes {
		own, cancel := context.WithTimeout(ctx, cmp.Or(wait/time.Duration(len(homes)), math.MaxInt64))
		stamps[i], errs[i] = c.stamp(own)
		cancel()
	}
	return strings.Join(slices.DeleteFunc(stamps, func(stamp string) bool { return stamp == "" }), "."), errs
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
	if len(copies) == 0 || slices.Contains(copies, "") {
		return ""
	}
	if latest := slices.MaxFunc(copies, compareStamps); !strings.HasPrefix(latest, noStamp) {
		return latest
	}
	return ""
}

// compareStamps puts noStamp, whose letter follows a stamp's, after a stamp of its time.
func compareStamps(a, b string) int {
	return cmp.Or(cmp.Compare(stampTime(a), stampTime(b)), cmp.Compare(a, b))
}

// stampTime reads the time of the first stamp, after its "m" and its cluster.
func stampTime(stamps string) uint64 {
	if rest, void := strings.CutPrefix(stamps, noStamp); void {
		if at, err := strconv.ParseUint(strings.TrimPrefix(rest, "-"), 10, 64); err == nil {
			return at
		}
		return math.MaxUint64
	}
	first, _, _ := strings.Cut(stamps, ".")
	if body, err := base64.RawURLEncoding.DecodeString(first[min(1, len(first)):]); err == nil && len(body) == stampBytes {
		return binary.LittleEndian.Uint64(body[4:])
	}
	return 0
}

type messageIDKey struct{}

// identify gives a write its ID. That of a message is never replaced in a retry.
func (c *Client) identify(ctx context.Context, cmd *call, ttl time.Duration) {
	cmd.batch.awaitUnanswered(ctx)
	if id, ok := ctx.Value(messageIDKey{}).(string); ok {
		cmd.text = resp.AppendBulk(resp.AppendBulk(cmd.text, "ID"), id)
	} else {
		cmd.addID(c.newID(ctx, ttl))
	}
}
