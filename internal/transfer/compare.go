package transfer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// A SET gives both caches the same value whenever it comes, but an HSET or an INCR builds on what it finds.
// One that comes ahead of the copy starts from nothing, and one that the copy overtakes is made twice. So a
// migration compares each value that a decision has made with the source's; see journal/decisions-beside-a-migration.md.

// comparePause lets a change that the source has reach this cluster too.
const comparePause = 10 * time.Millisecond

// compareDecided notes those of some keys that never come to agree with the source.
func (m *migration) compareDecided(ctx context.Context, r *region, keys []string) (err error) {
	for range maxRereads {
		if keys, err = m.compareOnce(ctx, r, keys); err != nil || len(keys) == 0 {
			return err
		}
		if !ctxtime.Sleep(ctx, comparePause) {
			return ctx.Err()
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.differing = append(m.differing, keys...)
	return nil
}

// compareOnce returns the keys that differed, and mends those that it may.
func (m *migration) compareOnce(ctx context.Context, r *region, keys []string) (differed []string, err error) {
	err = r.dump(ctx, keys, func(rows []Row) error {
		for i := range rows {
			differs, mended, err := m.compare(ctx, &rows[i])
			if differs {
				differed = append(differed, rows[i].Key)
			}
			if mended != nil {
				err = m.mend(ctx, r, rows[i].Key)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return differed, err
}

// compare reports whether a row is decided, and the source has another. It returns the source's
// too, if that may replace it: it has all that the row has, or the operator has said so.
func (m *migration) compare(ctx context.Context, ours *Row) (differs bool, mended *Row, err error) {
	if !ours.Decided {
		return false, nil, nil
	}
	theirs, err := m.source.readCollection(ctx, ours.Key)
	switch {
	case theirs == nil || err != nil:
		return false, nil, err
	case ours.within(theirs) && theirs.within(ours) && (theirs.Expires.IsZero() || !ours.Expires.IsZero()):
		return false, nil, nil
	case ours.within(theirs) || m.overwrite:
		return true, theirs, nil
	}
	return true, nil, nil
}

func (row *Row) within(whole *Row) bool {
	return row.Type == whole.Type && keycmd.Within(row.Type, row.Value, whole.Value)
}

// mend compares a key again while it is watched, so that no change since then is replaced.
func (m *migration) mend(ctx context.Context, r *region, key string) error {
	_, err := m.putIfUnchanged(ctx, r, key, func(string) (mended *Row, err error) {
		err = r.dump(ctx, []string{key}, func(rows []Row) (err error) {
			if len(rows) > 0 {
				_, mended, err = m.compare(ctx, &rows[0])
			}
			return err
		})
		return mended, err
	})
	return err
}

// differences is the error that ends a migration in which some keys did not agree, or nil.
func (m *migration) differences() error {
	if len(m.differing) == 0 {
		return nil
	}
	return fmt.Errorf("%d keys differ from the source's, such as %.100q, because a command like INCR changed them here before or while they were copied; "+
		"stop changing them, and run this again with --overwrite to take the source's values", len(m.differing), slices.Min(m.differing))
}
