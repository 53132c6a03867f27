package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/clock"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Safety margins. A promise rests on each of these, so none is a matter of speed alone.
const (
	// inTouch is how old the last word from a neighbour or another region may be.
	// It is less than clock.WaitForRegions.
	inTouch = 4 * clock.Interval
	// quorumCheckLife is how long a node's word on its map counts.
	quorumCheckLife = 500 * ms
	// firstElectors is how many nodes are asked at a region's first start. A replica set is
	// no majority of them, and a large region need not wait for most of its nodes.
	firstElectors = 2*topology.Replicas + 1
	// rollLag lets what a node learns as its replicas become active spread, before others
	// take it to have told all that it knows; see roll.go.
	rollLag = 500 * ms
	// witnessEvery is how often a node journals how far its neighbours have come. That is how
	// it can tell one that returns on an old disk.
	witnessEvery = 200 * ms
)

// Ticks and rounds.
const (
	// settleStep is how many entries SettleAhead takes: some 30 µs of work. After a larger
	// batch of writes it takes as many as that had, up to maxSettleStep.
	settleStep, maxSettleStep = 16, 128
	// A node in rounds does its chores about every choresEvery, for choreEntries in one rest.
	choresEvery, choreEntries = 48 * ms, 1024
	// Ticks take them back once none has finished for choresLast.
	choresLast = 4 * choresEvery

	// keysPerTick bounds the search for a prefix to about 0.1 ms of each tick.
	keysPerTick = 2048

	// The gap between flushes is gapGain times the mean wait for a processor beyond calmWait,
	// which is about the microseconds that waking takes on an idle machine.
	gapGain  = 40
	calmWait = 120
	// maxWait keeps rare stalls out of the mean, which is over waitSamples.
	maxWait     = ms
	waitSamples = 64
	// A shorter gap between flushes than minGap is dropped, and none is longer than maxGap.
	minGap, maxGap = ms / 2, 16 * ms
	// A node with little work has little to save, whoever keeps its machine busy.
	// Its gap is at most idleGap, and a microsecond for each operation a second,
	// of which a replicated write counts as half.
	idleGap = 4 * ms
	// Work that comes fast comes in batches already. A round would then only make
	// the node's neighbours wait longer, and so lengthen their rounds too. The gap
	// is at most the time that Tuning.FullRound reads take to come, less batchedGap.
	// Each write in the node's groups counts as writeWork reads.
	writeWork  = 8
	batchedGap = 4 * ms
	// The heartbeat is a multiple of beatStep.
	beatStep = 4 * ms

	// linger is how long a node keeps its quick heartbeat after its last work.
	linger = 150 * ms
)

// Batches.
const (
	// maxBatchBytes is where the journal's frames are cut into another batch. The Metas
	// of Start stay together, as the record of a loss must.
	maxBatchBytes = 16 << 20
	// idleJournalBytes is the most that is held back for a later write.
	idleJournalBytes = 64 << 10

	// window is how many bytes of entries may wait on a link. It is small, so that
	// a backlog does not delay reports and replies for long.
	window = 256 << 10
	// readableFor is how long reads go by one reading of the clock.
	readableFor stamp.Time = 200
)

// The regional cut.
const (
	// reportSpacing limits an aggregator to one report in so many microseconds, from all the
	// nodes of its region together.
	reportSpacing = 200
	// repeatCutAfter is how often an aggregator tells a cut that has not changed.
	repeatCutAfter = 100 * ms
)

// Atomic and large writes.
const (
	// finishAtOnce bounds the Ops of each kind that one such pass starts, for each replica.
	finishAtOnce = 256
)

// Memory. A share is a percentage of the limit.
const (
	// From fullShare of data writes are refused, and from arenaShare other regions'
	// values stay on disk. A node that evicts does either only if eviction falls behind.
	fullShare, arenaShare                 = 80, 84
	evictingFullShare, evictingArenaShare = 110, 100
	// The long replies that decisions keep may take repliesShare, or else half of the room that data leaves.
	// Those that replace data have no budget, unless they outgrow all that it may take, and spill spilledRepliesShare.
	repliesShare, spilledRepliesShare = 8, 10
	// They crowd a node from repliesPerRoom times the room that they leave, or from evictingRepliesShare.
	repliesPerRoom, evictingRepliesShare = 2, 40
	// Receipts may take receiptsPerRoom times the room that they leave to writes, or evictingReceiptsShare.
	receiptsPerRoom, evictingReceiptsShare = 8, 70
	// From settledShare all values do. Some room is left for deletes and changes of TTL.
	settledShare = 90
	// logShare is what logs may take without borrowing, and unsettledShare is for
	// entries that wait for a stalled cut.
	logShare, unsettledShare = 10, 4
	// feedShare is the most for the feed's logs.
	feedShare = 4
	// From crammedShare of unsettled entries, they spill even while the cut moves.
	crammedShare = 15
	// Writers wait from brimShare of everything together. A node that evicts stays
	// that full, so it lets entries take burstShare in any case.
	brimShare, burstShare = 95, 22
	// A full node lets entries take trickleShare in any case, so that holds can still be released.
	trickleShare = 2
	// A node overflows once its spilled entries take overflowShare on disk, or in memory
	// both indexShare and all the room that values have left. If that does not stop them,
	// writes are refused from diskShare.
	overflowShare, indexShare, diskShare = 200, 10, 400

	// The disk to allow is diskLimits times the memory limit, and diskSlackBytes.
	diskLimits, diskSlackBytes = 3, 200 << 20
	// A run of the archive stays until its last tombstone lapses, so the archive may hold archivedMinutes' worth.
	// Each is in two checkpoints too, at worst.
	archivedMinutes = 2
	tombstoneCopies = 3 * archivedMinutes

	// expiryStep is how often a node with no call under way takes a step of freeing expired values.
	expiryStep = ms / 4

	// peakWindow is how long a peak in memory is remembered at least, and half the most.
	peakWindow = stamp.Second

	// tombstoneShare is what tombstones take before they move to disk.
	tombstoneShare = 1
	// evictShare is the use from which values are evicted.
	evictShare = 97
	// minAbsentBytes is the least allowance for deletes of absent keys; see allowDeletes.
	minAbsentBytes = 256 << 20
	// Entries that wait for a stalled cut may borrow one part in lentDivisor of the room that
	// values have left, since spilling a backlog costs more than taking it.
	lentDivisor = 4
	// The index of spilled entries may take indexBudgets times what those entries do
	// without borrowing. It borrows the rest of that room, up to lentIndexShare.
	indexBudgets, lentIndexShare = 4, 20
	// Blocks of images may take unwrittenShare while they wait for the disk, and maxUnwrittenBytes at most.
	unwrittenShare, maxUnwrittenBytes = 2, 64 << 20
	// loadRoundBytes is the most that an arena takes from images before memory is measured again.
	loadRoundBytes = 16 << 20
	// loadTogether records take a few microseconds, which is how long a call may wait for a Loader.
	loadTogether = 32
	// heapOverhead is because the collector lets garbage grow as large as what is live.
	heapOverhead = 2
)

// Starting, and pings.
const (
	// A starting node calls the rest of its region at most maxLinkGap apart, and all within linkWithin.
	maxLinkGap = 20 * ms
	linkWithin = 2 * stamp.Second
	// A start loads one image at a time while calls take over loadingDelay at each stage.
	loadingDelay = 2 * ms
	// backedWithin is how long a linked node waits to hear of a replica that serves.
	backedWithin = stamp.Second
	// The nodes of a machine start together, and for some seconds their handshakes fill it.
	// Clients are better off where they are until its rounds have been calm for calmFor.
	// A machine that stays busy takes them after calmWithin.
	calmRound, calmFor, calmWithin = 6 * ms, 250 * ms, 5 * stamp.Second
)

// Pacing copies.
const (
	// busyOps is the rate of reads and writes at which copies are slowest.
	busyOps = 2000
	// The slowest rate is this percentage of the node's other traffic, and at
	// least CopyRate divided by slowestDivisor.
	sharePercent   = 50
	slowestDivisor = 64
	// Load is averaged over a short span, so that a crowd is noticed as it
	// arrives, and traffic over a longer one.
	opsSpan     = 250 * ms
	trafficSpan = 2 * stamp.Second
	// A group has a copy too few while a replica is copied, so large copies must not
	// crawl. The slowest rate doubles with each hurryAfter of unbroken copying.
	hurryAfter = 120 * stamp.Second
	// Copies earn a higher rate while calls take at most delayFactor times as long as before, and
	// delaySlack more. It rises e-fold in each earnSpan at most, and at twice that delay falls so in each yieldSpan.
	// See journal/decisions/repair/repair-at-real-sizes.md.
	delayFactor, delaySlack = 1.25, ms / 4
	earnSpan, yieldSpan     = 300 * ms, 100 * ms
	// Nor may the syncs that calls wait for take over syncFactor times as long, in a mean of about syncSamples.
	syncFactor, syncSamples = 1.5, 16
	// Below noSourceRate, in bytes a second, a node counts as the source of no copy.
	noSourceRate = 1 << 10
	// A crowd tends to come to a source in the first crowdSpan of a copy, which earns nothing.
	crowdSpan = stamp.Second

	// The node's share for repair follows the processors that it can count on. It sends
	// no more than that, and divides as much again among those that may send to it.
	// See journal/decisions/repair/a-share-for-repair.md.
	//
	// defaultCores is assumed until the caller has told.
	defaultCores = 4
	// A machine that keeps rounds gives repair busyShare of an idle one's rate. Its load
	// lowers that, but leastShare of it is always left.
	busyShare, leastShare = 0.25, 0.25
	// A backlog's first second is over before rounds have lengthened. So the share also goes
	// by the calls in hand, and is halved by halvingOps a second on each core.
	halvingOps = 12_000
	// A backlog gives way to rounds longer than backlogRound. A copy takes minutes, and gives
	// way sooner and more steeply.
	backlogRound, copyRound = 4 * ms, 3 * ms
	// lagging is well over the age of a stream that keeps up.
	lagging = 500 * ms
)

// Pacing bulk loads, which yield at the same delay as copies.
const (
	// A node has readers while they make fewReads in each opsSpan.
	fewReads = 25
	// The rate falls e-fold in loadYieldSpan, to leastLoadRate writes a second. It rises more slowly, since
	// the neighbours tell of their delays only with their pings. It is set every loadPaceEvery.
	leastLoadRate                              = 4000
	loadYieldSpan, loadEarnSpan, loadPaceEvery = 150 * ms, 3 * stamp.Second, 20 * ms
	// However many loads share that rate, none rests for over mostLoadRest at a time.
	mostLoadRest = 32 * ms
	// The usual delay and the harmless rate rise slowly. For the first, another node's load may be the cause.
	usualRises, usualFalls = 10 * stamp.Second, 2 * stamp.Second
)

// The relations that the code relies on. One that does not hold fails to compile.
const (
	// A region that was in touch cannot have begun a time of its own.
	_ = uint64(clock.WaitForRegions - inTouch - 1)
	// Writes are refused before values stay on disk, and that before writers must wait.
	_ = uint64(arenaShare - fullShare)
	_ = uint64(settledShare - arenaShare)
	_ = uint64(brimShare - settledShare)
	// A node that evicts does so before it refuses anything.
	_ = uint64(evictingArenaShare - evictShare)
)
