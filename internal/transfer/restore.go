package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Restore is Import for a backup. A command such as INCR that comes ahead of its key's row starts from nothing,
// and a load takes the database's row for a value. So Restore fails if either has come first, and tells name of each such key.
func (l *Loader) Restore(ctx context.Context, rows iter.Seq2[Row, error], name func(key string)) error {
	c := &restoreCheck{Loader: l}
	err := (&importer{Loader: l, check: c.readBack}).run(ctx, rows)
	lost := c.lost()
	for _, key := range lost {
		name(key)
	}
	if len(lost) > 0 {
		err = errors.Join(err, fmt.Errorf("%d rows may be lost, such as %.100q, because a load or a command like INCR reached their keys first; "+
			"stop the clients, and import those rows with --overwrite", len(lost), lost[0]))
	}
	return err
}

// restoreCheck finds the rows in whose place a client has left something that does not build on them.
// Its fields are guarded by the Loader's mu.
type restoreCheck struct {
	*Loader
	// decided has the keys that a decision reached first, and loaded those that have a fill in place of a value.
	decided, loaded []string
	// filled has the hashes of the keys whose fills may be the restore's own, from a newer backup.
	filled []uint64
}

func (c *restoreCheck) readBack(ctx context.Context, r *region, rows []*Row) error {
	keys, rowOf := make([]string, len(rows)), make(map[string]*Row, len(rows))
	for i, row := range rows {
		keys[i], rowOf[row.Key] = row.Key, row
	}
	return r.dump(ctx, keys, func(page []Row) error {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, ours := range page {
			row := rowOf[ours.Key]
			switch same := ours.Kind != Ended && ours.Type == row.Type && bytes.Equal(ours.Value, row.Value); {
			case ours.Kind == Loaded && row.Kind != Written && row.Kind != Decided:
				if same {
					c.filled = append(c.filled, keyspace.Hash([]byte(row.Key)))
				}
			case same || c.expired(row):
			case ours.Kind == Loaded:
				c.loaded = append(c.loaded, row.Key)
			case ours.Kind.ofDecision():
				c.decided = append(c.decided, row.Key)
			}
		}
		return nil
	})
}

func (c *restoreCheck) lost() []string {
	slices.Sort(c.filled)
	keys := slices.Concat(c.decided, slices.DeleteFunc(c.loaded, func(key string) bool {
		_, own := slices.BinarySearch(c.filled, keyspace.Hash([]byte(key)))
		return own
	}))
	slices.Sort(keys)
	return slices.Compact(keys)
}
