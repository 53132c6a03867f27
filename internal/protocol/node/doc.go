// Package node is everything that one server does, as a state machine: its
// replicas, its work as an entry server, its clock and its share of the regional
// cut. It does no I/O and reads no clock, so that the server and the simulator
// drive the same code. It is not safe for concurrent use, but for LocalReads.
//
// The caller's duties, in order:
//
//  1. New, then Foresee and Replay for each batch in the journal, then Start.
//  2. Advance to the present before each run of Submit, Receive, LinkUp,
//     LinkDown, SetMap and Tick. Call Tick once NextTick has come.
//  3. If JournalDue, write what TakeJournal returns before a client sees the
//     outcome of any Op that was not Refused, and before the frames of a
//     Flush leave.
//  4. Call Flush when Dirty, and when a link that had no room has drained.
//     Waiting until all input at hand has been fed in makes larger batches.
//  5. While RepairDue, call SendRepair between other work.
//  6. Call SettleAhead, if it likes, just after output has left.
//  7. When SyncDue, and every second or so: write what TakeJournal returns, call
//     BeginSync, sync the journal while other work goes on, and call EndSync.
//
// # Where things are
//
// Start at parts.go, which lists the parts of a Node, and then read the first two rows.
//
//	a read of its own shards  localread
//	any other call            op, entry, progress; view for a read, write for a write
//	whether a call may begin  admission, uncoverable, arrival, cutquery, pause, stall, late, leapcheck
//	reaching a replica        forward, brief, route, hedge, trips, backlog, deadline, outage, far, faranswers
//	atomic writes             atomic, atomicretime, marks, trials, turns, finisher
//	other commands            count, fill, lease, retime, retain, messageid, superseded
//	other nodes' frames       node, intake, outbox, linking
//	the regional cut          cut, cutshards, cuthold, watermarks
//	time and load             tick, pings, spacing, copyrate, repairshare
//	memory and disk           memory, reclaim, largewrites, packing, journal, syncs
//	recovery                  era, restarts, roll, witness, quorum, retired, lost
//
// # Words
//
//   - A call's entry server is the node that its client asked. The type entry is that role,
//     and has nothing to do with an entry of a log, which is an mvcc.Entry.
//   - An Op is one call. A round of an Op asks one replica of each shard that it needs,
//     and a part is one shard's share of that round.
//   - In spacing.go, package host and the manual, a round is something else: one batch
//     of all the work of a busy node.
package node
