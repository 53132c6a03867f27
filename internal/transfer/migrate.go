package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A migration runs beside clients that write to the old cache and then to this one. It gets each key's
// ticket before it reads the old cache, so its row loses to every write that it does not reflect.
//
// A change of TTL is no write while its key is absent here. So the TTL is read again after the fill.
// If it has changed, the fill is cancelled and the key is copied again.
//
// Each key is copied and compared in its home. A decision there builds on a copy as soon as that is stored.

// Migration says what Migrate is to do.
type Migration struct {
	Source
	Cluster *topology.Map
	// Reach says how to reach a region.
	Reach func(stamp.Region) (Region, error)
	// Overwrite lets the source's value replace any that differs.
	Overwrite bool
	// Evicts says that the cluster may drop strings for lack of room.
	Evicts bool
	// Name is told of each key that differs in the end.
	Name func(key string)
}

// Migrate copies the keys of a source that have no value here. It fails unless the two then agree; see verify.go.
func (l *Loader) Migrate(ctx context.Context, plan Migration) error {
	plan.Warn = once(plan.Warn)
	m := &migration{Loader: l, plan: plan, source: &walk{Source: plan.Source, now: l.now}}
	var verdict verdict
	err := m.source.connected(func() error {
		for _, home := range plan.homes() {
			opts, err := plan.Reach(home)
			if err != nil {
				return fmt.Errorf("keys are copied in their home: %w", err)
			}
			l.turnTo(opts)
			m.home, m.copied, m.suspects = opts, nil, map[string]suspicion{}
			if err := m.eachBatch(ctx, m.copy); err != nil {
				return err
			}
			if err := m.verify(ctx, &verdict); err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(err, verdict.tell(&plan))
}

// once passes each warning on only once, though the source is walked several times.
func once(warn func(string)) func(string) {
	given := map[string]bool{}
	return func(warning string) {
		if !given[warning] {
			given[warning] = true
			warn(warning)
		}
	}
}

// Homes returns the rules by which keys are copied.
func Homes(m *topology.Map) []topology.Home {
	table := m.Scopes.Current()
	return slices.DeleteFunc(table.Homes.Rules(m), func(rule topology.Home) bool { return !table.Applies(rule) })
}

// homes returns the regions that may be the home of a key that matches.
func (plan *Migration) homes() (homes []stamp.Region) {
	prefix := plan.Match[:strings.IndexAny(plan.Match+"*", `*?[\`)]
	for _, rule := range Homes(plan.Cluster) {
		if !plan.Cluster.Scopes.LeavesOut(rule.Region, []byte(prefix)) {
			homes = append(homes, rule.Region)
		}
	}
	slices.Sort(homes)
	return slices.Compact(homes)
}

type migration struct {
	*Loader
	plan   Migration
	source *walk
	// home is the region whose keys are at hand.
	home Region
	// overtaken has the keys that are so, as in a pair.
	overtaken sync.Map
	// The rest is guarded by the Loader's mu while the lanes work.

	// copied has the hashes of the keys that it has stored, in order once they are all there.
	copied []uint64
	// suspects are to be compared again, and unsettled says that one of them has changed in this round.
	suspects  map[string]suspicion
	unsettled bool
}

func (m *migration) elsewhere(key string) bool {
	return m.plan.Cluster.Scopes.HomeOf([]byte(key), m.plan.Cluster).Region != m.home.Number
}

// eachBatch has the lanes work through the source's keys of the home at hand.
func (m *migration) eachBatch(ctx context.Context, work func(context.Context, *region, *primary, []Row) error) error {
	return m.source.each(ctx, func(ctx context.Context, p *primary) error {
		keys := Rows(func(sink Sink) error {
			return p.scan(ctx, func(keys []Row) error {
				return sink(slices.DeleteFunc(keys, func(row Row) bool {
					if !fits(&row) {
						p.leaveOut(row.Key)
					}
					return !fits(&row) || m.elsewhere(row.Key)
				}))
			})
		})
		return m.spread(ctx, keys, func(ctx context.Context, r *region, keys []Row) error { return work(ctx, r, p, keys) })
	})
}

func (m *migration) copy(ctx context.Context, r *region, from *primary, keys []Row) (err error) {
	c, loads := &batchCopy{m, r, from, map[string]*pair{}}, make([][]string, len(keys))
	for i, row := range keys {
		c.pairs[row.Key], loads[i] = &pair{key: row.Key}, loadCommand(row.Key)
	}
	for try := 0; len(loads) > 0; try++ {
		if loads, err = c.copyOnce(ctx, loads, try); err != nil {
			return err
		}
	}
	var skipped []*pair
	m.mu.Lock()
	for key, p := range c.pairs {
		if p.copied {
			m.copied = append(m.copied, keyspace.Hash([]byte(key)))
		} else if p.skipped {
			skipped = append(skipped, p)
		}
	}
	m.mu.Unlock()
	return m.settle(ctx, r, skipped, true) // while their tombstones can still tell how they ended
}

// batchCopy copies some keys of one primary.
type batchCopy struct {
	*migration
	r     *region
	from  *primary
	pairs map[string]*pair
}

// copyOnce copies the keys that some loads miss. It returns loads for those whose fills it has cancelled.
func (c *batchCopy) copyOnce(ctx context.Context, loads [][]string, try int) (again [][]string, err error) {
	lookups, err := c.r.lookUp(ctx, loads)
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
		case try == 0 && strings.HasPrefix(found.ticket, "!"): // it has just ended here, so the comparison must judge it
			c.pairs[key].skipped = true
			left.Skipped++
		default:
			keys, misses[key] = append(keys, Row{Key: key}), found
		}
	}
	c.count(left)
	err = c.from.read(ctx, keys, func(rows []Row, slack time.Duration) error {
		if err := c.fill(ctx, rows, misses); err != nil || try == maxRereads {
			return err
		}
		cancelled, err := c.cancelRetimed(ctx, rows, slack, misses)
		again = append(again, cancelled...)
		return err
	}, func(key string) error {
		done, err := c.putCopy(ctx, c.r, key, func() (*Row, error) { return c.from.readCollection(ctx, key) }, "NX")
		c.pairs[key].copied, c.pairs[key].skipped = done.Cached > 0, done.Skipped > 0
		c.count(done)
		return err
	})
	return again, err
}

func (c *batchCopy) fill(ctx context.Context, rows []Row, misses map[string]*lookup) error {
	commands := make([][]string, len(rows))
	for i := range rows {
		commands[i], c.pairs[rows[i].Key].copied = c.fillCommand(&rows[i], "", misses[rows[i].Key], ofAnyAge), true
	}
	done, err := c.r.store(ctx, commands)
	c.count(done)
	return err
}

func (c *batchCopy) cancelRetimed(ctx context.Context, rows []Row, slack time.Duration, misses map[string]*lookup) (again [][]string, err error) {
	changed, err := c.from.retimed(ctx, rows, slack)
	if err != nil {
		return nil, err // a cancelled fill would look like a delete to the next run, which compares deadlines anyway
	}
	var commands [][]string
	for _, key := range changed {
		commands = append(commands, absenceCommand(key, misses[key]))
	}
	replies, err := c.r.doAll(ctx, commands)
	for i := range replies {
		if token, err := replies[i].ToString(); err == nil {
			again = append(again, []string{"WP.LOAD", changed[i], token})
		}
	}
	c.count(Totals{Cached: -len(again)})
	return again, err
}
