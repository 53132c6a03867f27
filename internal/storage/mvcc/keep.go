package mvcc

import (
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// A planned restart leaves the settled records where they lie. With them goes what only a scan
// could work out again. Entries and archived tombstones go as they do in a checkpoint.

// Kept is what a Store knows of its table.
type Kept struct {
	Table                    table.Kept
	Dead, Reserved, Expiring int
	Messages                 int
	DeadBytes, MarkedBytes   int64
	Expiries, Lapses         keptCalendar
	// Open has the keys with marks, and the commit records.
	Open                  []string
	Forgot, HasEvicted    bool
	FirstLapse, Forgotten stamp.Time
	DerivedUpTo           stamp.Time
	Collections           map[uint64]*Collection
}

type keptCalendar []stamp.Time

// keep joins buckets, since a restart waits while they are written and read.
func (c *calendar) keep() (due keptCalendar) {
	const joined = 4
	due = slices.Repeat(keptCalendar{stamp.Never}, (len(c.due)+joined-1)/joined)
	for i := range c.due {
		due[i/joined] = min(due[i/joined], c.dueAt(i))
	}
	return due
}

// sweeper begins a new pass.
func (due keptCalendar) sweeper() sweeper {
	if len(due) == 0 {
		return sweeper{}
	}
	return sweeper{calendar: newCalendar(due)}
}

// ScanArchive is ScanAll without the table.
func (s *Store) ScanArchive(cursor uint64, visit func(key []byte, r Record)) (next uint64) {
	if s.archive.Empty() {
		return 0
	}
	return s.ScanAll(max(cursor, inArchive), visit)
}

// Keep is Clear, but leaves the table's records in the arena for Resume.
func (s *Store) Keep() Kept {
	k := Kept{
		Table: s.settled.Keep(), Dead: s.dead, Reserved: s.reserved, Messages: s.messages, Expiring: s.expiring, DeadBytes: s.deadBytes, MarkedBytes: s.markedBytes,
		Expiries: s.expiries.keep(), Lapses: s.lapses.keep(),
		Open:   slices.AppendSeq(slices.Collect(maps.Keys(s.open.commits)), maps.Keys(s.open.marked.byName)),
		Forgot: s.Forgot, HasEvicted: s.HasEvicted, FirstLapse: s.firstLapse, Forgotten: s.joiner.forgotten, DerivedUpTo: s.derivedUpTo,
		Collections: s.collections.byName,
	}
	slices.Sort(k.Open)
	s.Clear()
	return k
}

// Resume gives an empty store the table that was kept in its arena. The caller must raise the Horizon to what it was.
func (s *Store) Resume(k *Kept) {
	s.settled.Resume(&k.Table)
	s.dead, s.reserved, s.expiring, s.deadBytes, s.markedBytes = k.Dead, k.Reserved, k.Expiring, k.DeadBytes, k.MarkedBytes
	s.messages = k.Messages
	s.expiries, s.lapses = k.Expiries.sweeper(), k.Lapses.sweeper()
	s.chargeCalendars()
	s.derivedUpTo = k.DerivedUpTo
	s.collections.resume(k.Collections)
	s.Forgot, s.HasEvicted, s.firstLapse, s.joiner.forgotten = k.Forgot, k.HasEvicted, k.FirstLapse, k.Forgotten
	for _, name := range k.Open {
		key := []byte(name)
		record, _ := s.settled.Get(keyspace.Hash(key), key)
		s.open.tally(key, &record, 1)
	}
}
