package gateway

import (
	"errors"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// scan lists one page of one shard.
type scan struct{ basic }

var errCursor = errors.New("ERR invalid cursor")

func (c *scan) check(g *Gateway) error {
	if !isCursor(c.Cursor) || !g.lists(uint64(ScanShard(c.Cursor))) {
		return errCursor
	}
	return nil
}

func (c *scan) start(g *Gateway) {
	c.parts = append(c.parts, part{shard: ScanShard(c.Cursor)})
	if !g.plan(c.Op, nil) {
		return
	}
	if c.request.Listing = c.Listing; c.Listing != 0 && c.Cursor == 0 {
		g.prepareListing(c.Listing)
	}
	if c.request.Position = scanPosition(c.Cursor); c.Exact != nil {
		g.startExact(c.Op, wire.List)
	} else {
		g.startRound(c.Op, wire.List)
	}
}

// prepareListing has all shards get their fresh reports side by side. In turn, a listing would have hundreds
// of chances to be refused for a late one. It asks for empty pages, and their answers are dropped.
func (g *Gateway) prepareListing(name uint64) {
	empty := wire.Request{ID: noSlot, Verb: wire.List, Position: table.Cursors, Listing: name}
	for shard := range g.shardsInUse {
		if !g.env.Map.SetOf(shard).Has(g.home) {
			continue
		}
		if to, _ := g.choose(shard, 0); to != nil {
			g.network.Ask(to.id, shard, &empty)
		}
	}
}

func (c *scan) retake(g *Gateway) { g.finish(c.Op, ErrThawed) }

func (c *scan) absorb(g *Gateway, p *part, m *wire.Reply) {
	for i := range m.Values {
		c.Results = append(c.Results, Result{Found: !m.Values[i].Hint, Value: c.keep(m.Values[i].Bytes)})
	}
	c.Cursor = ScanCursor(p.shard, m.Position)
	if m.Position == 0 {
		c.Cursor = ScanCursor(g.nextListed(int(p.shard)+1), 0)
	}
}

func (c *scan) next(g *Gateway) {
	if c.Exact == nil {
		c.Token.Saw(&c.past, c.now)
	}
	g.finish(c.Op, nil)
}

// An Op's cursor stays below 2^53, since some clients keep it in a float. From the top, it
// has the shard's low bits, the shard's other bits, and a replica's cursor.
const (
	positionBits, highShardBits, lowShardBits = 37, 3, 13

	_ = 1<<positionBits - uint64(table.Positions) // fails to compile if a replica's cursor does not fit
)

// ScanShard returns the shard that a cursor is in.
func ScanShard(cursor uint64) keyspace.Shard {
	high := cursor >> positionBits % (1 << highShardBits)
	return keyspace.Shard(high<<lowShardBits | cursor>>(positionBits+highShardBits))
}

// ScanProgress returns a number that rises with each step within a shard. A cursor itself may fall.
func ScanProgress(cursor uint64) uint64 { return table.Progress(scanPosition(cursor)) }

func isCursor(n uint64) bool { return n < 1<<(positionBits+highShardBits+lowShardBits) }

func scanPosition(cursor uint64) uint64 { return cursor % (1 << positionBits) }

// ScanCursor returns an Op's cursor for a position within a shard.
func ScanCursor(shard keyspace.Shard, position uint64) uint64 {
	high, low := uint64(shard)>>lowShardBits, uint64(shard)%(1<<lowShardBits)
	return (low<<highShardBits|high)<<positionBits | position
}
