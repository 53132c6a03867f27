package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// dump reads those of some keys that have a value, have Ended or were Sought.
func (r *region) dump(ctx context.Context, keys []string, sink Sink) error {
	return r.dumpAgain(ctx, keys, 0, sink)
}

// dumpAgain is given how often a large collection among them was replaced while it was read.
func (r *region) dumpAgain(ctx context.Context, keys []string, try int, sink Sink) error {
	if len(keys) == 0 {
		return nil
	}
	reply, err := r.do(ctx, append([]string{"WP.EXPORT"}, keys...)...)
	const surelyFit = keyspace.MaxReadBytes / keyspace.MaxValueBytes
	if refusedWith(err, gateway.ErrTooLarge) && len(keys) > surelyFit {
		for some := range slices.Chunk(keys, max(len(keys)/8, surelyFit)) {
			if err := r.dump(ctx, some, sink); err != nil {
				return err
			}
		}
		return nil
	}
	if err != nil {
		return err
	}
	fields, err := reply.ToArray()
	if r.opts.snapshot != nil && len(fields) == 1+3*len(keys) {
		verdicts, _ := fields[0].AsBytes()
		if err := r.opts.snapshot.check(verdicts); err != nil {
			return err
		}
		fields = fields[1:]
	}
	if err != nil || len(fields) != 3*len(keys) {
		return errors.Join(errors.New("the reply to WP.EXPORT is malformed"), err)
	}
	page := make([]Row, 0, len(keys))
	for i, key := range keys {
		row := Row{Key: key}
		if err := row.takeKind(fields[len(keys)+i]); err != nil {
			return err
		}
		if !row.hasValue() {
			page = append(page, row)
		}
		if row.Value, err = fields[2*len(keys)+i].AsBytes(); valkey.IsValkeyNil(err) {
			continue
		}
		deadline, deadlineErr := fields[i].AsInt64()
		if err = errors.Join(err, deadlineErr); err != nil {
			return err
		}
		if deadline > 0 {
			row.Expires = time.UnixMilli(deadline)
		}
		if !new(keycmd.State{Type: row.Type, Value: row.Value}).Paged() {
			page = append(page, row)
		} else if err := r.dumpLarge(ctx, row, try, sink); err != nil {
			return err
		}
	}
	return sink(page)
}

// takeKind reads an element of WP.EXPORT's second list.
func (row *Row) takeKind(kind valkey.ValkeyMessage) error {
	if kind.IsInt64() {
		hint, err := kind.AsBool()
		if hint { // release 2ca5181a gives 0 for a set and a fill alike
			row.Kind = Disputed
		}
		return err
	}
	name, err := kind.AsBytes()
	t, typed := keycmd.ParseType(name)
	switch {
	case typed:
		row.Kind, row.Type = Decided, t
	case string(name) == "loaded":
		row.Kind = Loaded
	case string(name) == "written":
		row.Kind = Written
	case string(name) == "ended":
		row.Kind = Ended
	case string(name) == "sought":
		row.Kind = Sought
	default:
		return errors.Join(fmt.Errorf("the kind %q is unknown; use the cluster's release of this program", name), err)
	}
	return nil
}
