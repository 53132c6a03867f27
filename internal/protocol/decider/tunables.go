package decider

import (
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const ms = stamp.Millisecond

const (
	// maxCalls bounds the calls that wait at one replica.
	maxCalls = 16384
	// A batch takes no further call once it has batchBytes, or has done batchWork, which is in about
	// nanoseconds. The node serves nobody else meanwhile.
	batchBytes = 256 << 10
	batchWork  = 1_000_000
	// workPerByte is about what it takes to replicate one. A batch may work that much longer, to share the cost.
	workPerByte = 4
	// maxSpareCalls and spareBytes bound the calls that are kept for reuse, and their buffers.
	maxSpareCalls = 4096
	spareBytes    = 256

	// maxMending bounds the overruled writes that are looked at in each tick.
	maxMending = 32
	// mendManyAfter is finishAfter for a replica that has so many, while another is making batches.
	mendManyAfter = stamp.Second

	// answerWithin is how long a call whose batch is published may wait for disks.
	answerWithin = stamp.Second
	// finishAfter is how long an open proposal or an owed release stands before another replica sees to it.
	finishAfter = 50 * ms
	// lookEvery is how often a shard that has no recent decisions looks for those, and for receipts.
	lookEvery = 24 * ms

	// spansInGrace is how many parts the index of receipts has. It forgets one at a time.
	spansInGrace = 64
	// indexAtOnce bounds the receipts that one step indexes, to about a millisecond's worth.
	// A batch counts as batchCost more.
	indexAtOnce, batchCost = 16384, 4
	// indexedBytes is about the memory that the index takes for a receipt, and erasureBytes for an erasure.
	indexedBytes, erasureBytes = 28, 40
	// A reply is long from longReplyBytes on, and it takes about referenceBytes to find one again.
	longReplyBytes, referenceBytes = 128, 96
)

// The largest call fits a record, after all that a batch may have before it.
const _ = uint(keyspace.MaxValueBytes - 2*batchBytes - keycmd.MaxValueBytes - keycmd.MaxReplyBytes)
