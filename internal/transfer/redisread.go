package transfer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

const (
	// Replies count against a source's maxmemory, so a full one evicts as much as it is asked for at once.
	scanKeys, replyBytes = 512, 64 << 10
	// maxRereads bounds the reads of a key whose TTL keeps changing.
	maxRereads = 20
	// What PTTL gives for a key with no TTL, and for none.
	noTTL, noKey = -1, -2
)

// timedSink takes rows whose deadlines are early by up to slack.
type timedSink func(rows []Row, slack time.Duration) error

// scan lists the server's keys, as rows with no values.
func (p *primary) scan(ctx context.Context, sink Sink) error {
	for cursor := uint64(0); ; {
		step, err := p.do(ctx, p.server.B().Scan().Cursor(cursor).Match(p.Match).Count(scanKeys).Build())[0].AsScanEntry()
		if err != nil {
			return err
		}
		keys := make([]Row, len(step.Elements))
		for i, key := range step.Elements {
			keys[i].Key = key
		}
		if err, cursor = sink(keys), step.Cursor; cursor == 0 || err != nil {
			return err
		}
	}
}

// readAll reads those of some keys that have a value of any type.
func (p *primary) readAll(ctx context.Context, keys []Row, sink Sink) error {
	return p.read(ctx, keys, func(rows []Row, _ time.Duration) error { return sink(rows) }, func(key string) error {
		row, err := p.readCollection(ctx, key)
		if row == nil || err != nil {
			return err
		}
		return sink([]Row{*row})
	})
}

// read asks for the values' sizes first, so that it never fetches much at once. It calls other with
// each key that is not a string. Those come last, since they are slow and a string's ticket may be waiting.
func (p *primary) read(ctx context.Context, keys []Row, sink timedSink, other func(key string) error) error {
	var commands []valkey.Completed
	for i := range keys {
		commands = append(commands, p.server.B().Strlen().Key(keys[i].Key).Build())
	}
	var page, others []string
	var bytes int64
	for i, reply := range p.do(ctx, commands...) {
		size, err := reply.AsInt64()
		p.leftOut.Delete(keys[i].Key)
		switch key := keys[i].Key; {
		case refusedAs(err, "MOVED") && p.own != nil && !p.own[keyspace.Slot([]byte(key))]: // a resharding left it behind, so no client can read it
		case refusedAs(err, "MOVED"):
			return errSlotsMoved
		case size > keyspace.MaxValueBytes || !fits(&keys[i]):
			p.leaveOut(key)
		case refusedAs(err, "WRONGTYPE"):
			others = append(others, key)
		case err != nil:
			return err
		default:
			page, bytes = append(page, key), bytes+size
		}
		if bytes >= replyBytes {
			if err := p.fetch(ctx, keycmd.String, page, sink); err != nil {
				return err
			}
			page, bytes = page[:0], 0
		}
	}
	if err := p.fetch(ctx, keycmd.String, page, sink); err != nil {
		return err
	}
	for _, key := range others {
		if err := other(key); err != nil {
			return err
		}
	}
	return nil
}

func (p *primary) fetch(ctx context.Context, t keycmd.Type, keys []string, sink timedSink) (err error) {
	for try := 0; len(keys) > 0 && err == nil; try++ {
		if try == maxRereads {
			return fmt.Errorf("the TTL of %.100q kept changing while it was read; run this again", keys[0])
		}
		keys, err = p.fetchOnce(ctx, t, keys, sink)
	}
	return err
}

// fetchOnce reads each value between two readings of its TTL, and returns the keys for which those differ.
// A transaction would be simpler, but a full Redis 7.0 refuses it.
func (p *primary) fetchOnce(ctx context.Context, t keycmd.Type, keys []string, sink timedSink) (changed []string, err error) {
	const perKey = 3
	var commands []valkey.Completed
	for _, key := range keys {
		b := p.server.B()
		commands = append(commands, b.Pttl().Key(key).Build(), wholeValue(b, t, key), b.Pttl().Key(key).Build())
	}
	replies, asked, slack := p.timed(ctx, commands)
	page := make([]Row, 0, len(keys))
	for i, key := range keys {
		before, beforeErr := replies[perKey*i].AsInt64()
		value, err := storedForm(t, replies[perKey*i+1])
		ttl, ttlErr := replies[perKey*i+2].AsInt64()
		row := Row{Key: key, Value: value, Type: t}
		if t != keycmd.String {
			row.Kind = Decided
		}
		switch {
		case valkey.IsValkeyNil(err): // gone since the scan
		case refusedAs(err, "WRONGTYPE"), errors.Is(err, keycmd.ErrLargeValue), !fits(&row),
			ttl > keyspace.MaxDeadlineUnixMilli-asked.UnixMilli():
			p.leaveOut(key)
		case beforeErr != nil || err != nil || ttlErr != nil:
			return nil, errors.Join(fmt.Errorf("%.100q could not be read", key), beforeErr, err, ttlErr)
		case ttl != before && (ttl < 0 || ttl > before || before-ttl > slack.Milliseconds()), ttl == noKey:
			changed = append(changed, key)
		case ttl == noTTL:
			page = append(page, row)
		default:
			row.Expires = time.UnixMilli(asked.UnixMilli() + ttl)
			page = append(page, row)
		}
	}
	return changed, sink(page, slack)
}

// retimed returns the keys that no longer have their rows' deadlines.
func (p *primary) retimed(ctx context.Context, rows []Row, slack time.Duration) (changed []string, err error) {
	commands := make([]valkey.Completed, len(rows))
	for i := range rows {
		commands[i] = p.server.B().Pttl().Key(rows[i].Key).Build()
	}
	replies, asked, ownSlack := p.timed(ctx, commands)
	for i := range rows {
		ttl, err := replies[i].AsInt64()
		if err != nil {
			return nil, err
		}
		same := ttl == noTTL
		if deadline := rows[i].Expires; !deadline.IsZero() {
			later := ttl - (deadline.UnixMilli() - asked.UnixMilli())
			same = ttl >= 0 && later <= slack.Milliseconds() && -later <= ownSlack.Milliseconds()
		}
		if !same {
			changed = append(changed, rows[i].Key)
		}
	}
	return changed, nil
}

func (w *walk) leaveOut(key string) { w.leftOut.Store(key, nil) }
