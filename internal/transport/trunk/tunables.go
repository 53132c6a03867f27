package trunk

import "time"

// What TCP does.
const (
	// TCP counts its window in packets, so flights are counted in whole ones too.
	// At an MTU of 1,500 each takes packetBytes of a chunk, with room for all headers.
	packetBytes = 1350
	// firstWindow is TCP's initial window.
	firstWindow = 10 * packetBytes
	twoFlights  = 3 * firstWindow
	// recordBytes is what TLS adds to a frame at most.
	recordBytes = 22
	// maxWindow is what Linux lets a connection have in flight by default.
	maxWindow = 4 << 20
)

// Flow control and buffers.
const (
	// Flow control. A sender may be ahead of the peer's Handler by a credit, so that
	// is the most that either end holds of the stream. Each end has its own, from its
	// Group's memory, and the smaller one counts.
	//
	// creditRate is the speed that a credit should allow, in bytes a second.
	creditRate = 256 << 20
	// minCredit lets a node's third of an 8 MB backlog leave at once.
	minCredit, maxCredit = 4 << 20, 64 << 20

	// maxBatchBytes bounds what a damaged length can make a reader allocate.
	maxBatchBytes = 1 << 30
	// maxQueuedBytes is the backlog at which a session is ended.
	maxQueuedBytes = 256 << 20
	// streamBlockBytes is the least that is allocated for the stream.
	streamBlockBytes = 16 << 10

	// The line of readers gives way after lanesInARow, and then moves for longestRun at most.
	lanesInARow, longestRun = 16, 8 * time.Millisecond

	// deliveryBytes is about the most that one call of the Handler is given.
	deliveryBytes = 56 << 10
	// keptBytes is the most memory that is kept for putting batches together.
	keptBytes = 512 << 10

	// maxChunkBytes is the most of the stream that one frame on a lane carries.
	maxChunkBytes = firstWindow / 2
	// largeBytes is the queue from which progress is reported as Drained.
	largeBytes = 64 << 10
)

// Dialling, and noticing silence.
const (
	// Probes overlap, and each ends before the system would send its SYN again,
	// so the first one after a partition heals gets straight through.
	probeEvery, quickProbeEvery = 100 * time.Millisecond, 20 * time.Millisecond
	connectTimeout              = time.Second
	handshakeTimeout            = 5 * time.Second
	// holdBack is the pause after a connection that has not become a lane. The
	// peer is then paused, starting or unwilling, and more would not help.
	holdBack = time.Second

	// minTimeout is the least that TCP waits, beyond a round trip, before it sends again.
	minTimeout = 200 * time.Millisecond
	// giveUpAfter is the silence that ends a session, or a lane that others outlive.
	giveUpAfter = 3 * time.Second
	// neededFor is how long a wish for a session lasts.
	neededFor = 3 * time.Second
	// pingEvery is how often a trunk that carries nothing is checked.
	pingEvery = 10 * time.Second

	// volleyShare says how many lanes are dialled in doubt: one for so many of the reserve.
	// More would carry more in their first flight, but their handshakes would delay it.
	volleyShare = 8
	// A ping is lost once it is so small a part of a round trip behind a later connection.
	// The two may have taken different routes.
	overtakeShare = 32
)

// The reserve of idle connections, and second copies.
const (
	// duplicateAfter lets the caller hand over all of a backlog before lanes are
	// spent on second copies.
	duplicateAfter = 30 * time.Millisecond
	// duplicateUpTo is how far copies fill a lane. It is what TCP sends in a second flight.
	duplicateUpTo = 2 * firstWindow
	// A recovery asks TCP every surveyEvery what has arrived. Beyond that time, a flight is late
	// once others have outrun it by one outrunShare of a round trip. If none has, the whole path may
	// have paused, so its acknowledgement must be overdue by one overdueShare.
	surveyEvery               = 10 * time.Millisecond
	outrunShare, overdueShare = 16, 4
	// workingLanes carry the ordinary traffic. The others are the reserve.
	workingLanes          = 4
	leastLanes, mostLanes = 2 * workingLanes, 152
	// oneFlightLanes carry a node's third of an 8 MB backlog in their first flight. On the longest
	// paths only that leaves time to make a loss good, so a recovery borrows up to so many from
	// those held. It leaves leastHeld, which carry as much in two flights.
	oneFlightLanes, leastHeld = 244, 100
	// Lanes that have moved get only one flight within the second, so mostHeld leave enough for that too.
	mostHeld = 2*oneFlightLanes - mostLanes
	// The reserve is sized to carry recoveryBytes within recoveryWithin of healing.
	// That is twice a node's third of an 8 MB backlog, with its framing. So most of
	// that third goes in the earlier flights, and is applied while the last one travels.
	// The rest is room for second copies, or for the share of a node that is down.
	recoveryBytes  = 6_000_000
	recoveryWithin = 700 * time.Millisecond
	// fillsAtOnce is how many lanes a trunk dials in a tick, and urgentFills how
	// many if a backlog waits for them.
	fillsAtOnce, urgentFills = 4, 32
	// A node's reserves are filled at fillsPerCore lanes a second in all, whose handshakes
	// take about a tenth of its processors. After a restart there are a thousand to make.
	fillsPerCore = 100
	oneCore      = 1000
	tickEvery    = 50 * time.Millisecond
	// maxTickGap is the most that the clock moves between two ticks.
	maxTickGap = 4 * tickEvery
)

// Pacing a narrow path.
const (
	// A path is narrow once a tick's resent bytes are over narrowBytes, and over one
	// in narrowShare of those delivered. Packets lost at random are far fewer.
	narrowBytes, narrowShare = 64 << 10, 16
	// A rate is measured over rateTicks, and the best of the last ratesKept counts.
	rateTicks, ratesKept = 9, 40
	// queueTarget is how long bytes should wait, in the sockets and on the path.
	queueTarget = 30 * time.Millisecond
	// mostGain is how far the pace may exceed the rate, which lets that grow.
	mostGain = 1.1
	// paceBurst is the most sending that a pause makes up for.
	paceBurst = 10 * time.Millisecond
	// The reserve's lanes start openEvery apart, which is a fifth of 1 Gbit/s, since the
	// trunks of three replicas may share a link.
	openEvery = time.Second * firstWindow / (125e6 / 5)
	// Second copies get half that rate, since the second flight may still be leaving. So
	// duplicateEvery is the time for a whole chunk, which is half a first window.
	duplicateEvery = openEvery
	// Copies of late chunks get the whole rate, since the stream waits for them.
	rescueEvery = openEvery / 2
	// turnBurst is the most of these that a pause makes up for.
	turnBurst = 2 * time.Millisecond
)

// The relations that the code relies on. One that does not hold fails to compile.
const (
	// A session outlasts the retransmissions of a short cut.
	_ = uint64(giveUpAfter - 2*minTimeout)
	// A chunk fits in a new connection's first flight.
	_ = uint64(firstWindow - maxChunkBytes)
)
