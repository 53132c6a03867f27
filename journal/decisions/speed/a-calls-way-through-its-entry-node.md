# What a call costs at its entry node, step by step against the bare cluster

- About: the short path from the client's socket to a replica and back: what was cut, what was tried in vain, and why it stays at twice the bare cluster's
- State: open

## The problem

On sixty machines, nodes took 20.9 µs an operation where the bare cluster's took 8.5. The aim was to bring parsing, submitting, answering and replying near the bare node's. **That was missed.** The changes below took about 4% off a node.

One region of twelve nodes in the stand-in, at 70,000 operations a second, cost 21.8 µs an operation against 10.2. These are single profiles on shared cores:

| µs an operation | a node | the bare one |
| --- | --- | --- |
| parse, and start the call | 3.2 | 1.3 |
| answer reads | 1.9 | about 0.8 |
| take answers, and encode replies | 2.6 | about 1.1 |
| TLS, and clients' sockets | 2.5 | 2.7 |

So these steps were 4.5 µs of a gap of 11.6. On sixty machines they were a quarter of a node's time, and the bare node's cost for them would save about an eighth.

No line of them had over 1%. The first touch of any object in a round cost 0.15 to 0.3%, which is about a microsecond: so did reading one global table, or one field of the map. A node's round is some hundreds of such touches, and each change removes a few.

## Method

Twenty-four nodes in one region shared four cores and three relays, with rounds fixed at 6 ms and 80,000 operations a second. Even nodes ran one build and odd ones the other, without profile-guided optimisation. Two copies of one build then differed by 0.6%. Each figure is one run of 10 s.

## What was kept

| change | gain |
| --- | --- |
| The host hands a connection the calls that have ended. Before, each round looked at every overtaken call, and a call is in flight for ten rounds. The slow log's entries lie in one piece. | 0.7% of a node, by profile |
| A node that sleeps between its machine's rounds sets no timer for its tick. The timer could not fire sooner than the round's flush, and woke a second goroutine. | about 4%, by profile |
| both | **3.4%** by CPU time, with the vain prefetch below still in |
| A key's slot is worked out by shifts, with no table. A read that must be forwarded takes no run of local reads from its pool. | Not measured apart. The table had 0.6%. |
| A reply's token is written in place. Its buffer had come to escape to the heap, so a test now counts allocations. | 0.9% here and 0.3% on sixty machines, by profile |

## What gained nothing

| change | nodes' CPU | why we expected more |
| --- | --- | --- |
| The program's text on huge pages, by `MADV_COLLAPSE` on its file | -2% and +10%, in two stand-ins that ran at once, which differ by a tenth anyway | A round runs code from some hundreds of pages. But the nodes share those, so they stay cached, and the host may well map them small. |
| The same on a private copy | +21%, likewise | |
| Prefetching each key's peer before a batch is submitted | Parsing and submitting rose from 12.7% of the samples to 15.1% | It needed the key's slot once more. |
| A busy connection reuses its own requests, and prefetches the next | -0.3%; -0.2% with the sides swapped | The pools' own lines had 1.5%. |
| Loads in place of prefetches, for the calls that answers have come for | +1.7% | The processor drops prefetches beyond about 24 in flight. |
| The same for the values that a replica is about to read | -0.4% | |

## What stands in the way

A call of its own small type, in a ring with its keys and values, would remove most first touches of requests, results and buffers. Those add up to 5.4% of the profile, of which we guess it would save 3.5. The lobby, the gate, windows, hedges and the simulator all hold a call by its `Op`, so each would need a second form. It was not built.

The goals of 100 functions for a read and 180 for a write are missed too. On six nodes with pipelined calls, 394 functions ran for a quarter of the reads or more, local and forwarded together, and 577 for two fifths of the writes. Those thresholds are lower than in [the earlier counts](the-usual-read.md#what-it-gained), so the figures cannot be compared. No function of note was removed.

Plain commands stay in package `server`. They use the pipeline's output, window, budgets and dates of arrival directly, so a package of their own would need nearly all of that exported, and would be no easier to follow.
