package feed

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// log is a stream's recent changes, in the order in which it had them.
type log struct {
	batches []*batch
	bytes   int
	// dropped covers those that it has no more.
	dropped wire.Position
}

// batch does not change once it is in a log.
type batch struct {
	wire.Changes
	// upTo covers its own At, and that of every earlier one.
	upTo     wire.Position
	loggedAt stamp.Time
	bytes    int
}

func (l *log) add(changes *wire.Changes, now stamp.Time) *batch {
	const batchBytes, changeBytes = 240, 64
	b := &batch{Changes: *changes, upTo: changes.At, loggedAt: now, bytes: batchBytes + len(changes.Token)}
	for _, ch := range b.List {
		b.bytes += changeBytes + len(ch.Key) + len(ch.Message)
	}
	b.upTo.Merge(new(l.upTo()))
	l.batches, l.bytes = append(l.batches, b), l.bytes+b.bytes
	return b
}

// upTo covers all that it has had.
func (l *log) upTo() wire.Position {
	if len(l.batches) == 0 {
		return l.dropped
	}
	return l.batches[len(l.batches)-1].upTo
}

// dropOldest returns the bytes that it has freed.
func (l *log) dropOldest() int {
	b := l.batches[0]
	l.batches[0], l.batches = nil, l.batches[1:]
	l.dropped, l.bytes = b.upTo, l.bytes-b.bytes
	return b.bytes
}

// eventBytes is about the size of a change as a client gets it.
func eventBytes(ch *wire.KeyChange, token string) int {
	return len(ch.Key) + len(ch.Message) + len(token) + 48
}

// replay returns, in order, the last change of each wanted key, unless a reader at from has heard of
// it. That reader then lacks none after since, which is from unless the log falls short or they are too many.
func (l *log) replay(from *wire.Position, mostBytes int, wanted func(key string) bool) (found []wire.Changes, since wire.Position) {
	since, bytes, met := l.dropped, 0, map[string]bool{}
	for _, b := range slices.Backward(l.batches) {
		if from.Covers(&b.upTo) {
			break
		}
		var list []wire.KeyChange
		heard := from.Covers(&b.At)
		for _, ch := range b.List {
			if wanted(ch.Key) && !met[ch.Key] {
				if met[ch.Key] = true; !heard {
					list, bytes = append(list, ch), bytes+eventBytes(&ch, b.Token)
				}
			}
		}
		if bytes > mostBytes {
			since = b.upTo
			break
		}
		if len(list) > 0 {
			found = append(found, wire.Changes{At: b.At, Token: b.Token, Era: b.Era, List: list, Replayed: true})
		}
	}
	slices.Reverse(found)
	since.Merge(from)
	return found, since
}
