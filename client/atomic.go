package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Change is one key's part of an atomic write.
type Change struct {
	Key   string
	Value []byte
	// TTL is zero for a value that lives for ever.
	TTL time.Duration
	// Delete removes the key instead.
	Delete bool
}

// Atomic makes changes to keys on any shards. They become visible together or not at
// all, also if it returns an error. The last change of a key counts. It takes up to
// 4,096 keys, and 4 MiB in all.
func (c *Client) Atomic(ctx context.Context, changes ...Change) error {
	if len(changes) == 0 {
		return nil
	}
	if err := checkAtomic(changes); err != nil {
		return err
	}
	var ops []byte
	var shortest time.Duration
	keys, args := make([]string, len(changes)), 0
	for i, change := range changes {
		var n int
		ops, n = change.appendTo(ops)
		keys[i], args = change.Key, args+n
		if !change.Delete && change.TTL > 0 {
			shortest = min(cmp.Or(shortest, change.TTL), change.TTL)
		}
	}
	b, err := c.begin(ctx, keys...)
	if err != nil {
		return err
	}
	defer b.release()
	lane := mainLane
	if len(ops) >= bulkBytes {
		lane = bulkLane
	}
	// Two of the write's three rounds go to the shard of its lowest key.
	cmd := b.add(lane, b.routes.of(slices.Min(keys)), 0)
	cmd.start("WP.ATOMIC", 1+args+2)
	cmd.text = append(resp.AppendBulk(cmd.text, b.token), ops...)
	c.identify(ctx, cmd, shortest)
	return b.exchange(ctx)
}

// writeLate makes the command a copy of a write whose TTL has ended. LATE has servers leave a miss in place of such a value.
func (c *call) writeLate(old *call) {
	header, rest, _ := bytes.Cut(old.text[:old.idAt], []byte("\r\n"))
	words, _ := resp.ParseInt(header[1:])
	c.text = append(resp.AppendArray(c.text[:0], int(words)+1), rest...)
	c.text = resp.AppendBulk(old.id.appendBulk(c.text), "LATE")
}

func checkAtomic(changes []Change) error {
	size := 0
	for i := range changes {
		if err := checkTTL(changes[i].TTL); err != nil {
			return err
		}
		size += len(changes[i].Key) + len(changes[i].Value)
	}
	if len(changes) > keyspace.MaxKeysPerGet || size > keyspace.MaxValueBytes {
		return fmt.Errorf("%w: %d changes of %d bytes are over the limit of %d changes and %d bytes for an atomic write",
			ErrInvalid, len(changes), size, keyspace.MaxKeysPerGet, keyspace.MaxValueBytes)
	}
	return nil
}

// appendTo appends the change's arguments, and returns how many they are.
func (ch *Change) appendTo(dst []byte) (_ []byte, args int) {
	if ch.Delete {
		return resp.AppendBulk(resp.AppendBulk(dst, "DEL"), ch.Key), 2
	}
	dst = resp.AppendBulk(resp.AppendBulk(resp.AppendBulk(dst, "SET"), ch.Key), ch.Value)
	if ch.TTL == 0 {
		return dst, 3
	}
	return resp.AppendBulkInt(resp.AppendBulk(dst, "PX"), ceilMillis(ch.TTL)), 5
}
