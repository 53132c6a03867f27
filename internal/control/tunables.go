package control

import "time"

// Safety margins. A promise rests on each of these, so none is a matter of speed alone.
const (
	// A new Raft group skips so many node IDs, and so many grants of each replica, since
	// the old one may have given them out to nodes that are absent; see bootstrap.go.
	skippedIDs    = 1024
	skippedGrants = 4
	// foundingGrace is how long a founder listens for a cluster that exists already. It is
	// several times the pace at which nodes redial a link.
	foundingGrace = time.Second
)

// Calls between agents.
const (
	// tick is the pace of a loop that is waiting for something, and idleTick
	// that of one with nothing to wait for. Waking is most of an idle node's cost.
	tick     = 200 * time.Millisecond
	idleTick = time.Second
	// callTimeout allows for a TLS handshake with the farthest region.
	callTimeout = 2 * time.Second
	// contactLife is how long a node that is in no region yet is remembered after its last call.
	contactLife = 5 * time.Second
	// maxMessageBytes bounds what one call can make a node hold.
	maxMessageBytes = 64 << 20
	// idleTimeout is how long a caller keeps an unused connection. The other end keeps it twice as long.
	idleTimeout = 20 * time.Second
	// repeatAfter is how long a message stays at debug level once it has been logged. Raft
	// reports every heartbeat that a voter misses.
	repeatAfter = time.Minute
	// fullPercent of the memory limit is a little short of where writes are refused.
	fullPercent = 75
	// Memory is reported in coarse steps, so that not every write is news.
	memorySteps = 128
	// gossipEvery is how often a leader compares versions with each other region.
	gossipEvery = 2 * time.Second
	// retryEvery is how often it calls a member or region that does not answer.
	retryEvery = tick
)

// Founding a region, and joining one.
const (
	// Founding waits until no new node has come for so long: briefly if the
	// number of nodes is unknown, and at length if some are known to be missing.
	quietPeriod   = 3 * time.Second
	expectTimeout = 30 * time.Second
	// ownSideWait is how long an empty node looks for its region before it believes that to be retired.
	ownSideWait = 3 * time.Second
	// probeTimeout is ample for a node in the same region that is running.
	probeTimeout = 500 * time.Millisecond
)

// Electing a leader, and replacing a Raft group that is lost.
const (
	// stragglerWait gives all members a chance to bring their State.
	stragglerWait = time.Second
	// surveyTimeout is how long the region's members get to answer a survey.
	surveyTimeout = time.Second
	// electionTimeout is slow, because nothing waits for a leader but repairs, and
	// because Raft's heartbeats, ten to a timeout, are most of what an idle voter does.
	electionTimeout = 2 * time.Second
	// rankWait staggers surveys by rank. In an overloaded region every call is
	// late, and if each member then called all the others it would stay so.
	rankWait = 250 * time.Millisecond
	// surveyPoll is how often a survey looks for contacts that have turned up meanwhile.
	surveyPoll = 50 * time.Millisecond
)

// Planning.
const (
	// arrivalWait lets nodes that are started together be planned for together.
	arrivalWait = 2 * time.Second
	// When over two nodes and over a fifth of a region are silent, the cause is
	// more likely a zone or a network that will be back. Rebuilding then waits
	// stampedePatience times longer.
	stampedeNodes    = 2
	stampedeShare    = 5
	stampedePatience = 10
	// asGoodAsNever bounds DeadAfter, so that neither that multiple nor a sum overflows.
	asGoodAsNever = 20 * 365 * 24 * time.Hour
	// maxForgotten bounds the names of drained nodes that a region keeps.
	maxForgotten = 1024
	// A node stalls in a hungerSample of which it stands still for one part in starvedShare. It is starved once
	// it has done so for DeadAfter and leastHunger, and then for starvedRests times as long, since an idle node may not stall.
	hungerSample = 10 * time.Second
	starvedShare = 4
	leastHunger  = time.Minute
	starvedRests = 10
	// If over one node in mostStarved stalls, the others could not take their work.
	mostStarved = 4
	// Every node hears of every decision, so larger regions make fewer, larger ones.
	planGapPerNode = 3 * time.Millisecond
)

// The relations that the code relies on. One that does not hold fails to compile.
const (
	// A caller that is waiting calls again before it is forgotten.
	_ = uint64(contactLife - idleTick - callTimeout)
)
