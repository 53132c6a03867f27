package gateway

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// Place is where a write or an Outbid stands among the commands of its connection, and when it came.
type Place struct {
	// Follows covers the versions of the plain writes ahead of this one on its connection.
	// Queued, unless zero, is how long a plain write or an Outbid has waited there.
	Follows, Queued stamp.Time
	// Own has, for either, the times of the connection's versions that Follows leaves out, in order.
	Own []stamp.Time
	// Gap, unless zero, is a pause through which either may have waited outside the node.
	Gap Gap
	// ArrivedBy, unless zero, is when either had reached the machine, by the monotonic clock that Advance is told.
	ArrivedBy stamp.Time
	// Beats, unless zero, is Token.Now without the stamps of the connection's latest writes. An Outbid raises both.
	Beats stamp.Time
	// BehindRead says that the connection may have been shown something since ArrivedBy.
	BehindRead bool
	// Line, unless nil, is shared by the writes of one connection.
	Line *Line
	// SideBySide says that a write without an ID has not waited for those ahead of it.
	SideBySide bool
}

// Gap is a time in which a connection's input stood still. It was first read so long Ago, and lies
// between the versions of the connection's own writes: After the last, and Before the next.
type Gap struct{ Ago, After, Before stamp.Time }
