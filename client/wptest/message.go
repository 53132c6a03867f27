package wptest

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// origin is what a write's ID says of it.
type origin struct {
	date    int64 // in unix microseconds; zero for a fill
	step    int64
	message string // the ID but for its step; empty unless it is a message's
	senders string // the message's token
}

var idForm = regexp.MustCompile(`^(\d+)(?:\+(\d+)(:(\d+)-\d+)?@(.*))?`)

// originOf dates a message as a cluster does: by its stamp, to within a second of the queue's timestamp.
func originOf(id string) origin {
	parts := idForm.FindStringSubmatch(id)
	sent, _ := strconv.ParseInt(parts[1], 10, 64)
	if parts[2] == "" {
		return origin{date: sent}
	}
	step, _ := strconv.ParseInt(parts[2], 10, 64)
	stamp, _ := strconv.ParseInt(cmp.Or(parts[4], parts[1]), 10, 64)
	slack := time.Second.Microseconds()
	return origin{min(max(stamp, sent-slack), sent+slack), step, parts[1] + parts[3] + "@" + parts[5], parts[5]}
}

// date gives writes their origin, and a message's the places of the writes that they lose to.
// It fails if the session knows of one that is not the same message's.
func (m *model) date(writes []write, from origin, tokens string) error {
	senders, err := m.pastOf(cmp.Or(from.senders, tokens))
	known, errKnown := m.pastOf(tokens)
	if err = cmp.Or(err, errKnown); err != nil {
		return err
	}
	for i := range writes {
		w := &writes[i]
		w.origin = from
		w.losesTo = slices.DeleteFunc(m.placesAfter(w.key, -1), func(place int) bool {
			return from.message == "" || senders.Bit(place) == 1 || !m.writes[place].follows(from)
		})
		if slices.ContainsFunc(w.losesTo, func(place int) bool { return known.Bit(place) == 1 && m.writes[place].message != from.message }) {
			return errors.New("STALE a key has a write from after the message was sent")
		}
	}
	return nil
}

func (o origin) follows(other origin) bool {
	return o.date > other.date || o.message == other.message && o.step > other.step
}
