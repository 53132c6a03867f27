package wptest

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// dates orders writes and stamps. All fakes share it, since any of them may stamp a message.
var dates atomic.Int64

// origin is what a write's ID says of it.
type origin struct {
	date    int64 // zero for a fill
	step    int64
	decided bool
	message string        // the stamp; empty unless the ID is a message's
	sentAt  time.Duration // by the time that Advance moves
}

func (m *model) stamp(tokens string) []byte {
	return resp.AppendCommand(nil, tokens, fmt.Sprintf("m%d-%d", dates.Add(1), m.now))
}

func originOf(id string) (o origin, _ error) {
	stamp, _, ofMessage := strings.Cut(id, "+")
	if !ofMessage {
		return origin{date: dates.Add(1)}, nil
	}
	if _, err := fmt.Sscanf(id, "m%d-%d+%d", &o.date, &o.sentAt, &o.step); err != nil {
		return o, errors.New("BADID the message has no stamp from a fake")
	}
	o.message = stamp
	return o, nil
}

// date gives writes their origin, and a message's the places of the writes that they lose to.
// It fails if the session knows of one that is not the same message's, or if one is a settled decision.
func (m *model) date(writes []write, id, tokens string) error {
	from, err := originOf(id)
	if err != nil {
		return err
	}
	known, err := m.pastOf(tokens)
	if err != nil {
		return err
	}
	settled := new(big.Int)
	m.addSettled(settled)
	for i := range writes {
		w := &writes[i]
		w.origin = from
		if from.message != "" && w.expires != 0 {
			if w.expires -= m.now - from.sentAt; w.expires <= m.now {
				return errors.New("BADID the TTL has run out since the message was sent")
			}
		}
		w.losesTo = slices.DeleteFunc(m.placesAfter(w.key, -1), func(place int) bool {
			return from.message == "" || !m.writes[place].follows(from)
		})
		if slices.ContainsFunc(w.losesTo, func(place int) bool {
			other := &m.writes[place]
			return other.message != from.message && (known.Bit(place) == 1 || other.decided && settled.Bit(place) == 1)
		}) {
			return errors.New("STALE a key has a write from after the message was sent")
		}
	}
	return nil
}

func (o origin) follows(other origin) bool {
	if o.message == other.message {
		return o.step > other.step
	}
	return o.date > other.date
}
