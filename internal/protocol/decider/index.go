package decider

import (
	"maps"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// index finds the batch that has a call's receipt. It has one part for each span of IDs' times.
type index struct {
	parts map[stamp.Time]*indexPart
	// through has the number of each region's last batch that has been indexed.
	through            [stamp.MaxRegions]uint64
	receipts, erasures int
	// oldest is the least of the parts' own.
	oldest oldest
}

type indexPart struct {
	batches map[uint64]batchName
	// erased has the highest erasure of each key, of the batches that ran in the span.
	erased map[uint64]stamp.Version
	oldest oldest
}

// oldest has, for each region, the number of the first batch that has some receipts, or zero.
type oldest [stamp.MaxRegions]uint64

func (o *oldest) lower(r stamp.Region, number uint64) {
	if number != 0 && (o[r] == 0 || number < o[r]) {
		o[r] = number
	}
}

func (d *Decider) span() stamp.Time { return d.Env.Tuning.Grace / spansInGrace }

// receiptsLast returns how long after its time a batch's receipts are kept. An ID may lead that
// time, and stays in the index until the end of its span.
func (d *Decider) receiptsLast() stamp.Time {
	return d.Env.Tuning.Grace + d.span() + 2*nodeview.MaxLead
}

func shorten(name stamp.Version) uint64 {
	const oddMixer = 0x9e3779b97f4a7c15
	return name.Rand + uint64(name.Time)*oddMixer
}

func (x *index) find(name stamp.Version, span stamp.Time) (batch batchName, found bool) {
	if part := x.parts[name.Time/span]; part != nil {
		batch, found = part.batches[shorten(name)]
	}
	return batch, found
}

// partFor returns the part that is to hold something of a batch.
func (x *index) partFor(batch batchName, at, span stamp.Time) *indexPart {
	part := x.parts[at/span]
	if part == nil {
		if x.parts == nil {
			x.parts = map[stamp.Time]*indexPart{}
		}
		part = &indexPart{batches: map[uint64]batchName{}, erased: map[uint64]stamp.Version{}}
		x.parts[at/span] = part
	}
	part.oldest.lower(batch.region(), batch.number())
	x.oldest.lower(batch.region(), batch.number())
	return part
}

func (x *index) add(name stamp.Version, batch batchName, span stamp.Time) {
	part := x.partFor(batch, name.Time, span)
	x.receipts -= len(part.batches)
	part.batches[shorten(name)] = batch
	x.receipts += len(part.batches)
}

func (x *index) addErasures(all []wire.Erasure, batch batchName, ranAt, span stamp.Time) {
	if len(all) == 0 {
		return
	}
	part := x.partFor(batch, ranAt, span)
	x.erasures -= len(part.erased)
	for _, e := range all {
		if part.erased[e.Key].Less(e.Version) {
			part.erased[e.Key] = e.Version
		}
	}
	x.erasures += len(part.erased)
}

func (x *index) erasedAbove(key uint64, saw stamp.Version) bool {
	for _, part := range x.parts {
		if saw.Less(part.erased[key]) {
			return true
		}
	}
	return false
}

func (x *index) addAll(receipts []wire.Receipt, batch batchName, span stamp.Time) {
	for i := range receipts {
		x.add(receipts[i].Name, batch, span)
	}
}

func (x *index) remove(name stamp.Version, span stamp.Time) {
	if _, found := x.find(name, span); found {
		delete(x.parts[name.Time/span].batches, shorten(name))
		x.receipts--
	}
}

// forget drops the parts whose IDs are all from before a time.
func (x *index) forget(before, span stamp.Time) {
	had := len(x.parts)
	maps.DeleteFunc(x.parts, func(at stamp.Time, _ *indexPart) bool { return at < before/span })
	if len(x.parts) == had {
		return
	}
	x.receipts, x.erasures, x.oldest = 0, 0, oldest{}
	for _, part := range x.parts {
		x.receipts, x.erasures = x.receipts+len(part.batches), x.erasures+len(part.erased)
		for r, number := range part.oldest {
			x.oldest.lower(stamp.Region(r), number)
		}
	}
}

// holding says what follows from a batch whose receipts the replica does not find.
type holding bool

const (
	// mayLack means that they may be on their way, and holdsAll that they have expired.
	mayLack  holding = false
	holdsAll holding = true
)

// catchUp indexes some of region r's batches, and reports whether it has come to the last.
func (d *Decider) catchUp(r stamp.Region, last *wire.Succession, held holding) (done bool) {
	through := &d.index.through[r]
	*through = max(*through, max(last.Oldest, 1)-1)
	for budget := indexAtOnce; *through < last.Number && budget > 0; *through++ {
		name := nameOf(r, *through+1)
		record := d.Replica.Highest(receiptsKey(name))
		if record.Version.Time == 0 && held == mayLack {
			break
		}
		b := wire.DecodeProposal(record.Value)
		d.index.addAll(b.Receipts, name, d.span())
		d.index.addErasures(b.Erasures, name, record.Version.Time, d.span())
		d.kept.add(b.Receipts, record.Expires, d.span())
		budget -= batchCost + len(b.Receipts) + len(b.Erasures)
		if last.Time+d.receiptsLast() < d.Env.Now && held == holdsAll { // so have all the others
			*through = last.Number - 1
		}
	}
	return *through >= last.Number
}
