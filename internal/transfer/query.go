package transfer

import (
	"context"
	"fmt"
	"iter"
	"sync"
)

// queryKeys is how many keys one query is asked for. Their tickets last a minute.
const queryKeys = 10_000

// Query reads the rows of some keys from the primary database. It may give other rows too, which are left out.
type Query func(ctx context.Context, keys []string) iter.Seq2[Row, error]

// Fill caches the rows of those keys that have no value; of each it uses only Key and Group. It gets their tickets
// before it starts the query, so a row loses to every write, delete or invalidation that it may not reflect.
func (l *Loader) Fill(ctx context.Context, keys iter.Seq2[Row, error], query Query) error {
	var page []Row
	for key, err := range thatFit(keys) {
		if err != nil {
			if fillErr := l.fillPage(ctx, page, query); fillErr != nil {
				return fillErr
			}
			return err
		}
		if page = append(page, Row{Key: key.Key, Group: key.Group}); len(page) == queryKeys {
			if err := l.fillPage(ctx, page, query); err != nil {
				return err
			}
			page = page[:0]
		}
	}
	return l.fillPage(ctx, page, query)
}

func (l *Loader) fillPage(ctx context.Context, page []Row, query Query) error {
	clear(l.generations) // some may have been invalidated
	q := &querying{Loader: l, misses: map[string]*groupMiss{}}
	err := l.spread(ctx, Rows(func(sink Sink) error { return sink(page) }), q.getTickets)
	if err != nil || len(q.keys) == 0 {
		return err
	}
	return l.spread(ctx, query(ctx, q.keys), q.fill)
}

// querying is the work on one page of keys.
type querying struct {
	*Loader
	// missing guards keys and misses while tickets are got.
	missing sync.Mutex
	keys    []string
	misses  map[string]*groupMiss
}

type groupMiss struct {
	lookup
	group, generation string
}

func (q *querying) getTickets(ctx context.Context, r *region, batch []Row) error {
	misses, commands := make([]groupMiss, len(batch)), make([][]string, len(batch))
	for i := range batch {
		generation, err := q.generationOf(ctx, r, batch[i].Group, false)
		if err != nil {
			return err
		}
		misses[i], commands[i] = groupMiss{group: batch[i].Group, generation: generation}, loadCommand(batch[i].Key, "GROUP", generation)
	}
	lookups, err := r.lookUp(ctx, commands)
	q.missing.Lock()
	defer q.missing.Unlock()
	var had Totals
	for i, found := range lookups {
		if key := batch[i].Key; found.found {
			had.Cached++
		} else if q.misses[key] == nil {
			misses[i].lookup = found
			q.keys, q.misses[key] = append(q.keys, key), &misses[i]
		}
	}
	q.count(had)
	return err
}

func (q *querying) fill(ctx context.Context, r *region, batch []Row) error {
	var commands [][]string
	for i := range batch {
		switch row, miss := &batch[i], q.misses[batch[i].Key]; {
		case miss == nil:
		case row.Group != "" && row.Group != miss.group:
			return fmt.Errorf("the row of %.100q is in the group %.100q, so name that in the list of keys too", row.Key, row.Group)
		default:
			commands = append(commands, q.fillCommand(row, miss.generation, &miss.lookup))
		}
	}
	done, err := r.store(ctx, commands)
	q.count(done)
	return err
}
