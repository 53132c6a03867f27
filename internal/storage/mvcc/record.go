package mvcc

import (
	"cmp"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// Record is a version of a key without its place in causal order. For a delete,
// Expires is when it was made.
type Record = table.Record

// The bits of a record's Flags.
const (
	// Dead marks a version with no value: deleted, expired or evicted.
	Dead uint8 = 1 << iota
	// Filled marks a value that was loaded from a database after a miss.
	Filled
)

// Kind says what a record does to its key.
type Kind uint8

// The first four kinds are stored as the record's Flags, and the others at the head of its history.
const (
	Write  Kind = 0
	Delete      = Kind(Dead)
	Fill        = Kind(Filled)
	// EndedFill was cancelled, has expired or was evicted, or found no row.
	EndedFill = Kind(Dead | Filled)
	// Intent carries the marks of atomic writes; see marks.go.
	Intent = EndedFill + 1
	// TTLChange repeats a version with another expiry; see retime.go.
	TTLChange = Intent + 1
)

// KindOf returns a record's kind. A merged record can be of several, and then has the last of them.
func KindOf(r *Record) Kind {
	if bare(r.History) {
		return Kind(r.Flags)
	}
	if len(r.History) >= retimingBytes && r.History[0] == itemRetiming {
		return TTLChange
	}
	if _, _, marked := cutMark(r.History); marked {
		return Intent
	}
	return Kind(r.Flags)
}

// Live reports whether r has a value at time now.
func Live(r *Record, now stamp.Time) bool {
	return r.Flags&Dead == 0 && (r.Expires == 0 || r.Expires > now)
}

// Tombstone returns r without its value, which ended at the given time.
func Tombstone(r *Record, ended stamp.Time) Record {
	return Record{Version: r.Version, Expires: ended, Flags: r.Flags | Dead, Type: r.Type, History: r.History}
}

// Beats is the one order of a key's records, for reads and merges alike. The higher version
// wins, then the later change of TTL, and then the more final state.
func Beats(a, b *Record) bool {
	if a.Version != b.Version {
		return b.Version.Less(a.Version)
	}
	return cmp.Or(compareRetimings(a, b), finality(a)-finality(b)) > 0
}

// Supersedes reports whether a beats b, and is more than another state of it.
func Supersedes(a, b *Record) bool {
	return Beats(a, b) && (a.Version != b.Version || compareRetimings(a, b) != 0)
}

func compareRetimings(a, b *Record) int { return compareVersions(retimingOf(a), retimingOf(b)) }

func compareVersions(a, b stamp.Version) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Rand, b.Rand))
}

// finality orders the states of one version. Its end holds everywhere, but its eviction only where room was short.
func finality(r *Record) int {
	const evicted, held, ended = 0, 1, 2
	switch {
	case r.Flags&Dead == 0:
		return held
	case Evicted(r):
		return evicted
	}
	return ended
}
