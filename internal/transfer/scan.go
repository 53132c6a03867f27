package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// A scanner lists a range of shards through any node of the region. Each replica evicts by itself,
// so it may list them at each of their holders too. All listings are in one order, and the
// hindmost moves next. So a key need be remembered only until all have passed it.

// ErrNodeNeeded ends an export that cannot read one of the Uneven nodes.
var ErrNodeNeeded = errors.New("with evict, an export needs every node, since each keeps different keys")

// shardRange is the shards from first to last.
type shardRange struct {
	first, last keyspace.Shard
	cluster     *topology.Map
}

// position is a place in the order of listing. It may be in a shard beyond the last.
type position struct {
	shard  int
	cursor uint64
}

func startOf(shard int) position {
	return position{shard, gateway.ScanCursor(keyspace.Shard(shard), 0)}
}

func (p position) compare(o position) int {
	return cmp.Or(cmp.Compare(p.shard, o.shard), cmp.Compare(gateway.ScanProgress(p.cursor), gateway.ScanProgress(o.cursor)))
}

// listing is of one holder's shards if its region is alone, and otherwise of all.
type listing struct {
	region

	holder topology.NodeID
	at     position
}

func (l *listing) covers(m *topology.Map, shard keyspace.Shard) bool {
	for _, replica := range m.Group(l.opts.Number, shard) {
		if replica.Holder.Node == l.holder {
			return true
		}
	}
	return !l.alone
}

// moveTo goes to the first place from a position on that the listing covers.
func (l *listing) moveTo(to position, shards shardRange) {
	for to.shard <= int(shards.last) && !l.covers(shards.cluster, keyspace.Shard(to.shard)) {
		to = startOf(to.shard + 1)
	}
	l.at = to
}

// step reads a page, but for the keys in given. It adds those that had a value, with where the page ended.
func (l *listing) step(ctx context.Context, shards shardRange, match string, given map[string]position, sink Sink) error {
	reply, err := l.do(ctx, "SCAN", strconv.FormatUint(l.at.cursor, 10), "MATCH", match, "COUNT", strconv.Itoa(pageRows))
	if err != nil {
		return err
	}
	page, err := reply.AsScanEntry()
	if err != nil {
		return err
	}
	end := position{int(gateway.ScanShard(page.Cursor)), page.Cursor}
	if page.Cursor == 0 {
		end.shard = int(shards.last) + 1
	}
	l.moveTo(end, shards)
	needless := func(key string) bool {
		_, had := given[key]
		return had || shards.cluster.ShardOf([]byte(key)) > shards.last
	}
	for keys := range slices.Chunk(slices.DeleteFunc(page.Elements, needless), dumpKeys) {
		err := l.dump(ctx, keys, func(rows []Row) error {
			rows = slices.DeleteFunc(rows, func(row Row) bool { return !row.hasValue() })
			for i := range rows {
				given[rows[i].Key] = end
			}
			return sink(rows)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

type scanner struct {
	listings []*listing
}

func newScanner(opts Region, turn int) *scanner {
	s := &scanner{listings: []*listing{{region: region{opts: opts, turn: turn}}}}
	for _, n := range opts.Uneven {
		opts.Addrs = []string{n.Addr}
		s.listings = append(s.listings, &listing{region: region{opts: opts, alone: true}, holder: n.ID})
	}
	return s
}

func (s *scanner) hangUp() {
	for _, l := range s.listings {
		l.hangUp()
	}
}

func (s *scanner) scan(ctx context.Context, shards shardRange, match string, sink Sink) error {
	for _, l := range s.listings {
		l.moveTo(startOf(int(shards.first)), shards)
	}
	given := map[string]position{}
	for {
		l := slices.MinFunc(s.listings, func(a, b *listing) int { return a.at.compare(b.at) })
		if l.at.shard > int(shards.last) {
			return nil
		}
		maps.DeleteFunc(given, func(_ string, end position) bool { return end.compare(l.at) <= 0 })
		var sinkErr error
		err := l.step(ctx, shards, match, given, func(page []Row) error {
			sinkErr = sink(page)
			return sinkErr
		})
		switch {
		case err == nil:
		case !l.alone || sinkErr != nil || ctx.Err() != nil || errors.Is(err, ErrNoSnapshot):
			return err
		case l.opts.PassOver == nil:
			return fmt.Errorf("%w; %w", err, ErrNodeNeeded)
		default:
			l.opts.PassOver(err)
			l.hangUp()
			s.listings = slices.DeleteFunc(s.listings, func(other *listing) bool { return other == l })
		}
	}
}
