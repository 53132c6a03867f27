package mvcc

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// A bulk fill has no miss: its row was read some time ago. A probe takes the place of the
// miss, which is sound only if nothing has happened to the key in the window between.

// Window is what a probe tells of a key's recent past.
type Window struct {
	// Remembered is the time after which the replica has forgotten nothing.
	Remembered stamp.Time
	// Changed is when the key was last written, marked, retimed or evicted, or got a fill that has ended.
	Changed stamp.Time
	// Ended is when its last value expired or was deleted.
	Ended stamp.Time
	// Held is the revision of the fill that it has for a value, if any.
	Held Revision
}

// Touch returns what is written for a change of TTL that found no value. It hides nothing,
// but has a dot. So a bulk fill of the value that it was meant for loses to it.
func Touch(id stamp.Version) Record { return Retimed(&Record{Flags: Dead}, id, 0) }
