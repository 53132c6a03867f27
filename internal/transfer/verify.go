package transfer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// A SET gives both caches the same value whenever it comes, but most commands build on what they find. One that
// comes ahead of the copy starts from nothing, and one that the copy overtakes is made twice. So a migration
// proves its result; see journal/a-migration-proves-its-result.md.
//
//  1. Each of the source's keys is compared straight after its copy.
//  2. After a pause, the cluster's own keys are listed. Those that the source lacks are compared,
//     and so is every decided value, since a command may have been on its way.
//  3. A key that differed or was mended is compared again after each further pause. The last round mends nothing.

const (
	// A change that the source has may take lookPause to get here, and a slow client's may take roundPause.
	lookPause, roundPause = 10 * time.Millisecond, time.Second
	// maxLooks bounds the looks at a key that keeps changing, in each of so many rounds.
	maxLooks, rounds = 50, 3
)

// difference is how a key came out of a round.
type difference uint8

const (
	// unproved is for a key that agreed only after it was mended.
	unproved difference = iota
	unlike
	// onlyHere is for a key that the source lacks, and perhapsEvicted for a string that it may have evicted.
	onlyHere
	perhapsEvicted
)

// settle looks at some pairs until each agrees or stands still, and notes the suspects.
func (m *migration) settle(ctx context.Context, r *region, pairs []*pair, mends bool) error {
	for looks := 1; len(pairs) > 0; looks++ {
		before := make([]pair, len(pairs))
		for i, p := range pairs {
			before[i] = *p
		}
		if err := m.look(ctx, r, pairs); err != nil {
			return err
		}
		var again []*pair
		for i, p := range pairs {
			first, leftOut := looks == 1, m.source.leftOut.has(p.key)
			mendable := mends && !leftOut && p.mendable(m.plan.Overwrite)
			still := alike(p.ours, before[i].ours) && alike(p.theirs, before[i].theirs)
			switch {
			case !leftOut && p.agrees(m.now()), !first && p.wasSetSince(&before[i]):
				if p.mended {
					m.suspect(p.key, unproved)
				}
			case looks == maxLooks, !first && still && !mendable:
				m.suspect(p.key, m.differenceOf(p))
			case !first && mendable:
				if err := m.mend(ctx, r, p); err != nil {
					return err
				}
				fallthrough
			default:
				again = append(again, p)
			}
		}
		if pairs = again; len(pairs) > 0 && !ctxtime.Sleep(ctx, lookPause) {
			return ctx.Err()
		}
	}
	return nil
}

func (m *migration) differenceOf(p *pair) difference {
	switch from := m.source.primaryOf(p.key); {
	case p.theirs != nil || p.ours == nil:
		return unlike
	case from != nil && from.hasEvicted && !p.ours.Kind.ofDecision():
		return perhapsEvicted
	}
	return onlyHere
}

func (m *migration) suspect(key string, how difference) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.suspects == nil {
		m.suspects = map[string]difference{}
	}
	if !m.source.leftOut.has(key) {
		m.suspects[key] = how
	}
}

// verify makes the rounds that follow the copy of a home's keys.
func (m *migration) verify(ctx context.Context, v *verdict) error {
	for round := 1; round == 1 || round <= rounds && len(m.suspects) > 0; round++ {
		if !ctxtime.Sleep(ctx, roundPause) {
			return ctx.Err()
		}
		// What clients have written in other regions must have come.
		start, err := tokenIn(m.lanes[0].doWithin(ctx, syncPatience, "WP.SYNC", "new", "ALL"))
		if err != nil {
			m.plan.Warn(fmt.Sprint("not every region answers, so only what the keys' home shows is compared: ", err))
		}
		synced, suspects := m.home, m.suspects
		synced.Start, m.suspects = start, nil
		err = m.spread(ctx, m.toCompare(ctx, synced, suspects, round == 1), func(ctx context.Context, r *region, keys []Row) error {
			pairs := make([]*pair, len(keys))
			for i := range keys {
				pairs[i] = &pair{key: keys[i].Key}
			}
			return m.settle(ctx, r, pairs, round < rounds)
		})
		if err != nil {
			return err
		}
	}
	for key, how := range m.suspects {
		v[how] = append(v[how], key)
	}
	m.suspects = nil
	return nil
}

// toCompare yields the suspects. With all, it adds the home's decided values, and its keys that the source lacks.
func (m *migration) toCompare(ctx context.Context, synced Region, suspects map[string]difference, all bool) iter.Seq2[Row, error] {
	return Rows(func(sink Sink) error {
		for key := range suspects {
			if err := sink([]Row{{Key: key}}); err != nil {
				return err
			}
		}
		if !all {
			return nil
		}
		return scanRegion(ctx, synced, m.plan.Cluster, m.plan.Match, func(page []Row) error {
			var keys []Row
			strings := map[*primary][]string{}
			for _, row := range page {
				_, given := suspects[row.Key]
				switch from := m.source.primaryOf(row.Key); {
				case given, m.elsewhere(row.Key), keyspace.OfGroup([]byte(row.Key)):
				case row.Kind == Decided || from == nil:
					keys = append(keys, Row{Key: row.Key})
				default:
					strings[from] = append(strings[from], row.Key)
				}
			}
			for from, names := range strings {
				keys = append(keys, from.lacking(ctx, names)...)
			}
			return sink(keys)
		})
	})
}

// lacking returns those of some keys that are not known to be strings there.
func (p *primary) lacking(ctx context.Context, keys []string) (lacked []Row) {
	commands := make([]valkey.Completed, len(keys))
	for i, key := range keys {
		commands[i] = p.server.B().Type().Key(key).Build()
	}
	for i, reply := range p.do(ctx, commands...) {
		if name, err := reply.ToString(); err != nil || name != "string" {
			lacked = append(lacked, Row{Key: keys[i]})
		}
	}
	return lacked
}

// verdict has the keys that did not agree, by their difference.
type verdict [perhapsEvicted + 1][]string

// tell names the keys, and returns the error that ends the migration, or nil.
func (v *verdict) tell(plan *Migration) (err error) {
	for _, key := range slices.Sorted(slices.Values(slices.Concat(v[unlike], v[onlyHere]))) {
		plan.Name(key)
	}
	if keys := v[perhapsEvicted]; len(keys) > 0 {
		plan.Warn(fmt.Sprintf("%d strings are only in this cluster, such as %.100q; the source may have evicted them", len(keys), slices.Min(keys)))
	}
	if keys := v[unlike]; len(keys) > 0 {
		err = fmt.Errorf("%d keys differ from the source's, such as %.100q, because a command like INCR changed them before or while they were copied, "+
			"or reached only one cache; stop changing them, and run this again with --overwrite to take the source's values", len(keys), slices.Min(keys))
	}
	if keys := v[onlyHere]; len(keys) > 0 {
		err = errors.Join(err, fmt.Errorf("%d keys are only in this cluster, such as %.100q; "+
			"delete them, or if they are another application's, run this again with a --match that leaves them out", len(keys), slices.Min(keys)))
	}
	return err
}
