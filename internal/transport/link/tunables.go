package link

import "time"

// Dialling.
const (
	// Attempts overlap, and each ends before the system would resend its SYN, so
	// the first one after a partition heals gets straight through.
	dialEvery   = sweeps(100 * time.Millisecond / sweepEvery)
	dialTimeout = time.Second
	// A paused peer's system still accepts connections. Holding back once one
	// is accepted spares the peer a flood of them when it wakes.
	holdConnected = sweeps(700 * time.Millisecond / sweepEvery)
	pauseRefused  = sweeps(time.Second / sweepEvery)
	// pauseAbsent still lets a node that might found a cluster hear of this one; see foundingGrace in package control.
	pauseAbsent = sweeps(400 * time.Millisecond / sweepEvery)
	// handshakeTimeout is how long a connection has to say who it is.
	handshakeTimeout = 5 * time.Second
	// maxHandshakes bounds connections that have not said who they are.
	maxHandshakes = 4096
	// preparedFor ends well before the peer stops waiting for the hello.
	preparedFor = handshakeTimeout / 2
)

// Noticing silence. Times are counted in sweeps, so a paused node counts none.
const (
	sweepEvery = 50 * time.Millisecond
	// Whoever gets bytes sends some back within answerWithin, so silence after a
	// send means trouble, and an idle link needs only a rare ping.
	//
	// A suspect connection in use is kept while another is dialled. If the peer was only
	// paused it speaks on the old one again, and nothing is lost or sent twice. If
	// packets were dropped, the new one spares us TCP's back-off.
	answerWithin = sweeps(100 * time.Millisecond / sweepEvery)
	quietAfter   = sweeps(250 * time.Millisecond / sweepEvery)
	suspectAfter = sweeps(450 * time.Millisecond / sweepEvery)
	dropAfter    = sweeps(3 * time.Second / sweepEvery)
	pingEvery    = sweeps(10 * time.Second / sweepEvery)
)

// Backlogs.
const (
	// A reader has a backlog from backlogBytes of input with no pause of burstGap in it.
	// That is less than the time between two messages of a stream.
	backlogBytes, burstGap = 32 << 10, 2 * time.Millisecond
	// A slice is as long as the other work took, so that neither starves.
	minSlice, maxSlice = 500 * time.Microsecond, 8 * time.Millisecond
	// If other work takes crowdedSlice between two slices, one thread is too few for both.
	crowdedSlice = maxSlice / 2
	// ordinaryOverrun is about what a step takes, and maxRest bounds what one stall costs.
	ordinaryOverrun, maxRest = 2 * time.Millisecond, 50 * time.Millisecond
	// maxBatchBytes bounds what a damaged length can make a reader allocate.
	maxBatchBytes = 1 << 30
	// maxQueuedBytes is the backlog at which a connection is dropped.
	maxQueuedBytes = 256 << 20
)

// The relations that the code relies on. One that does not hold fails to compile.
const (
	// A peer has had time to answer before its link is quiet, then suspect, and then dropped.
	_ = uint64(quietAfter - answerWithin)
	_ = uint64(suspectAfter - quietAfter)
	_ = uint64(dropAfter - suspectAfter)
)
