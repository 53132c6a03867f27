// Package decider runs commands on a key, or on a few of one hash tag, linearizably and once for each ID.
// Every replica has a [Decider], and those of a key's home region decide its calls.
//
// It is built from ordinary writes of reserved keys, which peers store without looking into them.
// To collect an entry is to wait for one peer's report that includes it, and to hold all that
// the report names. Of two replicas that write and then collect, one sees the other's write.
// That is enough for Paxos. Any replica that has calls does this, and stops when it holds a higher claim:
//
//  1. Claim. Write a claim above the highest, and collect it. Go on from the highest proposal.
//  2. Propose. Run the calls that are ready, write their results and replies as one proposal, and collect it.
//  3. Publish. Write each result to its key, then the receipts, then the next proposal.
//
// Nothing here is journalled or copied. A replica that starts again simply claims again.
//
// # Invariants
//
//  1. Only a chosen batch is published: one that was collected with no higher claim in sight.
//  2. A new decider finishes its predecessor's batch, under its own claim.
//  3. Results, receipts and the next proposal are logged in that order.
//  4. A call is answered only once its batch's receipts are secure. They outlive its ID.
//  5. A decision reads as any reader does, and depends on its token and on what it read.
//  6. Time, view and stamps never go back between batches.
//  7. A result's version lies below every write that it has missed. Its date says when it counts as made.
//  8. Only a decider derives a record from a decided one; see mvcc/decided.go.
//  9. A decision that finds no value makes sure that none comes back.
//  10. An open proposal keeps the tombstones that may beat its results.
//
// The caller's duties: pass each call to Take, call Answer whenever more may be secure, Step once
// before each flush and Tick at each heartbeat, and Stop when the replica ceases to be active.
//
// # Where things are
//
//	what it needs of its replica     replica
//	claim, propose and publish       decider, turn
//	one batch                        batch, cell, watch, result
//	calls on several keys            several
//	pages of large collections       pages
//	a result among other writes      place, crossing
//	calls and their answers          call, answers
//	finding a receipt                index
//	long replies in receipts         replies
//	moves of a home, and losses      homes
//	others' writes of its keys       fence
//	plain deletes, which count       deletes
//	the reserved keys                keys
//	timeouts and limits              tunables
package decider
