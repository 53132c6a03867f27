package transfer

import (
	"context"
	"errors"
	"iter"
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

type importer struct {
	*Loader
	// closed has the keys that take no later row, though the cluster could not tell: the first had expired, or was decided.
	closed sync.Map
	// check, unless nil, is given each batch's rows once they are sent, but for those that a decision has stored.
	// Unused are the keys among them that had no history in the region.
	check func(ctx context.Context, r *region, rows []*Row, unused []string) error
}

func (m *importer) run(ctx context.Context, rows iter.Seq2[Row, error]) error {
	err := m.spread(ctx, m.expiredLast(thatFit(rows)), m.load)
	if refusedWith(err, gateway.ErrForgotten) {
		return ErrForgotten
	}
	return err
}

// expiredLast holds back each key's highest expired row that has a revision. Once sent, it
// leaves the key a history, which not even a higher revision could follow.
func (m *importer) expiredLast(rows iter.Seq2[Row, error]) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		held := map[string]Row{}
		var inputErr error
		for row, err := range rows {
			if inputErr = err; err != nil {
				break
			}
			if expired, has := held[row.Key]; has {
				if m.count(Totals{Skipped: 1}); row.Revision <= expired.Revision {
					continue
				}
				delete(held, row.Key)
			}
			if row.Revision != 0 && m.expired(&row) {
				held[row.Key] = row
			} else if !yield(row, nil) {
				return
			}
		}
		for _, row := range held {
			if !yield(row, nil) {
				return
			}
		}
		if inputErr != nil {
			yield(Row{}, inputErr)
		}
	}
}

func (m *importer) load(ctx context.Context, r *region, batch []Row) error {
	var left Totals
	var rows, doubtful []*Row
	var generations, unused []string
	var commands [][]string
	for i := range batch {
		row := &batch[i]
		generation, err := m.generationOf(ctx, r, row.Group, true)
		if err != nil {
			return err
		}
		switch _, closed := m.closed.Load(row.Key); {
		case m.expired(row) && row.Revision == 0: // one with a revision is sent, to end any lower one
			m.closed.Store(row.Key, nil)
			left.Expired++
		case closed, row.Group != "" && generation == "":
			left.Skipped++
		case row.Kind == Decided:
			m.closed.Store(row.Key, nil)
			stored, wasUnused, err := m.loadDecided(ctx, r, row)
			if err != nil {
				return err
			}
			if !stored {
				doubtful = append(doubtful, row)
			}
			if !stored && wasUnused {
				unused = append(unused, row.Key)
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
			if !m.expired(row) {
				unused = append(unused, row.Key)
			}
		case found.found && found.value == generations[i]+string(row.Value):
			left.Cached++
		default:
			left.Skipped++
		}
	}
	m.count(left)
	done, err := r.store(ctx, commands)
	if m.count(done); err != nil || m.check == nil {
		return err
	}
	return m.check(ctx, r, append(doubtful, rows...), unused)
}

// loadDecided reports whether the row was stored, or has expired, and whether its key had no history here.
func (m *importer) loadDecided(ctx context.Context, r *region, row *Row) (stored, unused bool, err error) {
	done, err := m.putIfUnchanged(ctx, r, row.Key, func(token string) (*Row, error) {
		lookups, err := r.lookUp(ctx, [][]string{{"WP.LOAD", row.Key, token, "UNUSED"}})
		if unused = err == nil && lookups[0].ticket != ""; !unused {
			return nil, err
		}
		return row, nil
	}, "NX")
	if err == nil && done == (Totals{}) {
		done.Skipped++
	}
	m.count(done)
	return done.Skipped == 0, unused, err
}
