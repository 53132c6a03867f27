package server

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Safety margins. A promise rests on each of these, so none is a matter of speed alone.
const (
	// maxStall is how long input may wait behind commands that timed out, before its writes
	// that have no ID are refused as too late; see arrival.go.
	maxStall = 100 * time.Millisecond
)

// The limits that keep one client from harming others. docs/reference/commands.md states them.
const (
	// Replies of several values leave headroom, so that a client that does not read
	// a huge one keeps nobody from reading one value.
	headroom = 2 * keyspace.MaxValueBytes
	// claimWait is how long a reply waits for other clients to read theirs.
	claimWait = 5 * time.Second
	// minSpareFiles is the least of the file descriptors that clients may not have. It
	// is for the journal, links, HTTP connections and clients being turned away.
	minSpareFiles = 608
	// An idle connection takes connectionBytes, or secureConnectionBytes. Together they may take
	// connectionsBytes and a share of the memory limit, out of what a process may occupy beyond that.
	connectionBytes, secureConnectionBytes = 8 << 10, 16 << 10
	connectionsBytes, connectionsShare     = 48 << 20, 8
	// maxReservedFiles bounds the table of descriptors that is made at the start, to 512 KiB.
	maxReservedFiles = 1 << 16
	// maxNameBytes bounds a connection's name, and that of its library.
	maxNameBytes = 1024
	// trivialBytes is too little to count beside a connection's own cost.
	trivialBytes = 1 << 10
	// smallReserve is room beyond the budget that large commands cannot take.
	smallReserve = 4 << 20
	// silentAfter is how long a sender may wait for its network.
	silentAfter = time.Second
	// maxTurningAway is how many connections beyond MaxClients are told why.
	maxTurningAway = 64
	// A connection's window is the commands that it may have unfinished. It
	// doubles each time it is filled, and shrinks so that a window of the
	// largest recent reply fits in windowBytes.
	firstWindow = 32
	maxWindow   = 1024
	windowBytes = 32 << 20
	// A connection is not read while it has maxUnreadBytes of replies waiting.
	// That is generous, since some clients read only once a whole pipeline is
	// sent. When all together have used up their budget, it is smallBytes.
	maxUnreadBytes = 64 << 20
	smallBytes     = 64 << 10
	// Unread replies and half-received commands each have a budget of a sixteenth
	// of the memory limit, within these bounds. The largest command must fit.
	minBudgetBytes = resp.MaxCommandBytes
	maxBudgetBytes = 256 << 20
	// maxUnauthenticatedBytes bounds a command that comes before AUTH.
	maxUnauthenticatedBytes = 16 << 10
	// A connection is closed if it takes longer than these to authenticate, or
	// to get on with sending a command or reading its replies.
	authWithin = 10 * time.Second
	stallAfter = 30 * time.Second
	watchEvery = time.Second
	// handshakesInARow bounds how long a crowd's TLS handshakes keep other clients waiting.
	// Only a node whose input took as long lets them go on for that long.
	handshakesInARow = 25 * time.Millisecond
	// maxListed is the most keys that KEYS returns, and that one SCAN looks at.
	maxListed = 100_000
	// maxListedBytes bounds the keys of KEYS likewise, and a SCAN ends at maxPageBytes.
	maxListedBytes = 16 << 20
	maxPageBytes   = 1 << 20
	// listingGrowth is how many times its present size a listing reserves room for.
	listingGrowth = 4
	// maxScanSteps bounds one SCAN over shards that have few keys.
	maxScanSteps = 64
)

// Running commands together.
const (
	// A run of plain reads has at most maxHeld. Any run has at most maxHeldKeys keys, unless it is one command.
	maxHeld     = 128
	maxHeldKeys = 512
	// maxHoldBack is how long replies wait for those of the commands that came with theirs.
	maxHoldBack = 10 * time.Millisecond
	// stretchBytes is the most that several GETs are answered with at once.
	stretchBytes = 2 << 20
	// minTogether is the fewest plain writes that take more rounds in turn than as one atomic write.
	minTogether = 4
	// maxTogetherBytes is where logging each value twice costs more than the rounds saved.
	maxTogetherBytes = 256 << 10
	// maxDecidedTogetherBytes bounds the commands of a run of decisions, and likewise their replies.
	maxDecidedTogetherBytes = 1 << 20
	// maxLocalReadKeys is how many keys a run of reads from the node's own replicas takes.
	maxLocalReadKeys = 32
	// maxLocalReadBytes is the largest value for which back-pressure can wait.
	maxLocalReadBytes = 16 << 10
	// maxKeptBytes is the most that a pooled request keeps in buffers. It leaves
	// room for a text, which may grow a little past smallBytes before it is sealed.
	maxKeptBytes = 2 * smallBytes
	// chunkCalls is how many calls of a long pipeline run at a time. Few enough stay
	// in the processor's cache from parsing to reply, and are then used again.
	chunkCalls = 16
)

// Large replies.
const (
	// A read may bring smallBytes for each key, up to maxAllowance. While the reads
	// in hand have been allowed allowanceBudget together, it gets minAllowance.
	minAllowance    = 16 << 10
	maxAllowance    = 1 << 20
	allowanceBudget = 16 << 20
	// Decisions with long replies may have decidedBytes on their way. Those behind an unfinished command
	// stop at decidedAheadBytes, and those that may need none at decidedSpareBytes.
	decidedBytes, decidedAheadBytes, decidedSpareBytes = 12 << 20, 8 << 20, 5 << 20
	// scriptsAtOnce is how many scripts that only read may run together.
	scriptsAtOnce = 3
	// A piece is pieceBytes of values, or one larger value. The Server fetches
	// piecesAtOnce at a time.
	pieceBytes   = 512 << 10
	piecesAtOnce = 4
	// attemptsInPieces is how often a read starts over because a value was replaced
	// before its piece's turn. The next attempt takes all its values at once.
	attemptsInPieces = 2
	// chunkBytes is the size of the buffers that a large reply is built in.
	chunkBytes = 256 << 10
	// framingBytes is at least what RESP adds to a value.
	framingBytes = 16
)

// Judging load.
const (
	// unseenShare turns the time since a socket was last empty into a guess at the wait
	// of its input. That queue cannot be measured, since its tail is in the client.
	unseenShare = 3
	// maxInputWait bounds that guess, since a client that never lets its socket empty would
	// seem to wait for ever.
	maxInputWait = 12 * time.Millisecond
)

// Calls in vain.
const (
	// Once vainCalls of one connection have been refused together, their line is in use for vainLasts.
	vainCalls, vainLasts = chunkCalls / 2, time.Second
	// Input of under vainBytes has too few commands to delay anyone.
	vainBytes = 512
	// The line moves for between minVainRun and maxVainRun before it gives way again.
	minVainRun, maxVainRun = 100 * time.Microsecond, 4 * time.Millisecond
)

// Crowds of busy connections.
const (
	// A connection is busy if its input has busyInputBytes, or takes over sliceTime. From busyCrowd, they take turns.
	busyInputBytes, sliceTime, busyCrowd = 8 << 10, 250 * time.Microsecond, 16
	// An argument takes about as long as argumentBytes of input. A waiting connection keeps room for maxKeptArgs.
	argumentBytes, maxKeptArgs = 256, 1024
)

// Bulk loads.
const (
	// A connection is one from loadWrites with no read among them, so an ordinary pipeline is never slowed.
	// It pays for loadStep writes together, and rests once that takes leastLoadRest, since timers are no finer.
	loadWrites, loadStep, leastLoadRest = 16384, 64, time.Millisecond
)

// New connections.
const (
	// A crowd is crowdConnections within crowdWithin, which takes about a third of a thread.
	crowdConnections, crowdWithin = 64, 16 * time.Millisecond
	// commandStackBytes makes a stack grow to the size that the commonest commands need.
	commandStackBytes = 4 << 10
)

// The slow log.
const (
	// A command is logged if it takes slowAfter, and slowEntries are kept. Both are Redis's defaults.
	slowAfter   = 10 * time.Millisecond
	slowEntries = 128
	// An entry keeps the start of its command's first few keys.
	slowKeys, slowKeyBytes = 4, 128
)

// The relations that the code relies on. One that does not hold fails to compile.
const (
	// A run of held reads is one read.
	_ = uint64(keyspace.MaxKeysPerGet - maxHeldKeys)
)

// Subscriptions and tracking.
const (
	// These are for one connection. Every shard of the region follows each pattern, and each prefix.
	maxChannels, maxPatterns, maxTrackedPrefixes = 1 << 16, 1 << 10, 1 << 10
	// maxTrackedKeys is for a node. Each is a topic there, and at one replica.
	maxTrackedKeys = 1 << 16
	// maxOwnTracked is how many of its writes a connection with NOLOOP is known by.
	maxOwnTracked = 1 << 10
	// ownChangeWait is how long a connection is not told of a new value that may be its own script's.
	ownChangeWait = time.Second
)
