package readrule

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// The pages of a large collection are read at the view that has shown its head, and add nothing to the reply's past.
//
//   - Those of the head's batch lie ahead of its receipts, which are shown with it; see together.go.
//   - Those of earlier batches are in the same log, or in the head's past. The floor can be ahead of
//     one replica, so the read waits until this one holds that past.
//   - Those of a later batch follow its head, which the view would then show. Only a replica that is catching
//     up can have one sooner. A command finds that out by the page's revision, and the read is made again.

// oddHead is one whose pages are not simply those of the read's view.
type oddHead struct {
	collection uint64
	view       mvcc.View
	// batch, if its region is gone, may have been published only in part. Its proposal has the rest.
	batch decider.Publication
	gone  bool
}

// awaitPages follows the finding of a record that names its batch, and is to be shown.
func (rd *Reading) awaitPages(batch decider.Publication, view *mvcc.View) {
	k := &rd.key
	collection, isHead := mvcc.HeadOf(&k.Record)
	if !isHead {
		return
	}
	past := rd.keys.Settled()
	if k.Entry != nil {
		past = &k.Entry.Deps
	}
	rd.early = rd.awaits(past) || rd.early
	if gone := rd.st.Seals.Sealed&(1<<batch.Region) != 0; gone || view != &rd.View {
		rd.odd = append(rd.odd, oddHead{collection, *view, batch, gone})
	}
}

// Page returns one of a collection that the read has shown, or nil. Its bytes are good until the store changes.
func (rd *Reading) Page(name keyspace.PageName) []byte {
	var record mvcc.Record
	key, view := name.AppendKey(rd.pageKey[:0]), &rd.View
	for i := range rd.odd {
		if head := &rd.odd[i]; head.collection == name.Collection {
			if view = &head.view; !head.gone {
				break
			}
			proposal := decider.ProposalKeys[head.batch.Region]
			record, _ = rd.keys.Find(keyspace.Hash(proposal), proposal, view)
			if page, has := head.batch.PageIn(record.Value, key); has {
				return page
			}
		}
	}
	rd.keys.Show(keyspace.Hash(key), key, view, &rd.page, &rd.pageEntry)
	return rd.page.Value
}
