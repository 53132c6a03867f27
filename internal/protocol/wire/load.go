package wire

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// StandbyLag is how far a copy of the database may be behind its primary.
const StandbyLag = mvcc.StandbyLag

// LoadOptions are those of a read that may be followed by a fill.
type LoadOptions struct {
	// Prefix makes a miss of any value that does not begin with it.
	Prefix []byte
	// Group says that Prefix is a group's generation. A written value is in no group, so it is a hit too.
	Group bool
	// Absences makes a hit of a cached absence. It is then both found and a hint, as no value is.
	Absences bool
	// Since, unless zero, makes a miss of any fill from before that time.
	Since stamp.Time
	// Loader, unless zero, asks for the key's lease. A miss is then described only
	// if that loader holds it. With Release it gives the lease up, and with Renew it extends it.
	Loader         uint64
	Release, Renew bool
	// Probe asks for a description of the key even if it has a value, and not for that.
	Probe bool
	// Unused says that the row has been read already. A miss is then described only if the key has no
	// history, or has a fill below the row's Revision.
	Unused   bool
	Revision mvcc.Revision
}

// Tends reports whether the read is only about a lease that its loader holds.
func (o *LoadOptions) Tends() bool { return o.Release || o.Renew }

// TakesAnyValue reports whether every value that a read shows is a hit, and is all that the load is for.
func (o *LoadOptions) TakesAnyValue() bool {
	return len(o.Prefix) == 0 && o.Since == 0 && o.Revision == 0 && !o.Tends() && !o.Probe && !o.Unused
}

// Accepts reports whether a live record is a hit, given its value as it was written.
func (o *LoadOptions) Accepts(r *mvcc.Record, value []byte) bool {
	if r.Flags&mvcc.Filled == 0 {
		return o.Group || bytes.HasPrefix(value, o.Prefix)
	}
	return bytes.HasPrefix(value, o.Prefix) && (o.Since == 0 || mvcc.ReadSince(r, o.Since))
}

// IsWritten reports whether a live record holds a value that no load could give again.
func IsWritten(key []byte, r *mvcc.Record) bool {
	return r.Flags&mvcc.Filled == 0 && !mvcc.IsHint(r) && !keyspace.OfGroup(key)
}

// NamesGroup reports whether a read-through call of these keys will look for a generation in front
// of their values. Only a load can tell it that a value is written, and so has none.
func NamesGroup(keys [][]byte) bool {
	return len(keys) > 1 && slices.ContainsFunc(keys, keyspace.OfGroup)
}

// Leases reports whether the request is about a lease.
func (m *Request) Leases() bool { return m.Read.Load != nil && m.Read.Load.Loader != 0 }

// loadOptions walks options, or nil. What it reads is the caller's to keep.
func (c *codec) loadOptions(options **LoadOptions) {
	present := *options != nil
	c.flags(&present)
	if !present {
		*options = nil
		return
	}
	if c.reading {
		*options = new(LoadOptions)
	}
	o := *options
	c.bytes(&o.Prefix, keyspace.MaxKeyBytes)
	c.time(&o.Since)
	c.uint(&o.Loader)
	c.flags(&o.Release, &o.Probe, &o.Renew, &o.Unused, &o.Group, &o.Absences)
	c.uint((*uint64)(&o.Revision))
	if c.reading {
		o.Prefix = append([]byte(nil), o.Prefix...)
	}
}
