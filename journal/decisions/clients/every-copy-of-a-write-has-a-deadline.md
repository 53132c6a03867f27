# Every copy of a write has a deadline

- About: how a write that was given up is kept from undoing its session's next, what that costs, and what is left
- State: current
- Test: `TestDeadlinesKeepADecisionThatWasGivenUpFromALaterOne`, `TestDeadlinesHoldAtTheReplica`, `TestDeadlinesKeepAResendThatTheNetworkDelayedFromALaterIncrement`

## The problem

Versions order a session's blind writes, but a decision takes its place when it runs. A decision that was given up and [landed within 100 ms](../../bugs/decisions/five-ways-to-lose-a-decision.md#a-decision-that-was-given-up-at-once) undid its session's next, and so did a resend that the network delayed. The journal's proof that [the last copy can always be late](../../bugs/recovery/blind-writes-against-decisions.md#what-no-fix-can-do) assumes that a copy does not say how long it is wanted.

## The rule

1. A copy's ID ends with its deadline. The entry node, the replica and the home each refuse it after that.
2. A client that gives up joins that time, and 100 ms more, to its token. The margin lets a write that was logged at its deadline commit before the next decision reads.
3. A write with that token waits for the time, and lies above it. Reads do not wait, and hand the part back.

The older rule, by which a node asks again for a late write, stays. Stock and earlier clients need it, and within a deadline it protects other sessions' decisions too.

## Choices

| question | chosen | rejected, by reasoning |
| --- | --- | --- |
| How is it sent? | A suffix of the ID, usually five bytes. | An option takes two more arguments on every write. A first copy with no deadline is not safe: a hedge has the same bytes, and counts as the resend. |
| How long? | What the caller has left, from 250 ms to 2 s, doubled after each refusal for lateness. | The call's whole timeout blocks a session for 5 s after a cancellation. 250 ms would fit a token's allowed lead, and need no part, but starves far and queued calls. 1 s is below what a busy node lets a call queue. |
| Who waits? | The client, and the server too. | With only the server, a held write that is given up adds a later deadline. A caller whose timeout is under 350 ms would never get through. |
| Which writes wait? | All of the session's, and its stamps and pins. | Only those of the same key would need a hash in the part, and parts that do not merge. |
| What does a late copy get? | `BADID` with the server's time, if nothing was sent. Its client keeps the ID. | `TRYAGAIN` would never correct a slow clock, whose IDs are good for 60 s. |
| Messages' writes? | No deadline. | A redelivery may make the same write at any time within its minute. |

## Cost

- After a timeout, a session's next write waits about 350 ms. After a cancellation it waits up to 2.1 s.
- A client whose clock is over 2 s slow pays one more trip, once.
- A usual write has five more bytes from its client, and a time in its message to the replica. A token's structure has 16 more bytes.

No cost to the usual call could be told from noise, on a busy machine. These compare d34f3f3a with its parent:

| measure | before | after |
| --- | --- | --- |
| `BenchmarkCalls/Set` on one core, median and range of five | 3,081 ns (2,631 to 3,095) | 2,937 ns (2,848 to 3,418) |
| `BenchmarkCalls/Get`, likewise | 2,549 ns (2,533 to 3,099) | 2,407 ns (2,318 to 2,856) |
| Nodes' user time for bookings. Two clusters of each build share two cores, for eight runs. | 24.8 and 24.1 s | 23.9 and 25.5 s |

Eight earlier pairs, with one cluster of each build, all had the new one's user time higher, by 3 to 15%. A profile of the worst put 0.15% in the token's code, and found the rest spread over ticks, system calls and allocation. Two clusters of one build differ as much, so the table's runs were made. The allocation was real, though it was first taken for noise too: `Token.Append` had come to call itself through a helper, so every buffer escaped to the heap. That is mended, and `TestAppendLeavesItsBufferOnTheStack` holds it. The figures are from before that, and none is from a quiet machine.

## Checks

The simulator's callers give 15% of their calls deadlines, on the same keys as all others. Some send two copies of an append that arrive on either side of the deadline, and go on at once. The oracle forbids the first append to follow the second. The stories catch each of the seven flaws of `cmd/mutants deadlines`. Random schedules alone caught a home that ignores the deadline at seed 61, and a node that ignores the token's part at seed 3. `test/witness` gives up a delete, takes a hold, and then delivers the delete. The clients' shared stories keep a decision back until another service has made the next.

## What is left

- **A set or a delete that a replica logged in time, and that commits after a cut,** still erases later decisions. No deadline can be judged at the commit: the first peer to store the entry commits it, and the two peers may disagree. Lifting the next result above the given-up version would bury other clients' writes that are still to be acknowledged. Neither was built. The same holds for an atomic write whose marks came in time.
- **A Node.js call cannot be cancelled.** One that is not awaited goes on sending copies with later deadlines, so no time can be joined for it. To make its session's next write of the key wait for its end would run parallel increments one at a time.
- **A copy without a deadline** is as it was.
