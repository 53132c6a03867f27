package transfer

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// A row has a large collection whole, in its stored form. It passes to and from Waypoint in parts.

var errTornCollection = errors.New("replicas differ on whether a change of a large collection came just before it")

// takeParts replaces a row's value, which is only a head, by the whole. Outside a snapshot, that
// may mix several of its states, as a scan does. It reports false if the key has come to hold something else.
func (r *region) takeParts(ctx context.Context, row *Row) (taken bool, err error) {
	var parts [][]byte
	for cursor := int64(0); cursor != 0 || parts == nil; {
		reply, err := r.do(ctx, "WP.PART", row.Key, strconv.FormatInt(cursor, 10))
		if err != nil {
			return false, err
		}
		fields, err := reply.ToArray()
		if err != nil || len(fields) != 3 {
			return false, errors.Join(errors.New("the reply to WP.PART is malformed"), err)
		}
		head, _ := fields[0].AsBytes()
		if !keycmd.SameCollection(head, row.Value) || r.opts.snapshot.holds() && !bytes.Equal(head, row.Value) {
			return false, nil
		}
		part, partErr := fields[2].AsBytes()
		if cursor, err = fields[1].AsInt64(); err != nil || partErr != nil {
			return false, errors.Join(err, partErr)
		}
		parts = append(parts, part)
	}
	row.Value = keycmd.Assemble(row.Type, parts)
	return true, nil
}

// dumpLarge gives sink the row of a large collection, or whatever its key has instead.
func (r *region) dumpLarge(ctx context.Context, row Row, try int, sink Sink) error {
	switch taken, err := r.takeParts(ctx, &row); {
	case err != nil:
		return err
	case taken:
		return sink([]Row{row})
	case try >= maxRereads && !r.opts.snapshot.holds():
		return fmt.Errorf("%.100q kept being replaced while it was read; run this again", row.Key)
	case try >= maxRereads:
		if err := r.opts.snapshot.lose(errTornCollection); err != nil {
			return err
		}
		try = 0
	}
	return r.dumpAgain(ctx, []string{row.Key}, try+1, sink)
}

// putCommand returns the command that stores a row. It first stages one that is too large for that.
func (l *Loader) putCommand(ctx context.Context, r *region, row *Row, options ...string) ([]string, error) {
	if row.Kind == Ended {
		return []string{"DEL", row.Key}, nil
	}
	value := []string{string(row.Value)}
	if row.Type != keycmd.String && len(row.Value) > keycmd.MaxValueBytes {
		name := rand.Text()
		for part, entries := range keycmd.Parts(row.Type, row.Value) {
			value = []string{"", "STAGED", name, strconv.Itoa(entries)}
			stage := []string{"WP.DO", row.Key, r.session(), "ID", "*", "PUT", row.Type.String(), string(part), "STAGE", name, value[3]}
			if _, err := r.decideAll(ctx, [][]string{stage}); err != nil {
				return nil, err
			}
		}
	}
	return l.withExpiry(append(append([]string{"PUT", row.Key, row.Type.String()}, value...), options...), row), nil
}
