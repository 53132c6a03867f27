package transfer

import (
	"context"
	"iter"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Overwrite stores each row, whatever its key has, and deletes the key of one that has expired. It makes
// ordinary writes, but those are in no group. So it deletes the key of a group's row, and then fills it.
func (l *Loader) Overwrite(ctx context.Context, rows iter.Seq2[Row, error]) error {
	return l.spread(ctx, thatFit(rows), func(ctx context.Context, r *region, batch []Row) error {
		var commands [][]string
		var decided []*Row
		var grouped []deletedRow
		expired := 0
		for _, row := range batch {
			generation, err := l.generationOf(ctx, r, row.Group, false)
			if err != nil {
				return err
			}
			inGroup := generation != "" || row.Kind != Written && keyspace.GenerationOf(row.Value) != nil
			switch value := generation + string(row.Value); {
			case l.expired(&row):
				commands, expired = append(commands, []string{"WP.DEL", row.Key, r.session(), "ID", "*"}), expired+1
			case row.Kind == Decided:
				decided = append(decided, &row)
			case keyspace.OfGroup([]byte(row.Key)):
				commands = append(commands, append(l.withExpiry([]string{"WP.SET", row.Key, value, r.session()}, &row), "ID", "*"))
			case !inGroup:
				commands = append(commands, l.setCommand(&row))
			default:
				row.Value, row.Revision = []byte(value), 0 // no revision may refuse it
				grouped = append(grouped, deletedRow{&row, len(commands)})
				commands = append(commands, []string{"WP.DEL", row.Key, "new", "ID", "*"})
			}
		}
		if err := l.putAll(ctx, r, decided); err != nil {
			return err
		}
		replies, err := r.writeAll(ctx, commands)
		if err != nil {
			return err
		}
		l.count(Totals{Cached: len(replies) - expired, Expired: expired})
		return l.fillDeleted(ctx, r, grouped, replies)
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
	_, err = r.writeAll(ctx, fills)
	return err
}

// setCommand writes a row that is in no group. A copy of a database's row becomes a hint, which a load replaces.
func (l *Loader) setCommand(row *Row) []string {
	if row.Kind != Disputed && row.Kind != Loaded {
		return l.withExpiry([]string{"SET", row.Key, string(row.Value)}, row)
	}
	return append(l.withExpiry([]string{"WP.SET", row.Key, string(row.Value), "new"}, row), "ID", "*", "REV", "0")
}
