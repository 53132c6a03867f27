package replica

import (
	"sort"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// log is the recent part of one replica's log, kept for neighbours that lack it.
type log struct {
	// entries are those after base, in order. Replaced ones may be missing, up
	// to position holes.
	entries     []*mvcc.Entry
	base, holes uint64
	// firm is the last committed position. Only a replica's own log goes further.
	firm, last uint64
	bytes      int64
	lineage    wire.Lineage
}

// after returns the entries past position seq.
func (l *log) after(seq uint64) []*mvcc.Entry {
	if seq >= l.last {
		return nil
	}
	if n := l.last - seq; seq >= l.holes && n <= uint64(len(l.entries)) {
		return l.entries[len(l.entries)-int(n):]
	}
	return l.entries[sort.Search(len(l.entries), func(i int) bool { return l.entries[i].Seq > seq }):]
}

// committed returns the committed entries past position seq.
func (l *log) committed(seq uint64) []*mvcc.Entry {
	if seq >= l.firm {
		return nil
	}
	entries := l.after(seq)
	return entries[:len(entries)-int(l.last-l.firm)]
}

// put adds e at the end, or in the place of an uncommitted entry.
func (l *log) put(e *mvcc.Entry) {
	if l.bytes += e.Bytes(); e.Seq > l.last {
		l.entries, l.last = append(l.entries, e), e.Seq
		return
	}
	at := &l.after(e.Seq - 1)[0]
	l.bytes -= (*at).Bytes()
	*at = e
}

// dropFirst forgets the oldest entry.
func (l *log) dropFirst() {
	l.base = l.entries[0].Seq
	l.bytes -= l.entries[0].Bytes()
	l.entries[0] = nil
	l.entries = l.entries[1:]
}

// dropUncommitted cuts the log back to firm.
func (l *log) dropUncommitted() {
	tail := l.after(l.firm)
	for _, e := range tail {
		l.bytes -= e.Bytes()
	}
	clear(tail)
	l.entries, l.last = l.entries[:len(l.entries)-len(tail)], l.firm
}

// jump moves to position seq, whose entries arrived by another way.
func (l *log) jump(seq uint64) {
	if seq <= l.firm {
		return
	}
	for len(l.entries) > 0 && l.entries[0].Seq <= seq {
		l.dropFirst()
	}
	l.base, l.firm, l.last = seq, seq, max(l.last, seq)
}

// fitting returns the first entries, until room is used up.
func fitting(entries []*mvcc.Entry, room *int) []*mvcc.Entry {
	for i, e := range entries {
		if *room <= 0 {
			return entries[:i]
		}
		*room -= wireBytes(e.Key, e.Value)
	}
	return entries
}

// wireBytes returns about what an entry or a record takes on a link.
func wireBytes(key, value []byte) int { return 48 + len(key) + len(value) }
