package transfer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Restore is Import for a backup. It calls halt, which must stop the cluster's decisions, once the input has shown itself to be one.
//
// A command such as INCR that came before that has started from nothing, and a load takes the database's row for a
// value. So Restore fails if either has come ahead of a key's row, and tells name of each such key.
func (l *Loader) Restore(ctx context.Context, m *topology.Map, rows iter.Seq2[Row, error], halt func() error, name func(key string)) error {
	c := &restoreCheck{Loader: l, cluster: m}
	err := (&importer{Loader: l, check: c.readBack}).run(ctx, preparedBy(halt, rows))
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

// preparedBy calls prepare before the first row, or at the end if there is none. It does not if the input fails first.
func preparedBy(prepare func() error, rows iter.Seq2[Row, error]) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		prepare := sync.OnceValue(prepare)
		for row, err := range rows {
			if err == nil {
				err = prepare()
			}
			if !yield(row, err) || err != nil {
				return
			}
		}
		if err := prepare(); err != nil {
			yield(Row{}, err)
		}
	}
}

// restoreCheck finds the rows in whose place a client has left something that does not build on them.
// Its fields are guarded by the Loader's mu.
type restoreCheck struct {
	*Loader
	cluster *topology.Map
	// decided has the keys that a decision reached first, and loaded those that a load did, where the backup has a value.
	decided, loaded []string
	// filled has the hashes of the keys whose fills may be the restore's own, from a newer backup.
	filled []uint64
}

func (c *restoreCheck) readBack(ctx context.Context, r *region, rows []*Row, unused []string) error {
	keys, rowOf := make([]string, len(rows)), make(map[string]*Row, len(rows))
	for i, row := range rows {
		keys[i], rowOf[row.Key] = row.Key, row
	}
	if err := c.hearHomes(ctx, r, unused); err != nil {
		return err
	}
	var equal []string
	err := r.dump(ctx, keys, func(page []Row) error {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, ours := range page {
			row := rowOf[ours.Key]
			byLoad := ours.Kind == Loaded || ours.Kind == Sought
			switch same := ours.hasValue() && ours.within(row) && row.within(&ours); {
			case byLoad && row.Kind != Written && row.Kind != Decided:
				if same || c.expired(row) {
					c.filled = append(c.filled, keyspace.Hash([]byte(row.Key)))
				}
			case same && ours.Kind != Decided || c.expired(row):
			case same && ours.Expires.Equal(row.Expires):
				equal = append(equal, row.Key)
			case byLoad:
				c.loaded = append(c.loaded, row.Key)
			case ours.Kind.ofDecision():
				c.decided = append(c.decided, row.Key)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.checkCopied(ctx, r, equal)
}

// checkCopied takes keys whose decided values equal their rows. That is right if a retry or an
// earlier run has stored them, but an INCR from nothing equals a row of 1 too.
func (c *restoreCheck) checkCopied(ctx context.Context, r *region, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	reply, err := r.do(ctx, append([]string{"WP.COPIED"}, keys...)...)
	if err != nil {
		return err
	}
	copied, err := reply.AsIntSlice()
	if err != nil || len(copied) != len(keys) {
		return errors.Join(errors.New("the reply to WP.COPIED is malformed"), err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, key := range keys {
		if copied[i] == 0 {
			c.decided = append(c.decided, key)
		}
	}
	return nil
}

// hearHomes has r's reads reflect every decision that missed the row of one of the keys. It reads each in its
// home, unless that is r, with a token that covers the row. So any later decision builds on that.
// The keys must not have ended, since a decision that finds a tombstone leaves one of its own.
func (c *restoreCheck) hearHomes(ctx context.Context, r *region, keys []string) error {
	var reads [][]string
	for _, key := range keys {
		if table := c.cluster.Scopes; table.IsHomed([]byte(key), c.cluster) && table.HomeOf([]byte(key), c.cluster).Region != r.opts.Number {
			reads = append(reads, []string{"WP.DO", key, r.session(), "ID", "*", "EXISTS"})
		}
	}
	replies, err := r.doAll(ctx, reads)
	if err != nil {
		return fmt.Errorf("each row is checked in its key's home: %w", err)
	}
	for i := range replies {
		results, err := replies[i].ToArray()
		if err != nil || len(results) == 0 {
			return errors.Join(errors.New("the reply to WP.DO is malformed"), err)
		}
		seen, err := tokenIn(results[0], nil)
		if err != nil {
			return err
		}
		r.opts.Start.Merge(&seen)
	}
	return nil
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
