package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// ErrForgotten refuses rows that were read before the transfer began.
var ErrForgotten = errors.New("the cluster no longer has a record of every key that was deleted, expired, evicted or lost, so these rows could bring back old values")

// Import caches rows of any age, but only for keys that have never been written. It stops with
// ErrForgotten if a shard cannot tell, so the caller should RetainDeletes meanwhile. Of the rows
// for one key, that with the highest revision is kept, or else the first.
func (l *Loader) Import(ctx context.Context, rows iter.Seq2[Row, error]) error {
	return (&importer{Loader: l}).run(ctx, rows)
}

// Restore is Import for a backup. A command such as INCR that comes ahead of its key's row starts from
// nothing, and the row is lost. So Restore fails if a decision has come first, and tells name of each such key.
func (l *Loader) Restore(ctx context.Context, rows iter.Seq2[Row, error], name func(key string)) error {
	m := &importer{Loader: l, name: name}
	err := m.run(ctx, rows)
	if len(m.overtaken) > 0 {
		err = errors.Join(err, fmt.Errorf("%d rows may be lost, such as %.100q, because a command like INCR or SET NX reached their keys first; "+
			"stop the clients, and import those rows with --overwrite", len(m.overtaken), slices.Min(m.overtaken)))
	}
	return err
}

type importer struct {
	*Loader
	// closed has the keys of which the cluster cannot tell that a row has come: it had expired, or was decided.
	// Each has the revision that a later row must exceed.
	closed sync.Map
	// name is nil unless the rows are a backup's. It and overtaken are guarded by the Loader's mu.
	name      func(key string)
	overtaken []string
}

func (m *importer) run(ctx context.Context, rows iter.Seq2[Row, error]) error {
	err := m.spread(ctx, thatFit(rows), m.load)
	if refusedWith(err, gateway.ErrForgotten) {
		return ErrForgotten
	}
	return err
}

func (m *importer) load(ctx context.Context, r *region, batch []Row) error {
	var left Totals
	var rows, doubtful []*Row
	var generations []string
	var commands [][]string
	for i := range batch {
		row := &batch[i]
		generation, err := m.generationOf(ctx, r, row.Group, true)
		if err != nil {
			return err
		}
		floor, closed := m.closed.Load(row.Key)
		if closed = closed && row.Revision <= floor.(int64); !closed && (row.Kind == Decided || m.expired(row)) {
			m.closed.Store(row.Key, cmp.Or(row.Revision, math.MaxInt64))
		}
		needless, err := m.endsNothing(ctx, r, row)
		switch {
		case err != nil:
			return err
		case needless:
			left.Expired++
		case closed, row.Group != "" && generation == "":
			left.Skipped++
		case row.Kind == Decided:
			if stored, err := m.loadDecided(ctx, r, row); err != nil {
				return err
			} else if !stored {
				doubtful = append(doubtful, row)
			}
		default:
			rows, generations = append(rows, row), append(generations, generation)
			commands = append(commands, withRevision(loadCommand(row.Key, "UNUSED"), row))
		}
	}
	lookups, err := r.lookUp(ctx, commands)
	if err != nil {
		return err
	}
	commands = commands[:0]
	for i, row := range rows {
		switch found := &lookups[i]; {
		case found.ticket != "":
			commands = append(commands, m.fillCommand(row, generations[i], found, ofAnyAge))
		case found.found && found.value == generations[i]+string(row.Value):
			left.Cached++
		default:
			left.Skipped++
		}
	}
	m.count(left)
	done, err := r.store(ctx, commands)
	if m.count(done); err != nil || m.name == nil {
		return err
	}
	return m.noteOvertaken(ctx, r, append(doubtful, rows...))
}

// endsNothing reports whether a row has expired, and need not be sent to end one of a lower revision.
func (m *importer) endsNothing(ctx context.Context, r *region, row *Row) (bool, error) {
	if expired := m.expired(row); !expired || row.Revision == 0 {
		return expired, nil
	}
	lookups, err := r.lookUp(ctx, [][]string{loadCommand(row.Key, "UNUSED")})
	return err == nil && lookups[0].ticket != "", err
}

// loadDecided reports whether the row was stored, or has expired.
func (m *importer) loadDecided(ctx context.Context, r *region, row *Row) (bool, error) {
	done, err := m.putIfUnchanged(ctx, r, row.Key, func(token string) (*Row, error) {
		lookups, err := r.lookUp(ctx, [][]string{{"WP.LOAD", row.Key, token, "UNUSED"}})
		if err == nil && lookups[0].ticket == "" {
			return nil, nil
		}
		return row, err
	}, "NX")
	if err == nil && done == (Totals{}) {
		done.Skipped++
	}
	m.count(done)
	return done.Skipped == 0, err
}

// noteOvertaken finds the rows in whose place a decision has left something else.
func (m *importer) noteOvertaken(ctx context.Context, r *region, rows []*Row) error {
	keys, rowOf := make([]string, len(rows)), make(map[string]*Row, len(rows))
	for i, row := range rows {
		keys[i], rowOf[row.Key] = row.Key, row
	}
	return r.dump(ctx, keys, func(page []Row) error {
		m.mu.Lock()
		defer m.mu.Unlock()
		for _, ours := range page {
			row := rowOf[ours.Key]
			same := ours.Kind == Decided && ours.Type == row.Type && bytes.Equal(ours.Value, row.Value)
			if ours.Kind.ofDecision() && !same && !m.expired(row) {
				m.overtaken = append(m.overtaken, ours.Key)
				m.name(ours.Key)
			}
		}
		return nil
	})
}
