package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

// A migration runs beside clients that write to the old cache and then to this one. It gets each key's
// ticket before it reads the old cache, so its row loses to every write that it does not reflect.
//
// A change of TTL is no write while its key is absent here. So the TTL is read again after the fill.
// If it has changed, the fill is cancelled and the key is copied again.

// Migrate copies the keys of a source that have no value here. It fails if a value that a decision
// has made here differs from the source's, unless overwrite lets the source's replace it.
func (l *Loader) Migrate(ctx context.Context, source Source, overwrite bool) error {
	w := &walk{Source: source, now: l.now}
	m := &migration{Loader: l, source: w, overwrite: overwrite}
	err := w.run(ctx, func(ctx context.Context) error {
		keys := Rows(func(sink Sink) error { return w.scan(ctx, sink) })
		return l.spread(ctx, keys, m.copy)
	})
	return errors.Join(err, m.differences())
}

type migration struct {
	*Loader
	source    *walk
	overwrite bool
	// differing is guarded by the Loader's mu; see compare.go.
	differing []string
}

func (m *migration) copy(ctx context.Context, r *region, keys []Row) (err error) {
	names, loads := make([]string, len(keys)), make([][]string, len(keys))
	for i := range keys {
		names[i], loads[i] = keys[i].Key, loadCommand(keys[i].Key)
	}
	for try := 0; len(loads) > 0 && err == nil; try++ {
		if try == maxRereads {
			return fmt.Errorf("the TTL of %.100q kept changing while it was copied; run this again", loads[0][1])
		}
		loads, err = m.copyOnce(ctx, r, loads, try == 0)
	}
	if err != nil {
		return err
	}
	return m.compareDecided(ctx, r, names)
}

// copyOnce copies the keys that some loads miss. It returns loads for those whose fills it has cancelled.
func (m *migration) copyOnce(ctx context.Context, r *region, loads [][]string, first bool) (again [][]string, err error) {
	lookups, err := r.lookUp(ctx, loads)
	if err != nil {
		return nil, err
	}
	var left Totals
	var keys []Row
	misses := map[string]*lookup{}
	for i := range lookups {
		switch key, found := loads[i][1], &lookups[i]; {
		case found.found:
			left.Cached++
		case first && strings.HasPrefix(found.ticket, "!"): // it was just written here, and perhaps not yet in the source
			left.Skipped++
		default:
			keys, misses[key] = append(keys, Row{Key: key}), found
		}
	}
	m.count(left)
	err = m.source.read(ctx, keys, func(rows []Row, slack time.Duration) error {
		cancelled, err := m.fill(ctx, r, rows, slack, misses)
		again = append(again, cancelled...)
		return err
	}, func(key string) error {
		return m.putUnlessWritten(ctx, r, key, func(string) (*Row, error) { return m.source.readCollection(ctx, key) })
	})
	return again, err
}

func (m *migration) fill(ctx context.Context, r *region, rows []Row, slack time.Duration, misses map[string]*lookup) (again [][]string, err error) {
	commands := make([][]string, len(rows))
	for i := range rows {
		commands[i] = m.fillCommand(&rows[i], "", misses[rows[i].Key], ofAnyAge)
	}
	done, err := r.store(ctx, commands)
	if err != nil {
		return nil, err
	}
	changed, sourceErr := m.source.retimed(ctx, rows, slack)
	commands = commands[:0]
	for _, key := range changed {
		// An absence cancels the fill of its ticket, and no client's write.
		commands = append(commands, []string{"WP.FILL", key, "", misses[key].token, misses[key].ticket, "ABSENT"})
	}
	replies, err := r.doAll(context.WithoutCancel(ctx), commands)
	for i := range replies {
		if token, err := replies[i].ToString(); err == nil {
			again = append(again, []string{"WP.LOAD", changed[i], token})
		}
	}
	done.Cached = max(done.Cached-len(again), 0)
	m.count(done)
	return again, cmp.Or(sourceErr, err)
}
