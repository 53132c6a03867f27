package socket

import "time"

// RenewEvery gives Conn.Renew several chances before BBR would hold a stream back.
const RenewEvery = 2 * time.Second

// Progress is what TCP has done with a connection's output, in bytes.
type Progress struct {
	// Delivered is what the other end's system has, even behind a lost packet.
	// Resent is what has left more than once.
	Delivered, Resent int64
	// Pending is the rest of what was written. Unsent of that has yet to leave, or was lost.
	Pending, Unsent int64
	// Rate is about how many bytes a second the connection would send now.
	Rate int64
	// FirstWindow is how much leaves in the first round trip after a pause.
	FirstWindow int
	// Silence is how long ago the last acknowledgement came, if any packet awaits one.
	Silence time.Duration
	// Trip is the smoothed round trip.
	Trip time.Duration
	// Full says that the other end's system has all that has left, and takes no more until its program reads.
	Full bool
	// Holed says that the other end's system has packets which wait behind a missing one.
	Holed bool
}
