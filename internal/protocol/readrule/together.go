package readrule

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// The results of a decision on several keys are entries like any others, and a view may fall between them.
// But their batch's receipts follow them all in one log. So a read shows such a result only if its view has
// those receipts, and it then depends on them. Otherwise it waits: they are a few microseconds behind, unless
// the decider has stopped just there and its successor has yet to publish the batch again.
//
// Receipts expire. By then they have long settled, and the region's proposal is a later one.

// showTogether follows the finding of a decided record. It reports false if it has found the key's previous one instead.
func (rd *Reading) showTogether(hash uint64, key []byte) (kept bool) {
	k := &rd.key
	batch, several := decider.PublicationOf(&k.Record)
	if !several || rd.forDecider() || rd.req.Read.Blind || mvcc.Predates(&k.Record, rd.st.HidesBelow) {
		return true
	}
	published := rd.dependOnReceipts(batch)
	k.Entry = rd.keys.Show(hash, key, &rd.View, &k.Record, &rd.entry)
	switch {
	case published:
		rd.awaitPages(batch, &rd.View)
	case rd.req.Verb != wire.Snapshot:
		rd.early = true
	case rd.showBefore(hash, key, batch):
		return false
	default:
		rd.raise = max(rd.raise, rd.View.At[rd.st.Home])
	}
	return true
}

// dependOnReceipts reports false if the view lacks them.
func (rd *Reading) dependOnReceipts(batch decider.Publication) bool {
	k, r := &rd.key, batch.Region
	find := func(key []byte) { k.Entry = rd.keys.Show(keyspace.Hash(key), key, &rd.View, &k.Record, &rd.entry) }
	find(batch.ReceiptsKey())
	switch e := k.Entry; {
	case e != nil && e.Origin == r && (r == rd.st.Home || e.Safe <= rd.View.At[r]): // a stand-in would follow no result
		rd.showEntry(e)
		return true
	case e != nil:
	case k.Record.Version.Time != 0:
		rd.Reply.Past.Merge(rd.keys.Settled())
		return true
	default:
		if find(decider.ProposalKeys[r]); batch.IsBehind(k.Record.Value) {
			rd.Reply.Past.Merge(rd.keys.Settled())
			return true
		}
	}
	return rd.st.Seals.Sealed&(1<<r) != 0 // a region that is gone will publish no more
}

// showBefore reports whether it has found what the key held before a result, for an export, which can take no later view.
// No write lies between the two, since a result loses to all that it has not read.
func (rd *Reading) showBefore(hash uint64, key []byte, batch decider.Publication) bool {
	k, view, st := &rd.key, rd.View, rd.st
	if rd.req.Now >= rd.req.Cut[st.Home] || st.Gap.Open() {
		return false
	}
	for result := k.Record.Version; k.Entry != nil && k.Entry.Origin == batch.Region; { // a successor may have logged it again
		if view.At[batch.Region] = k.Entry.From - 1; !view.At.Covers(rd.keys.Settled()) || st.Gap.Entered(&view.At) {
			break
		}
		if k.Entry = rd.keys.Show(hash, key, &view, &k.Record, &rd.entry); k.Record.Version != result {
			rd.Reply.Until.Limit(&rd.View.At)
			rd.awaitPages(batch, &view)
			return true
		}
	}
	k.Entry = rd.keys.Show(hash, key, &rd.View, &k.Record, &rd.entry)
	return false
}
