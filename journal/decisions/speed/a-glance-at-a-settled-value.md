# A glance at a settled value, and what else a cold call pays for

- About: most reads skip the view and the standing; five ways to spare cold memory that gained nothing; why the usual call has no small type
- State: open
- Test: `TestSchedules`, which holds each glance to the whole rule

## The problem

On sixty machines nodes took 19.4 µs an operation, and the bare cluster's 8.3. The way from a client's socket to a replica and back was over a third of that. [The last attempt](a-calls-way-through-its-entry-node.md) had found only first touches of memory there, and guessed that a small type for the usual call would save 3.5%. **The changes here take about 3% off a node, so the target of 1.3 times the bare cluster's is missed as before.**

## Method

Thirty-six nodes in one region shared four cores and four relays, with rounds fixed at 6 ms and 110,000 operations a second. So a node does 18 operations a round, with cold caches. Even nodes ran one build and odd ones the other, with no profile for the compiler. A figure is the ratio of their CPU time in three spans of 3 to 5 s. Two copies of one build agreed within 1.6%, so smaller gains are judged by a profile. The machine was shared, and has no counters of cycles or misses.

| ms of CPU a second, for a node | before | the bare node |
| --- | --- | --- |
| all | 51 | 31 |
| parsing and starting calls | 6.3 | 2.6 |
| answering reads, taking answers and encoding replies | about 11 | about 4.7 |
| clients' sockets and TLS | 6.4 | 8.2 |

## What was kept

| change | its own gain, of a node's CPU |
| --- | --- |
| **A glance.** A settled string whose key has no later entry shows in every view. So its read needs no view, and six facts of its replica in place of a whole `Standing`. That was 89% of reads. | 2.5, 0.8 and 0.8%. A first form that also skipped the `wire.Reply` gave 1.9, 4.6 and 2.0%, but wrote the answer's format a second time. |
| An answer has its size in its head, and a header has no times unless the cluster has had a restart. A call's token is fetched only for its last answer. An `Op` ends without a closure. The parser's cache of tokens is gone. Samples of hot keys are counted in batches. | With the glance, this half fell from 36.6 to 34.8% of the samples, which is 2.8% of a node. Not measured apart. |
| [Replica sets ask each other in pairs](fewer-batches-for-reads.md). | 7 to 10% fewer batches |

With `-tags invariants` every glance is compared with the reply of `readrule.Read`. That catches four deliberate flaws: `mutants glanceBeyondWatermark glanceBelowHorizon glanceWithoutHorizon glancePastEntries`.

On sixty machines the gain is smaller. Entries wait there for other regions' horizons, so more reads of hot keys take the whole rule: that had 1.7% of a node, beside the glance's 1.4, where it had had 3.7.

## What gained nothing

| change | nodes' CPU |
| --- | --- |
| Load both goroutines' stacks, the connection, its TLS state and the answerer's buffers as each wakes. | -0.5, -0.9, -1.0%. Only the lane's frame was kept. |
| Fetch a peer's buffer when its ask arrives. | The wait moved into the prefetch. |
| Put a request's keys, results and values in one block with it, and peers and frames side by side. | 0.0% |
| Fetch a reply's results and values, the slow log's next entry, and the table of first routes. | -0.4% by profile |
| Take answers as they come, with no gathering. | +1.7, +1.6, +1.4% |

## Bounds on what is left

| experiment | result |
| --- | --- |
| Give each request 20 more cache lines, and write them all as it starts and again as it ends. That is as much as it has. | 0.7% more. So lines that are fetched together cost 14 ns each, and **a call of half the size would save about 0.4% in memory**. |
| Take out all metering of commands: latencies, the slow log, hot keys and tokens' sizes. | 1.3 to 1.7% less, by profile |
| Build with `default.pgo`, which inlines the small functions. | 1.4% less |

So neither the size of an `Op` nor the number of functions is the cost. The glance gained by running less code, with fewer loads that depend on each other. A second type of call could do the same for the server's window, queue and checks, which have about 5% of a node. At the glance's rate it would save 2%, for a second form of the lobby, the gate, hedges and the simulator's calls. It was not built.

By coverage, on six nodes with pipelined calls, these ran for nine calls in ten or more:

| | functions | statements | most of the functions are in | goal |
| --- | --- | --- | --- | --- |
| a forwarded `WP.GET` | 314 | 1,031 | `server` 61, `usual` 50, `gateway` 30, `table` 29, `mvcc` 27 | 100: **missed** |
| a forwarded `WP.SET`, on three replicas | 533 | 1,827 | `replica` 104, `mvcc` 81, `server` 54, `wire` 50, `gateway` 48 | 180: **missed** |

At a58caa59 those were 350 and 520 functions, with 2,500 and 6,900 statements.

## What stands in the way

A round's first call pays for cold code and for chains of dependent loads, in many steps that each have a reason. On sixty machines `Gateway.choose` has 1.3% of a node, probably because keys are steered away from their first replica, as two in five were here.

## The stand-in's highest rate

Ten machines of ten nodes ran on 30 cores at e1202d90, for 4 s at each rate. The host was busy, and kept the cores waiting for 112, 51 and 42 s in turns of about 45 s. No answer was wrong, and no booking was aborted. **The target, 1.47 million a second with a p99 under 1 s, is missed.** Only the calmest turn held 1.1 million.

| offered | millions done | booking p99, ms | turned away | µs of nodes |
| --- | --- | --- | --- | --- |
| 400,000 | all | 688; 338; 401 | none | 23.8; 26.6; 26.8 |
| 1.1 million | 0.77; 1.07; 1.10 | 3,277; 1,671; 963 | 34%; 0; 0 | 15.1; 11.0; 10.4 |
| 1.47 million | 1.09; 1.27; 1.38 | 1,942; 2,703; 2,277 | 36%; 20%; 10% | 11.7; 11.2; 10.3 |
| 1.8 million | 1.02; 1.06; 1.28 | 2,023; 1,778; 2,146 | 57%; 54%; 40% | 12.3; 11.7; 10.4 |

Less was done at 1.8 million than at 1.47 in every turn, which was not traced. The bare cluster and a58caa59 were not run beside these.
