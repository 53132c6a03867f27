package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// An atomic write changes a TTL as an Expire does: it repeats the version that a read has found,
// value and all. So it undoes no write that was made meanwhile, and counts as made just before that.

// Retimed returns the change that gives a key a TTL, or else a deadline, or else neither. It reports
// false if that would change nothing. The Result must be of a Get for Outlines, in the same session.
func (r *Result) Retimed(key []byte, ttl, deadline stamp.Time) (_ Change, changes bool) {
	if !r.Found {
		return Change{Key: key, Retimes: r.outline}, r.retained // it deletes what other replicas have kept
	}
	target := *r.outline
	target.Expires = deadline
	return Change{Key: key, Value: r.Value, TTL: ttl, Retimes: &target}, r.Expires != 0 || ttl != 0 || deadline != 0
}

// yieldsTo reports whether a committed change of TTL replaces what a read has found so far.
// A change that was aimed at that, and has another version, becomes what it makes of it.
func (r *Result) yieldsTo(retimed *mvcc.Record) bool {
	if r.outline != nil && retimed.Version.Less(r.outline.Version) {
		changed, ok := mvcc.Changed(r.outline, retimed)
		*retimed = changed
		return ok
	}
	return !mvcc.Blank(retimed.Version) && r.outline != nil && mvcc.Supersedes(retimed, r.outline)
}
