// Package node is everything that one server does, as a state machine: its
// replicas, its gateway, its clock and its share of the regional
// cut. It does no I/O and reads no clock, so that the server and the simulator
// drive the same code. It is not safe for concurrent use, but for LocalReads.
//
// The caller's duties, in order:
//
//  1. New, then Foresee and Replay for each batch in the journal, then BeginLoading and Start.
//     Each Loader then loads its images, while other work goes on.
//  2. Advance to the present before each run of Submit, Receive, LinkUp,
//     LinkDown, SetMap and Tick. Call Tick once NextTick has come.
//  3. If JournalDue, write what TakeJournal returns before a client sees the
//     outcome of any Op that was not Refused, and before the frames of a
//     Flush leave.
//  4. Call Flush when Dirty, and when a link that had no room has drained.
//     Waiting until all input at hand has been fed in makes larger batches.
//  5. While RepairDue, call SendRepair between other work.
//  6. Call SettleAhead, if it likes, just after output has left. In rounds, call
//     DoChores in its place when ChoresDue, and now and then WorkingSet.
//  7. When SyncDue, and every second or so: write what TakeJournal returns, call
//     BeginSync, sync the journal while other work goes on, and call EndSync.
//
// # Where things are
//
// Start at parts.go, which lists the parts of a Node. Clients' calls are in package gateway.
//
//	joining the gateway       calls, local, usual, localread, invain
//	work that it is given     finisher, gathering
//	other nodes' frames       node, outbox, linking, neighbours
//	the regional cut          cut, cutshards, cuthold, trail, watermarks
//	watches                   feed
//	scopes                    scopes
//	mixed prefixes            mixed
//	time and load             tick, chores, workingset, pings, echo, spacing, copyrate, loadpace, repairshare, steps
//	memory and disk           memory, limit, peak, reclaim, disk, journal, images, loader, keep, resume, syncs
//	recovery                  era, roll, witness, quorum, retired, judge
//	reports                   status, lag, pingtimes, copyprogress
//	timeouts and limits       tunables
//
// In spacing.go, package host and the manual, a round is one batch of all the work of a busy node.
package node
