package upgrade

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// A record's history, a decided value and a wire.Proposal are passed on as they are. Their encodings have only grown.

// The bits of a stored record's flags. Its type lies above them.
const (
	isDead = 1 << iota
	isFilled
	// isWithdrawal is the first release's, for a delete that cancelled a fill.
	isWithdrawal
	hasHistory
	isPacked
	typeUnit
)

func (r *reader) record() (key []byte, rec mvcc.Record) {
	rec.Version, rec.Expires = r.version(), r.time()
	flags := r.below(typeUnit * uint64(table.Types))
	key, rec.Value = r.bytes(keyspace.MaxKeyBytes), r.bytes(keyspace.MaxRecordBytes)
	if flags&hasHistory != 0 {
		rec.History = r.bytes(table.MaxHistoryBytes)
	}
	rec.Flags, rec.Packed, rec.Type = uint8(flags&(isDead|isFilled)), flags&isPacked != 0, table.Type(flags/typeUnit)
	r.require(!rec.Packed || pack.Size(rec.Value) > 0)
	if flags&isWithdrawal != 0 {
		withdraw(&rec)
	}
	if _, commit := mvcc.MarkOfCommit(key); commit && !rec.Packed && len(rec.Value) > 0 {
		inner := reader{data: rec.Value}
		if changes := list(&inner, inner.change); inner.done() { // no replay has refused one that is not
			rec.Value = wire.EncodeChanges(changes)
		}
	}
	return key, rec
}

// change reads one key's part of an atomic write's commit record.
func (r *reader) change() (ch wire.Change) {
	var withheld, packed, retimes bool
	ch.Key = r.bytes(keyspace.MaxKeyBytes)
	r.flags(&ch.Delete, &withheld, &packed, &retimes, &ch.OfMessage)
	r.require(!withheld) // that is for replies
	if retimes {
		_, outline := r.record()
		ch.Retimes = &outline
	}
	switch {
	case ch.Delete:
	case packed:
		ch.TTL, ch.Packed = r.time(), r.bytes(pack.MaxBytes)
	default:
		ch.TTL, ch.Value = r.time(), r.bytes(keyspace.MaxValueBytes)
	}
	return ch
}

// entry reads one that follows position prev of its log.
func (r *reader) entry(prev uint64) *mvcc.Entry {
	if r.used == len(r.spare) {
		r.spare = append(r.spare, new(mvcc.Entry))
	}
	e := r.spare[r.used]
	r.used++
	*e = mvcc.Entry{Seq: prev + r.uint(), Origin: r.region()}
	marks := r.below(1 << 3)
	e.Homebound, e.Coordinator = marks&1 != 0, uint8(marks>>1)
	e.From, e.Safe, e.Deps = r.time(), r.time(), r.vector()
	if e.Key, e.Record = r.record(); isOldFill(&e.Record) {
		giveMiss(&e.Record, new(r.vector()))
	}
	return e
}

// run reads a part of a log, and returns the positions before and after it.
func (r *reader) run() (prev, last uint64, entries []*mvcc.Entry) {
	prev = r.uint()
	last = prev + r.uint()
	at := prev
	entries = list(r, func() *mvcc.Entry {
		e := r.entry(at)
		r.require(e.Seq > at)
		at = e.Seq
		return e
	})
	r.require(at <= last)
	return prev, last, entries
}

// unsettled reads the entries of a step of a copy or a checkpoint.
func (r *reader) unsettled() []*mvcc.Entry {
	return list(r, func() *mvcc.Entry {
		e := r.entry(0)
		r.require(e.Safe != 0)
		return e
	})
}
