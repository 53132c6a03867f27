package wire

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// Watch is what a read found of a key. A decision that has one runs only if the key is still so.
type Watch struct {
	Found            bool
	Version, Retimed stamp.Version
	// At is the time of the read.
	At stamp.Time
}
