package transfer

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// ErrForgotten refuses rows that were read before the transfer began.
var ErrForgotten = errors.New("the cluster no longer has a record of every key that was deleted, expired, evicted or lost, so these rows could bring back old values")

// Import caches rows of any age, but only for keys that have never been written. It stops with
// ErrForgotten if a shard cannot tell, so the caller should RetainDeletes meanwhile. Of the rows
// for one key, that with the highest revision is kept, or else the first.
func (l *Loader) Import(ctx context.Context, rows iter.Seq2[Row, error]) error {
	err := l.spread(ctx, thatFit(rows), (&importer{Loader: l}).load)
	if refusedWith(err, gateway.ErrForgotten) {
		return ErrForgotten
	}
	return err
}

type importer struct {
	*Loader
	// ended has the keys whose first rows had expired, and so were not sent.
	ended sync.Map
}

func (m *importer) load(ctx context.Context, r *region, batch []Row) error {
	var left Totals
	var rows []*Row
	var generations []string
	var commands [][]string
	for i := range batch {
		row := &batch[i]
		if row.Decided {
			if err := m.loadDecided(ctx, r, row); err != nil {
				return err
			}
			continue
		}
		generation, err := m.generationOf(ctx, r, row.Group, true)
		if err != nil {
			return err
		}
		switch _, ended := m.ended.Load(row.Key); {
		case m.expired(row) && row.Revision == 0: // one with a revision is sent, to end any lower one
			m.ended.Store(row.Key, nil)
			left.Expired++
		case ended, row.Group != "" && generation == "":
			left.Skipped++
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
	m.count(done)
	return err
}

func (m *importer) loadDecided(ctx context.Context, r *region, row *Row) error {
	return m.putUnlessWritten(ctx, r, row.Key, func(token string) (*Row, error) {
		lookups, err := r.lookUp(ctx, [][]string{{"WP.LOAD", row.Key, token, "UNUSED"}})
		if err == nil && lookups[0].ticket == "" {
			m.count(Totals{Skipped: 1})
			return nil, nil
		}
		return row, err
	})
}

// Overwrite stores each row that has not expired, whatever its key has. It makes ordinary writes, but those are
// in no group. So it deletes the key of a group's row, and then fills it.
func (l *Loader) Overwrite(ctx context.Context, rows iter.Seq2[Row, error]) error {
	return l.spread(ctx, thatFit(rows), func(ctx context.Context, r *region, batch []Row) error {
		var commands [][]string
		var decided []*Row
		grouped := map[string]deletedRow{}
		for _, row := range batch {
			generation, err := l.generationOf(ctx, r, row.Group, false)
			if err != nil {
				return err
			}
			switch value := generation + string(row.Value); {
			case l.expired(&row):
			case row.Decided:
				delete(grouped, row.Key)
				decided = append(decided, &row)
			case keyspace.OfGroup([]byte(row.Key)) || generation == "" && keyspace.GenerationOf(row.Value) == nil:
				delete(grouped, row.Key)
				commands = append(commands, l.setCommand(&row, value))
			default:
				row.Value, row.Revision = []byte(value), 0 // no revision may refuse it
				grouped[row.Key] = deletedRow{&row, len(commands)}
				commands = append(commands, []string{"WP.DEL", row.Key, "new", "ID", "*"})
			}
		}
		if err := l.putAll(ctx, r, decided); err != nil {
			return err
		}
		replies, err := r.doAll(ctx, commands)
		if err == nil {
			err = l.fillDeleted(ctx, r, slices.Collect(maps.Values(grouped)), replies)
		}
		l.count(Totals{Cached: len(replies), Expired: len(batch) - len(commands) - len(decided)})
		return err
	})
}

// deletedRow is a row, and the place in a batch of the command that deletes its key.
type deletedRow struct {
	*Row
	place int
}

func (l *Loader) fillDeleted(ctx context.Context, r *region, rows []deletedRow, replies []valkey.ValkeyResult) error {
	var loads, fills [][]string
	for _, row := range rows {
		token, _ := replies[row.place].ToString() // an empty one is refused
		loads = append(loads, []string{"WP.LOAD", row.Key, token})
	}
	lookups, err := r.lookUp(ctx, loads)
	if err != nil {
		return err
	}
	for i, row := range rows {
		if lookups[i].ticket != "" { // or else a later write has come
			fills = append(fills, l.fillCommand(row.Row, "", &lookups[i], ofAnyAge))
		}
	}
	_, err = r.doAll(ctx, fills)
	return err
}

func (l *Loader) setCommand(row *Row, value string) []string {
	if !row.Disputed {
		return l.withExpiry([]string{"SET", row.Key, value}, row)
	}
	ttl := l.TTL
	if !row.Expires.IsZero() {
		ttl = max(row.Expires.Sub(l.now()), 1)
	}
	// Read-through calls load a value again if it was written with a revision.
	return withTTL([]string{"WP.SET", row.Key, value, "new", "ID", "*", "REV", "0"}, ttl)
}

var errNoMoreWanted = errors.New("no more rows are wanted")

// Rows yields what a source gives its sink, and then its error if it has one.
func Rows(source func(Sink) error) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		err := source(func(page []Row) error {
			for _, row := range page {
				if !yield(row, nil) {
					return errNoMoreWanted
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errNoMoreWanted) {
			yield(Row{}, err)
		}
	}
}
