package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/clock"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const ms = stamp.Millisecond

// Safety margins. A promise rests on each of these, so none is a matter of speed alone.
const (
	// idLead is how long before its time a write's ID is good.
	idLead = usual.IDLead
	// forgottenAfter is how long a token may name a restart that is no longer listed, and be
	// judged by the replicas' outages alone. One start of a large region fills the list.
	forgottenAfter = 600 * stamp.Second
	// pauseAfter is how overdue a tick must be to count as a pause, which makes waiting writes
	// without an ID unsafe; see pause.go. An idle node ticks every IdleBeat, so every pause of
	// 100 ms is noticed. A write may take that long in any case.
	pauseAfter = 75 * ms
)

// Deadlines.
const (
	// farFuture is the lead from which a token cannot be of this cluster's making.
	farFuture = 10 * stamp.Second
	// crowdInVain is the number of waiting Ops from which the node refuses at once those that
	// need an unreachable region or group, and does not let each run to its deadline.
	crowdInVain = 512
	// lightBytes is the largest value that adds little to the memory of its Op.
	lightBytes = 1 << 10

	// readLimit is the promised bound on a read's wait.
	readLimit = 100 * ms
	// leastReadWait leaves a hedge time to be answered, whatever the delays.
	leastReadWait = 64 * ms
	// latenessFade is the number of ticks over which lateness is forgotten.
	latenessFade = 256
	// expireEvery bounds how often the Ops are looked through.
	expireEvery = ms
	// writeRounds is how many flushes a forwarded write waits for.
	writeRounds = 4
	// An Op that is on its way gets queueStages times the node's queueing, up to maxQueueing.
	queueStages = 32
	maxQueueing = stamp.Second
	// renewHoldsFor is how long after it came a write gets more time for being held again. One that is
	// sent anew whenever a hold ends would otherwise never be answered.
	renewHoldsFor = 2 * stamp.Second
	// slowBytesPerMicro is the least speed expected of values between nodes.
	slowBytesPerMicro = 10

	// FarLimit is the longest that an Op with far parts may take, but for its values' transfer.
	FarLimit = 2 * stamp.Second
	// maxFarTrip is about the longest round trip.
	maxFarTrip = 300 * ms
	// tripsToLink is how many round trips a new link takes, with TLS.
	tripsToLink = 4

	// outageLasts is how long calls to a group that is down are refused at once. It lets the
	// next trial calls fail before then.
	outageLasts = 3 * nodeview.ReadWait
	// inVainLasts bounds the use of an InVain, should the next tick be late.
	inVainLasts = 25 * ms
	// lookAtCrowdEvery is how late a hedge may be while a crowd waits for such a group.
	lookAtCrowdEvery = 16 * ms
)

// Hedges, and the choice of replicas.
const (
	// cutOffAfter is the silence of all other zones after which a node calls itself cut off.
	// It spans two pings and their answers.
	cutOffAfter = 2*clock.Interval + 250*ms

	// askAgainAfter spaces out the attempts at a request that every replica has refused.
	askAgainAfter = 8 * ms
	// leaseAfter is the least that a replica gets to answer about a lease, since
	// another would grant a second one.
	leaseAfter = 40 * ms
	// keyMicros is the most that a replica takes over one key of a read.
	keyMicros = 4

	// tripTicks is about how many ticks the mean round trip to replicas is taken over.
	tripTicks = 16
	// With manyAwaited calls in flight, a tick without answers is no sign of idleness.
	manyAwaited = 64
	// A trip is unusual from unusualTrips times the mean. One counts as maxTrip at most.
	unusualTrips = 3
	maxTrip      = 70 * ms
	// calmTrip is the longest trip between zones that has no queue in it.
	calmTrip = 2 * ms
	// A replica is slow once its trips pass the mean by one part in slowShare, and calmTrip more.
	slowShare = 8
	// It crawls once they are twice the mean, and crawlMargin more.
	crawlMargin = 8 * ms
	// slowFor is how long new requests then go to others.
	slowFor = stamp.Second
	// shunFor is how long a node is avoided after it was silent or could not serve.
	// One that falls silent again within relapseWithin is avoided twice as long, up to maxRest.
	shunFor       = 100 * ms
	relapseWithin = 250 * ms
	maxRest       = 16 * shunFor
	// A node that is shortLag behind has no queue to speak of, and is always worth a copy.
	shortLag = 12 * ms
	// A request that one replica has refused is not passed on to one that is hopelessLag behind. Its
	// reports would soon be so late that its peers stopped serving.
	hopelessLag = nodeview.StaleAfter / 2
	// restPing is how long such a node may be quiet, while it is avoided, before it gets a ping.
	restPing = 12 * ms
)

// Ticks and rounds.
const (
	// stallAfter is well above a timer's slack, and is the time from which a command counts as slow.
	stallAfter = 10 * ms
)

// Batches.
const (
	// keptValueBytes is the largest buffer that an Op keeps for reuse.
	keptValueBytes = 64 << 10
)

// The regional cut.
const (
	// The least times between queries for the cut, however many writes wait for it.
	queryAggregatorsEvery = ms
	queryEveryoneEvery    = 50 * ms
)

// Atomic and large writes.
const (
	// FinishEvery is how often atomic writes that were left open are looked for.
	FinishEvery = 250 * ms
	// finisherBudgets is how many budgets for large writes the finisher may fill. Clients
	// fill only one, and so cannot starve it.
	finisherBudgets = 2

	// largeBytes is the size above which a write counts against the budget for large ones.
	// The number of calls in hand bounds the others.
	largeBytes = 64 << 10
	// The budget is largeShare of the memory limit, in percent, or at least minLargeBudget.
	largeShare     = 3
	minLargeBudget = 2 * keyspace.MaxValueBytes
)

// The relations that the code relies on. One that does not hold fails to compile.
const (
	// Replicas take every ID that a node does.
	_ = uint64(nodeview.MaxLead - idLead)
	// A pause as long as a read's limit is noticed, even on an idle node.
	_ = uint64(readLimit - pauseAfter - nodeview.IdleBeat)
	// A read's wait ends within its limit, and leaves time for a hedge.
	_ = uint64(readLimit - nodeview.ReadWait)
	_ = uint64(nodeview.ReadWait - leastReadWait)
)
