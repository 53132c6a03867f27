package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A SET gives both caches the same value whenever it comes, but most commands build on what they find. One that
// comes ahead of the copy starts from nothing, and one that the copy overtakes is made twice. So a migration
// proves its result; see journal/bugs/rows/a-migration-proves-its-result.md.
//
//  1. It waits until every region has its copies, since a change of TTL that finds no key writes nothing.
//  2. After a pause, it compares each of the source's keys, and each of the cluster's that the source lacks.
//  3. It does both again for the keys that differed or were mended, until a round finds them all as the last did.

const (
	// A change that the source has may take lookPause to get here, and a slow client's may take roundPause.
	lookPause, roundPause = 10 * time.Millisecond, time.Second
	// maxLooks bounds the looks at a key that keeps changing, in each round. The last of maxRounds mends nothing.
	maxLooks, maxRounds = 50, 8
	// stillLooks are spread over the time for which a suspect must stand still. The lanes can wait for a crowd of them at once.
	stillLooks, crowd = 12, lanes * batchRows
)

// difference is how a key came out of a round.
type difference uint8

const (
	// unproved is for a key that agreed only after it was mended.
	unproved difference = iota
	unlike
	// onlyHere is for a key that the source lacks, and perhapsEvicted for a string that one cache lacks and may have evicted.
	onlyHere
	perhapsEvicted
)

// suspicion is how a key came out of a round, with the fingerprint of its pair.
type suspicion struct {
	how   difference
	print uint64
}

// settle looks at some pairs until each agrees or stands still, and notes the suspects. One that was
// a suspect before must stand still for as long as a write may take to come, unless it is one of a crowd that has not changed.
func (m *migration) settle(ctx context.Context, r *region, pairs []*pair, mends bool) error {
	for first := true; len(pairs) > 0; first = false {
		before := make([]pair, len(pairs))
		for i, p := range pairs {
			before[i] = *p
		}
		asked, pause := time.Now(), roundPause/stillLooks
		if err := m.look(ctx, r, pairs); err != nil {
			return err
		}
		var again []*pair
		for i, p := range pairs {
			leftOut := m.source.leftOut.has(p.key)
			mendable := mends && !leftOut && p.mendable(m.plan.Overwrite)
			still := !first && !mendable && alike(p.ours, before[i].ours) && alike(p.theirs, before[i].theirs)
			if p.stood++; !still {
				p.changes, p.changedAt, p.stood, pause = p.changes+1, time.Now(), 0, lookPause
			}
			waited := p.stood >= stillLooks && asked.Sub(p.changedAt) > roundPause
			switch {
			case !leftOut && p.agrees(m.now()), !first && p.wasSetSince(&before[i]):
				if p.mended {
					m.suspect(p, unproved)
				}
			case p.changes == maxLooks, still && (p.lastRound == 0 || p.inCrowd && p.lastRound == p.fingerprint() || waited):
				m.suspect(p, m.differenceOf(p))
			case !first && mendable:
				if err := m.mend(ctx, r, p); err != nil {
					return err
				}
				fallthrough
			default:
				again = append(again, p)
			}
		}
		if pairs = again; len(pairs) > 0 && !ctxtime.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
	return nil
}

func (m *migration) differenceOf(p *pair) difference {
	switch from := m.source.primaryOf(p.key); {
	case p.ours == nil && p.theirs != nil && p.theirs.Kind != Decided && m.plan.Evicts:
		return perhapsEvicted
	case p.theirs != nil || p.ours == nil:
		return unlike
	case from != nil && from.hasEvicted && !p.ours.Kind.ofDecision():
		return perhapsEvicted
	}
	return onlyHere
}

func (m *migration) suspect(p *pair, how difference) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.source.leftOut.has(p.key) {
		now := suspicion{how, p.fingerprint()}
		m.suspects[p.key], m.unsettled = now, m.unsettled || p.mended || now.print != p.lastRound
	}
}

// verify makes the rounds that follow the copy of a home's keys.
func (m *migration) verify(ctx context.Context, v *verdict) error {
	slices.Sort(m.copied)
	for round := 1; round == 1 || m.unsettled && round <= maxRounds; round++ {
		synced, err := m.awaitRegions(ctx)
		if err != nil {
			return err
		}
		last := m.suspects
		compare := func(ctx context.Context, r *region, keys []Row) error {
			pairs := make([]*pair, len(keys))
			for i, row := range keys {
				_, copied := slices.BinarySearch(m.copied, keyspace.Hash([]byte(row.Key)))
				pairs[i] = &pair{key: row.Key, copied: copied, lastRound: last[row.Key].print, inCrowd: len(last) > crowd}
			}
			return m.settle(ctx, r, pairs, round < maxRounds)
		}
		again := rowsOf(last)
		if m.suspects, m.unsettled = map[string]suspicion{}, false; round == 1 {
			again = m.lackedBySource(ctx, synced)
			err = m.eachBatch(ctx, func(ctx context.Context, r *region, _ *primary, keys []Row) error { return compare(ctx, r, keys) })
		}
		if err == nil {
			err = m.spread(ctx, again, compare)
		}
		if err != nil {
			return err
		}
	}
	for key, s := range m.suspects {
		v[s.how] = append(v[s.how], key)
	}
	return nil
}

// awaitRegions returns the home with a token for every region's writes, a pause after each has had the home's.
// A region that does not answer must not hold up the others' move.
func (m *migration) awaitRegions(ctx context.Context) (Region, error) {
	synced := m.home
	sync := func() (err error) {
		synced.Start, err = tokenIn(m.lanes[0].doWithin(ctx, syncPatience, "WP.SYNC", token.New, "ALL"))
		return err
	}
	err := sync()
	for number, other := range m.plan.Cluster.Regions {
		if err == nil && other.TakesClients() && stamp.Region(number) != m.home.Number {
			err = m.awaitRegion(ctx, stamp.Region(number), synced.Start)
		}
	}
	if !ctxtime.Sleep(ctx, roundPause) {
		return synced, ctx.Err()
	}
	if err = cmp.Or(sync(), err); err != nil {
		m.plan.Warn(fmt.Sprint("not every region answers, so the comparison may miss what clients have sent to the others: ", err))
	}
	return synced, nil
}

// awaitRegion counts a region's keys, since that waits for a token in every shard.
func (m *migration) awaitRegion(ctx context.Context, number stamp.Region, start token.Token) error {
	opts, err := m.plan.Reach(number)
	if err != nil {
		return err
	}
	opts.Start = start
	r := &region{opts: opts}
	defer r.hangUp()
	_, err = r.doWithin(ctx, syncPatience, "DBSIZE")
	return err
}

func rowsOf(suspects map[string]suspicion) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for key := range suspects {
			if !yield(Row{Key: key}, nil) {
				return
			}
		}
	}
}

// lackedBySource yields the home's keys that the source lacks.
func (m *migration) lackedBySource(ctx context.Context, synced Region) iter.Seq2[Row, error] {
	return Rows(func(sink Sink) error {
		return scanRegion(ctx, synced, m.plan.Cluster, m.plan.Match, func(page []Row) error {
			var lacked []Row
			asked := map[*primary][]string{}
			for _, row := range page {
				switch from := m.source.primaryOf(row.Key); {
				case m.elsewhere(row.Key), keyspace.OfGroup([]byte(row.Key)):
				case from == nil:
					lacked = append(lacked, Row{Key: row.Key})
				default:
					asked[from] = append(asked[from], row.Key)
				}
			}
			for from, keys := range asked {
				lacked = append(lacked, from.lacking(ctx, keys)...)
			}
			return sink(lacked)
		})
	})
}

// lacking returns those of some keys that are not known to exist there.
func (p *primary) lacking(ctx context.Context, keys []string) (lacked []Row) {
	commands := make([]valkey.Completed, len(keys))
	for i, key := range keys {
		commands[i] = p.server.B().Type().Key(key).Build()
	}
	for i, reply := range p.do(ctx, commands...) {
		if name, err := reply.ToString(); err != nil || name == "none" {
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
		plan.Warn(fmt.Sprintf("%d strings are in only one cache, such as %.100q; the other may have evicted them", len(keys), slices.Min(keys)))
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
