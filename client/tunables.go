package client

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Safety margins. A promise rests on each of these, so none is a matter of speed alone.
const (
	// standbyLag is how long servers remember a revision, and so how far a standby may lag.
	standbyLag = 60 * stamp.Second
	// idLife is how long after its time servers take an ID.
	idLife = time.Minute
	// maxIDLead is the most that an ID is dated ahead. Servers allow 250 ms.
	maxIDLead = 100 * time.Millisecond
)

// Connections and buffers.
const (
	// A batch that has grown past these is not worth keeping in the pool.
	maxPooledCalls = 256
	maxPooledBytes = 64 << 10

	// dialTimeout bounds one attempt to connect.
	dialTimeout = 2 * time.Second
	// maxUnsentBytes and maxQueuedCalls bound what piles up for a slow server.
	maxUnsentBytes = 64 << 20
	maxQueuedCalls = 1 << 18

	// A server has in line minWindow commands at most, and as many as it took in the last
	// windowSpan and round trip; see window.go.
	minWindow  = 512
	windowSpan = 100 * time.Millisecond
	// A call waits one part in readingShare beyond its timeout, while its answer may be among those unread.
	readingShare = 4

	// bulkBytes is the size from which a value travels on bulkLane.
	bulkBytes = 32 << 10
	// tripSamples is how many round trips a connection's mean is over.
	tripSamples = 8
	// A round trip counts as maxRise times what is usual at most. So one stall counts for
	// little, and a server that often stalls soon raises no more false alarms.
	maxRise = 3
	// stallFade takes one part in so many off the remembered stall at each sweep, which halves it in 3 s.
	stallFade = 87
	// Past stalls excuse a wait of maxStall and stallTrips round trips at most, so that
	// silence on a quick connection is always noticed within 100 ms.
	maxStall   = 20 * time.Millisecond
	stallTrips = 3

	// While the server has minInHand of a connection's commands to work on, writes
	// come half a round trip apart, within these bounds. Each one costs the server
	// a wake-up and a round of replication, however little it carries.
	minInHand = 4
	minGap    = 150 * time.Microsecond
	maxGap    = 2 * time.Millisecond
	// socketRoom is what an empty TCP socket takes without waiting.
	socketRoom = 4 << 10
	// maxKeptBytes is the largest write buffer that is used again.
	maxKeptBytes = 1 << 20
	// A server reads a connection on one core, and so does this client. So the calls to a
	// server that gets very many are spread over spare connections too. The measure is the
	// rate, since a long queue may only mean a machine with no core to spare, where smaller
	// batches would do harm. See journal/decisions/speed/reads-on-every-core.md.
	//
	// laneRate is the commands a second that earn a server each further connection.
	laneRate = 150_000
	// spareRedial is the time between the dials of a spare connection that fails.
	spareRedial = time.Second
)

// Noticing silence.
const (
	// A server is an outlier if its PINGs wait twice as long as its witness's, and a margin more,
	// which grows with the witness's own wait; see outlier.go. Half as long again keeps its trial going.
	minMargin, maxMargin = time.Millisecond, 10 * time.Millisecond
	// lagSamples is how many PINGs the mean is over. They are as far apart as one part in
	// probeShare of the trial so far, within these bounds.
	lagSamples               = 4
	probeShare               = 16
	minProbeGap, maxProbeGap = time.Millisecond, 20 * time.Millisecond
	// A witness that keeps them waiting beyond calmLag has a queue. They are then queuedGaps
	// times that excess apart, up to maxQueuedGap, so that only lasting slowness moves calls.
	calmLag      = 3 * time.Millisecond
	queuedGaps   = 16
	maxQueuedGap = 200 * time.Millisecond
	// A trial outlasts its last doubt by twice as long as it had lasted, within these bounds.
	// So one stall is soon forgotten, and a server that stalls again and again stays out.
	minProbation, maxProbation = 8 * time.Millisecond, time.Second
	// acquittalFade takes one part in so many off at each sweep, which halves it in 1 s.
	acquittalFade = 29

	// firstRedial is the back-off between the first two dials of a server that is down.
	firstRedial = 2 * time.Millisecond
	// unreachableAfter is the silence that is no longer put down to load.
	unreachableAfter = 250 * time.Millisecond
	// A server that answers again rests for half as long as it was down, up to
	// maxRest: one that was paused has to catch up before it answers quickly.
	maxRest = 500 * time.Millisecond
	// crowded is the queueing from which a brief silence or a late refusal is put down to load.
	// Nobody then rests for those, since its calls would only overload the next server.
	crowded = 10 * time.Millisecond
	// One that goes down again within relapseWithin rests twice as long as before, up to
	// maxRelapseRest. It gets a PING every restPing, so one that stutters stays out of use.
	relapseWithin  = 500 * time.Millisecond
	maxRelapseRest = time.Second
	restPing       = 20 * time.Millisecond

	// copyPatience is how long a refused write waits for a copy on a silent connection.
	copyPatience = 500 * time.Millisecond
	// minQuiet is the least wait before a PING, and for its answer; see silence.go.
	minQuiet = 2 * time.Millisecond
	// queueingTrips is how many times the mean queueing of all calls any server is allowed.
	queueingTrips = 4
	// The wait for that answer is longer on a new connection, which has handshakes to make,
	// and for a server whose distance is unknown.
	dialQuiet     = 8 * time.Millisecond
	strangerQuiet = 100 * time.Millisecond
	// Large values, which a PING cannot pass, add byteQuiet a byte, up to maxBulkQuiet.
	byteQuiet    = 120 * time.Nanosecond
	maxBulkQuiet = 500 * time.Millisecond
	// Their copies use up byteShare a byte of the ration, which may be drawn on rationAhead in advance.
	byteShare   = time.Microsecond
	rationAhead = 250 * time.Millisecond

	// The watcher looks twice in the usual trip of the quickest connection in use, within
	// minTick and maxTick, and every idleTick while none is.
	minTick  = time.Millisecond
	maxTick  = 10 * time.Millisecond
	idleTick = 50 * time.Millisecond
	// timerSlack is how late an idle Go runtime fires most timers.
	timerSlack = 900 * time.Microsecond
)

// Retries.
const (
	// A call goes to another region after so many refusals, or so many attempts, in its own.
	homeRefusals = 2
	homeAttempts = 3
	// A token that another region answered leads writes there for trailLife, and reads for readTrailLife.
	trailLife     = 10 * time.Second
	readTrailLife = time.Second

	// A session that never ends, such as a feed's, is never turned away, and would crowd out
	// all new ones. So after more writes than a task makes, it pauses while they are refused.
	taskWrites = 32
	feedPause  = 64 * time.Millisecond
	feedPauses = 4

	// The pause before a retry grows from firstPause to maxBackoff.
	firstPause = 25 * time.Millisecond
	maxBackoff = time.Second
	// A call that a partition keeps refusing is stranded. It pauses crowdPause for each that is,
	// up to maxCrowdPause, so that thousands retry little more often than hundreds. But it
	// tries once more, lastTry before its deadline.
	crowdPause    = time.Millisecond
	maxCrowdPause = 2 * time.Second
	lastTry       = 200 * time.Millisecond
	// refuserRest is how long a server is avoided after it refused what another
	// then answered. It may be cut off from its peers, and take 100 ms to refuse.
	refuserRest = time.Second
	// That takes one call in refusalShare, over about refusalSpan. Fewer are those that met a slow
	// replica, which any server would have refused.
	refusalShare = 32
	refusalSpan  = 200 * time.Millisecond

	// joinTries is how often the parts of a snapshot are asked for. Each try raises the session
	// past what the last one saw, so the next nearly always agrees.
	joinTries = 3
)

// Choosing a server.
const (
	// The region's map and time are read about every refreshEvery, and after a
	// failure, but never twice within refreshPause.
	refreshEvery = 10 * time.Second
	refreshPause = time.Second
	// timeTries is how often the time is asked for, until a round trip is short enough to trust.
	timeTries = 3

	// fallbacks is how many servers besides Addrs[0] are kept ready to take any key.
	fallbacks = 2

	// A nearest client holds contests while its calls take slowCall, or half as long if there are
	// minCallers of them; see contest.go. Its rivals are its first few fallbacks, in turn.
	slowCall = 50 * time.Millisecond
	rivals   = 4
	// The rival gets one call in lendOneIn, and has maxLent at most.
	lendOneIn = 4
	maxLent   = 64
	// It is judged after minContest, and contestCalls on each side. It wins if its typical call takes
	// less of the holder's time than leaveBelow. Between fallbacks that is swapBelow, and for a return
	// to the nearest server, once calls are quick, returnBelow. One that is wellBehind that loses at once.
	contestCalls                       = 32
	minContest, maxContest             = time.Second, time.Minute
	leaveBelow, returnBelow, swapBelow = 0.8, 1.05, 0.7
	wellBehind                         = 1.2
	// Each time counts as contestMargin longer, so that small ones are all alike, and a refusal as refusalCost.
	contestMargin = 5 * time.Millisecond
	refusalCost   = 250 * time.Millisecond
	// The pause between contests doubles, from firstContestPause to maxContestPause.
	firstContestPause, maxContestPause = 500 * time.Millisecond, 8 * time.Second

	// A direct client leaves a replica that queues much longer than the region's servers
	// do on average, which takes load off slow and crowded machines. It does so by
	// chance, so that the replica's clients do not all leave together.
	steerEvery = 250 * time.Millisecond
	steerOdds  = 4
	// Much longer is half as long again, and steerMargin more.
	steerMargin = time.Millisecond
	// returnAfter is when the first replica, which may be the nearest, gets another chance.
	returnAfter = 20 * time.Second
)

// Rounds.
const (
	// A round is a multiple of roundStep, up to maxRound; see rounds.go.
	roundStep = time.Millisecond
	maxRound  = 24 * time.Millisecond
	// Rounds are longer than the queueing for a client that writes to over fewFlows servers.
	// See journal/decisions/speed/what-sets-the-tail.md.
	fewFlows = 9
	// minCallers is the fewest calls under way that have anything to share.
	minCallers = 16
	// fullWrite is so many commands that waiting for more would save next to nothing.
	fullWrite = 48
	// queueingSamples is how many round trips the mean is over.
	queueingSamples = 64
)

// Loading rows.
const (
	// warnEvery spaces the warnings of fallbacks, since an outage makes one of every read.
	warnEvery = 10 * time.Second

	// maxReportedLag is half of the time for which servers remember a revision, since a report may be some seconds old.
	maxReportedLag = 30 * time.Second

	// cachePatience is the default of Options.FallbackAfter.
	cachePatience = 300 * time.Millisecond

	// loaderPatience is how long a caller waits for others' loads, and makes them wait for its own,
	// unless its context ends first. It is the life of a ticket, so no slower load could be cached.
	loaderPatience = time.Minute
	// A caller that waits asks again after pauses that grow from minPoll to maxPoll.
	minPoll, maxPoll = 2 * time.Millisecond, 32 * time.Millisecond
	// renewEvery is how often a loader renews its lease, which is under a third of the term.
	renewEvery = 150 * time.Millisecond

	// Warm keeps warmBatches in flight, each of up to warmRows or warmBytes.
	warmBatches, warmRows, warmBytes = 4, maxPooledCalls, 256 << 10
)

// The clock, and write IDs.
const (
	// maxDoubt is the longest round trip that tells the time well enough, and the
	// largest jump of the wall clock that is ignored.
	maxDoubt = 50 * time.Millisecond
)

// The relations that the code relies on. One that does not hold fails to compile.
const (
	// An ID that is dated ahead by a clock in doubt is one that servers still take.
	_ = uint64(250*time.Millisecond - maxIDLead - maxDoubt)
)
