package mvcc

import (
	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// The bits of a record's Flags.
const (
	// Dead marks a version with no value: deleted, expired or evicted.
	Dead uint8 = 1 << iota
	// Filled marks a value that was loaded from a database after a miss.
	Filled
	// Withdrawal marks a delete that only cancels a fill. It says nothing about
	// the database, and so spoils no other fill.
	Withdrawal
)

// Record is a version of a key without its place in causal order. For a delete,
// Expires is when it was made.
type Record = table.Record

// Entry is one write, as logs hold it and as a Store holds it until it settles.
// It does not change once Safe is set.
type Entry struct {
	// From is the coordinator's stamp. Safe is a stamp at or below which two
	// replicas stored the entry, and is zero until that is known.
	From, Safe stamp.Time
	// Deps covers the writer's causal past.
	Deps stamp.Vector
	Record
	Key  []byte
	Hash uint64
	// Seq is the position in the coordinator's log.
	Seq    uint64
	Origin stamp.Region
	// Homebound says that the writer had used no other region. So all of Deps
	// had arrived at Origin, even if one replica there does not know that.
	Homebound bool
	// counted says that the Store counts the entry among its newcomers.
	counted bool
	// Seen, in a fill, covers the writes that its miss reflected.
	Seen *stamp.Vector
}

// entryBytes is what an Entry costs the heap, besides its key and value.
const entryBytes = 208

// Bytes is the memory that the entry holds.
func (e *Entry) Bytes() int64 { return int64(entryBytes + len(e.Key) + len(e.Value)) }

// Own gives the entry its own copy of a key and a value.
func (e *Entry) Own(key, value []byte) {
	data := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	e.Key, e.Value, e.Hash = data[:len(key)], data[len(key):], keyspace.Hash(key)
}

// Live reports whether r has a value at time now.
func Live(r *Record, now stamp.Time) bool {
	return r.Flags&Dead == 0 && (r.Expires == 0 || r.Expires > now)
}
