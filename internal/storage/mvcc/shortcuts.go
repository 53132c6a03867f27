package mvcc

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/shared/invariants"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// Ways to skip a join. Tests hold each to its results.

// bare reports whether a history has no retiming, mark or lead, which all come before its dots.
func bare(history []byte) bool { return len(history) == 0 || history[0]%(1<<labelBits) < itemSeen }

// appendOverwritten is join for nearly every write: a new set or delete with no revision, stamped in a
// log, above a record whose history has nothing but dots. It appends the history of the result to dst,
// or reports false if this is another case.
func (j *joiner) appendOverwritten(dst []byte, old, write *Record, log stamp.Log, from stamp.Time) (_ []byte, ok bool) {
	if from < max(j.forgotten, 1) || old.Flags&Filled != 0 || !old.Version.Less(write.Version) {
		return dst, false
	}
	deletes, w := write.Flags&Dead != 0, historyWriter{data: dst, last: write.Version.Time}
	w.time(itemOwn+uint64(log), from)
	if len(old.History) == 0 {
		return w.data, !deletes || old.Version.Time < max(j.forgotten, 1)
	}
	var prior, beaten stamp.Dots
	dots := &prior
	for last, data := old.Version.Time, old.History; len(data) > 0; {
		item, n := firstItem(data)
		label, number := splitItem(item)
		if label >= itemSeen || n <= 0 {
			if label == itemValued && !deletes && endsWithValued(data[n:]) {
				break
			} else if label != itemPrior || len(data) < n+8 {
				return dst, false
			}
			n += 8
		}
		if label >= itemBeaten { // the old write's own dots come first
			dots = &beaten
		}
		last, data = stepFrom(last, number), data[n:]
		switch {
		case last < j.forgotten || label == itemPrior:
		case label < itemBeaten && dots == &beaten && prior.Empty(): // the old prior write keeps its place
			return dst, false
		default:
			dots.Raise(stamp.Log(label%stamp.MaxLogs), last)
		}
	}
	if deletes && (old.Flags&Dead != 0 || prior.Empty() != (old.Version.Time < j.forgotten)) {
		return dst, false // its history may need an itemValued
	}
	w.prior(old.Version, &prior)
	w.dots(itemBeaten, &beaten)
	return w.data, true
}

// appendOutlived is the same for a write below a value, as when regions write one key at once. The value stays.
func (j *joiner) appendOutlived(dst []byte, old, write *Record, log stamp.Log, from stamp.Time) (_ []byte, ok bool) {
	if from < max(j.forgotten, 1) || old.Flags != 0 || !write.Version.Less(old.Version) {
		return dst, false
	}
	all := writes{write: old.Version}
	dots := &all.own
	for last, data := old.Version.Time, old.History; len(data) > 0; {
		item, n := firstItem(data)
		label, number := splitItem(item)
		switch last, data = stepFrom(last, number), data[n:]; {
		case label == itemPrior && len(data) >= 8:
			all.prior, dots, data = stamp.Version{Time: last, Rand: le.Uint64(data)}, &all.priorDots, data[8:]
		case label >= itemSeen || n == 0:
			return dst, false
		case label >= itemBeaten:
			all.beaten.Raise(stamp.Log(label-itemBeaten), last)
		default:
			dots.Raise(stamp.Log(label-itemOwn), last)
		}
	}
	var dot stamp.Dots
	dot.Raise(log, from)
	all.forget(j.forgotten)
	all.addLower(write.Version, &dot)
	w := historyWriter{data: dst, last: old.Version.Time}
	w.writes(&all)
	return w.data, true
}

// joinPlainly is join by one of those two, if either applies.
func (j *joiner) joinPlainly(old *Record, e *Entry) (top Record, ok bool) {
	switch {
	case len(e.History) > 0 || !e.hasOwnDot():
		return top, false
	case old.Version.Less(e.Version):
		top = e.Record
		j.buffer, ok = j.appendOverwritten(j.buffer[:0], old, &e.Record, e.log(), e.From)
	default:
		top = *old
		j.buffer, ok = j.appendOutlived(j.buffer[:0], old, &e.Record, e.log(), e.From)
	}
	top.History = j.buffer
	return top, ok
}

// checkJoined holds the record that is about to be stored for e to what a search and a join give.
func (s *Store) checkJoined(e *Entry, top *Record) {
	old, _ := s.settled.Get(e.Hash, e.Key)
	want, _ := (&joiner{forgotten: s.joiner.forgotten}).join(&old, &e.Record, e.history())
	if !bytes.Equal(table.Append(nil, e.Key, top), table.Append(nil, e.Key, &want)) {
		invariants.Broken("%v and %v of %q settle as %v with the history %x, but join as %v with %x",
			e.Version, old.Version, string(e.Key), top.Version, string(top.History), want.Version, string(want.History))
	}
}

// Replaced reports whether others can do without e, since a settled version beats
// it. Of the writes that lost, they need the highest, each log's last, the highest
// revisions, the last with none and the latest rows, to judge fills by. A result
// is judged by the highest that is no message's.
func (s *Store) Replaced(e *Entry) bool {
	record, ok := s.settled.Get(e.Hash, e.Key)
	if !ok || !Supersedes(&record, &e.Record) || e.Version == record.Version && !e.isRetiming() {
		return false
	}
	if RetimingIn(&e.Record).MissedBy(&record) { // the key's home is to apply it
		return false
	}
	all, own := historyOf(&record), e.history()
	if !all.revisions.outdo(own.revisions) || !all.rows.outdo(own.rows) || !all.aims.outdo(&own.aims) ||
		all.unrevised != 0 && all.unrevised == own.lastUnrevised() {
		return false
	}
	if kind := e.lane().kind; kind == fillLane || kind == retimingLane && !e.hasMarks() && e.Version != (stamp.Version{}) {
		return true
	}
	if _, commit := MarkOfCommit(e.Key); commit {
		return true // no fill is judged by it
	}
	mark, marked := FirstMark(&e.Record)
	beatenMark := marked && e.Coordinator != 0 && !record.Version.Less(mark.Version) && bytes.Equal(e.History, mark.Record().History)
	return (e.hasOwnDot() || beatenMark) && e.Rank() != all.write && e.Rank() != all.prior && e.Rank() != all.ordinary && e.Rank() != all.valued && all.beaten.At(e.log()) > e.From
}
