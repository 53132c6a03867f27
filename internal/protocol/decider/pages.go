package decider

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// The pages that a batch writes are results too, under reserved keys. Only deciders write those, so they
// need no cells and no dates. They are published after all heads, and each head names its batch, as
// a result of several keys does. So a view that may show a head has its pages, and none from a later
// change; see readrule/pages.go.

// page is a keycmd.Call's Page.
func (d *Decider) page(name keyspace.PageName) []byte {
	if record, written := d.running.batch.pages[name]; written {
		return record.Value
	}
	d.pageKey = name.AppendKey(d.pageKey[:0])
	if own := d.turn.unstored(d.pageKey); own != nil {
		return own.Value
	}
	return d.Replica.Highest(d.pageKey).Value
}

// newCollection is a keycmd.Call's NewCollection.
func (d *Decider) newCollection() uint64 {
	b := d.running.batch
	b.collections++
	var seed []byte
	for _, n := range [...]uint64{uint64(b.Time), uint64(nameOf(d.home, b.Number)), b.collections} {
		seed = binary.BigEndian.AppendUint64(seed, n)
	}
	return keyspace.Hash(seed)
}

// lastLoss is a keycmd.Call's LostAt. It counts those of earlier homes.
func (d *Decider) lastLoss(b *batch) stamp.Time {
	at := b.LostAt
	for i := range d.turn.estate.legacies {
		at = max(at, d.turn.estate.legacies[i].lostAt, d.turn.estate.legacies[i].goneAt)
	}
	return at
}

// addPages has the batch write those of a call.
func (b *batch) addPages(pages []keycmd.Page) {
	for _, page := range pages {
		record := mvcc.Record{Version: stamp.Version{Time: b.Time, Rand: page.Revision}, Value: page.Bytes}
		if page.Bytes == nil {
			record.Flags, record.Expires = mvcc.Dead, b.Time
		}
		b.addPage(page.Name, record)
	}
}

func (b *batch) addPage(name keyspace.PageName, record mvcc.Record) {
	old, written := b.pages[name]
	if !written {
		b.bytes += 2 * framingBytes
	}
	if b.pages == nil {
		b.pages = map[keyspace.PageName]mvcc.Record{}
	}
	b.pages[name], b.bytes = record, b.bytes+len(record.Value)-len(old.Value)
}

// listPages puts them among the Results, which stay in order.
func (b *batch) listPages() {
	if len(b.pages) == 0 {
		return
	}
	b.Results = slices.Grow(b.Results, len(b.pages))
	keys := make([]byte, 0, 32*len(b.pages))
	for name, record := range b.pages {
		first := len(keys)
		keys = name.AppendKey(keys)
		b.Results = append(b.Results, wire.KeyRecord{Key: keys[first:len(keys):len(keys)], Record: record})
	}
	slices.SortFunc(b.Results, func(x, y wire.KeyRecord) int { return bytes.Compare(x.Key, y.Key) })
}

// unfinishedPages returns those of an open proposal that nobody will finish, if their heads have been published.
func (d *Decider) unfinishedPages(last *wire.Proposal) (pages []wire.KeyRecord) {
	published := map[uint64]bool{}
	for i := range last.Results {
		head := &last.Results[i]
		if collection, isHead := mvcc.HeadOf(&head.Record); isHead && last.Open && d.turn.unstored(head.Key) == nil {
			stored := d.Replica.Highest(head.Key)
			published[collection] = stored.Version == head.Version && bytes.Equal(stored.Value, head.Value)
		}
	}
	for _, result := range last.Results {
		if name, isPage := keyspace.PageOf(result.Key); isPage && published[name.Collection] {
			pages = append(pages, result)
		}
	}
	return pages
}

// finishedPagesOf reports whether a region that is written off has left none. Otherwise the next batch begins with them, since they may fill it.
func (d *Decider) finishedPagesOf(r stamp.Region) bool {
	if t := &d.turn; t.finished&(1<<r) == 0 && len(t.unfinished) == 0 {
		last := wire.DecodeProposal(bytes.Clone(d.Replica.Highest(ProposalKeys[r]).Value))
		t.unfinished, t.finished = d.unfinishedPages(&last), t.finished|1<<r
	}
	return len(d.turn.unfinished) == 0
}

// finishPages has the batch write such pages again.
func (b *batch) finishPages(pages []wire.KeyRecord) {
	for _, page := range pages {
		name, _ := keyspace.PageOf(page.Key)
		b.addPage(name, page.Record)
	}
}

// PageIn returns what a batch gives a page, if it is the one in a region's proposal and that may be unfinished.
func (p Publication) PageIn(proposal []byte, key []byte) (page []byte, has bool) {
	if head := wire.ProposalHead(proposal); !head.Open || head.Number != p.number {
		return nil, false
	}
	if record := resultFor(wire.DecodeProposal(proposal).Results, key); record != nil {
		return record.Value, true
	}
	return nil, false
}
