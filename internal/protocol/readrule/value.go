package readrule

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Sight is the rule for whether a key has a value, given the record that a view shows. Reads,
// listings and the changes of open atomic writes all go by it.
type Sight struct {
	// Now is what deadlines are judged by, and HidesBelow is as in a Standing.
	Now, HidesBelow stamp.Time
	// Args say which values count.
	Args *wire.ReadArgs
}

// Show sets v to what a read finds. It reports whether the record has ended, or may have.
func (s Sight) Show(v *wire.Value, key []byte, r *mvcc.Record) (ended bool) {
	args := s.Args
	*v = wire.Value{}
	found := true
	switch ended = !mvcc.Live(r, s.Now) || mvcc.Predates(r, s.HidesBelow); {
	case ended:
		found, v.Type = false, r.Type
	case mvcc.IsNoRow(r):
		found = args.Load != nil && args.Load.Absences
		v.Hint = found
	case args.ReadsThrough && mvcc.IsHint(r):
		found, v.Hint = args.KeepsHints, true
	case wire.IsWritten(key, r):
		found = !args.OnlyRows
		v.Written = found
	}
	if found {
		v.Found, v.Bytes, v.Packed, v.Type, v.Expires = true, r.Value, r.Packed, r.Type, r.Expires
	}
	v.Sought = !found && r.Flags&mvcc.Filled != 0
	return ended
}
