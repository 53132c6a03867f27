package transfer

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// maxSourceBytes is the most memory that a collection may take in a source, which must list it in one reply.
const maxSourceBytes = 4 * keycmd.MaxCollectionBytes

// readCollection returns the row of a key that is not a string, or nil if that has gone or is left out.
func (p *primary) readCollection(ctx context.Context, key string) (row *Row, err error) {
	b := p.server.B()
	replies := p.do(ctx, b.Type().Key(key).Build(), b.MemoryUsage().Key(key).Build())
	name, err := replies[0].AsBytes()
	if err != nil || string(name) == "none" {
		return nil, err
	}
	size, err := replies[1].AsInt64()
	if err != nil && !valkey.IsValkeyNil(err) {
		return nil, err
	}
	t, known := keycmd.ParseType(name)
	if !known || size > maxSourceBytes {
		p.leaveOut(key)
		return nil, nil
	}
	err = p.fetch(ctx, t, []string{key}, func(rows []Row, _ time.Duration) error {
		if len(rows) > 0 {
			row = &rows[0]
		}
		return nil
	})
	if err != nil || row == nil || t != keycmd.Hash || !p.timesFields {
		return row, err
	}
	if timed, err := p.hasTimedField(ctx, key); timed || err != nil {
		p.leaveOut(key)
		return nil, err
	}
	return row, nil
}

// hasTimedField reports whether any field of a hash has a TTL, which Waypoint cannot keep.
func (p *primary) hasTimedField(ctx context.Context, key string) (bool, error) {
	b := p.server.B()
	fields, err := p.do(ctx, b.Hgetall().Key(key).Build())[0].AsStrMap()
	if err != nil || len(fields) == 0 {
		return false, err
	}
	ask := b.Hpttl().Key(key).Fields().Numfields(int64(len(fields))).Field(slices.Collect(maps.Keys(fields))...).Build()
	ttls, err := p.do(ctx, ask)[0].AsIntSlice()
	return slices.ContainsFunc(ttls, func(ttl int64) bool { return ttl >= 0 }), err
}

// wholeValue returns the command that reads all of a value.
func wholeValue(b valkey.Builder, t keycmd.Type, key string) valkey.Completed {
	switch t {
	case keycmd.Hash:
		return b.Hgetall().Key(key).Build()
	case keycmd.Set:
		return b.Smembers().Key(key).Build()
	case keycmd.SortedSet:
		return b.Zrange().Key(key).Min("0").Max("-1").Withscores().Build()
	case keycmd.List:
		return b.Lrange().Key(key).Start(0).Stop(-1).Build()
	default:
		return b.Get().Key(key).Build()
	}
}

// storedForm reads the reply to that.
func storedForm(t keycmd.Type, reply valkey.ValkeyResult) ([]byte, error) {
	if t == keycmd.String {
		return reply.AsBytes()
	}
	words, err := wordsOf(t, reply)
	if err != nil {
		return nil, err
	}
	if len(words) == 0 {
		return nil, valkey.Nil
	}
	args := make([][]byte, len(words))
	for i, word := range words {
		args[i] = []byte(word)
	}
	return keycmd.Build(t, args)
}

// wordsOf returns the arguments that would make a collection again.
func wordsOf(t keycmd.Type, reply valkey.ValkeyResult) (words []string, err error) {
	switch t {
	case keycmd.Hash:
		fields, err := reply.AsStrMap()
		for _, field := range slices.Sorted(maps.Keys(fields)) {
			words = append(words, field, fields[field])
		}
		return words, err
	case keycmd.SortedSet:
		members, err := reply.AsZScores()
		for _, m := range members {
			words = append(words, string(keycmd.AppendDouble(nil, m.Score)), m.Member)
		}
		return words, err
	default:
		return reply.AsStrSlice()
	}
}
