# Rounds

- About: batching when CPU is short
- State: current without a relay, which [sets its own](one-link-for-a-machine.md#rounds-of-the-machine)
- Commit: c84c882a

## The problem

Six hundred nodes on 48 machines were 99% busy at 100,000 operations a second, and nearly every packet carried one operation ([six-hundred-nodes.md](../../measurements/six-hundred-nodes.md)). A packet cost about 100 µs of processor, counting both ends and the machines' user-space network, and an operation about 10. Nothing in the system answered a shortage by batching more. It did the opposite: slow servers looked silent, so clients sent over 30% of their commands twice.

## Options

First on one 32-core machine, as 72 nodes in six regions with 24 generators, at 1,000,000 operations a second. One run each, on a noisy host.

| | done | hedges in 5 s | booking p50 / p99, ms |
| --- | --- | --- | --- |
| as it was | 758,000 | 1,556,000 | 2,179 / 6,455 |
| the client's patience follows its queueing; raw system calls | 928,000 | 283,000 | 397 / 1,860 |
| and the client writes every 2 ms | 1,007,000 | 242,000 | 741 / 2,621 |
| and nodes flush every 2 ms, on a Go timer | 992,000 | 68,000 | 442 / 1,860 |
| the same, but sleeping in the kernel with the processor held | 998,000 | 19,000 | 261 / 573 |
| 4 ms at both ends, and heartbeats half as often | 1,001,000 | 2,800 | 274 / 477 |

Holding output back was not enough, since input still woke the node. The sleep keeps the only thread from polling. At 300,000 a second the last row took the median from 22 to 178 ms, so no fixed length will do.

On 60 machines, with fixed lengths for node and client:

| operations a second | 4 and 4 ms | 8 and 8 ms | 12 and 16 ms |
| --- | --- | --- | --- |
| 1,500,000 | 242 / 541 | 289 / 514 | |
| 3,000,000 | 416 / 1,638, on an earlier build | 342 / 885 | |
| 4,400,000 | 3,359,000 done, on an earlier build | | 590 / 3,064 |

## The signal

- **The machine's idle time** was rejected on paper: a container sees its host's, and a low-priority batch job would turn rounds on for nothing. It also lies. Saturated virtual machines showed 40% of a core idle while their threads waited 370% for one.
- **An integral controller** was rejected on paper, since ten nodes that share one machine would drift to opposite ends.
- **How late the node wakes** is what runs. The round is 40 times the mean lateness beyond 120 µs. Gains of 8 and 20 left rounds off too long; 80 did no better at 4.4 million. A node with little work is capped at 4 ms, so that a neighbour's load cannot cost it 16.

The client uses its round trips' excess over the quickest. At first it took that quickest from idle connections only, which under load are rare, and its rounds came out half as long as they should.

| 60 machines, operations a second | with rounds | without |
| --- | --- | --- |
| 500,000 | 195 / 391 | 187 / 432 |
| 1,500,000 | 287 / 553 | 422 / 1,262 |
| 3,300,000 | 467 / 1,253 | 2,458 / 10,093, and 2,608,000 done |

## What went with it

- **Hedges became a debt.** The budget had only stretched patience to 20 ms and then went on for ever.
- **Views say more exactly how far they hold.** One joined snapshot in nine disagreed, and went to a node that forwarded it over cold links. A view now holds until just before the next hidden version, and the client tries three times. Forwarded requests at 3,000,000 a second fell from 386,000 to 63 in 6 s, together with fewer hedges at the nodes.
- **Clients leave slow seats.** This is the weakest gain: p99 1,253 against 1,294 ms at 3.3 million, and 532 against 553 beside a machine that was kept busy on purpose, with a quarter of the hedges. Each is one run, and within the noise. It stays for the hedges.

## What failed

- After its sleep the node flushed before Go had polled, so every other round read nothing, and a commit took over two rounds. It now waits for the poller.
- A higher priority for the generators on slow machines only moved the shortage: at -10, a region's replication fell 8 s behind. `SCHED_BATCH` for the nodes changed nothing.
- Nodes in rounds were barred from asking a second seat. The simulator then found refusals behind a one-way cut, and the rescue at 40 ms is back. The figures on 60 machines are from before that.

## Wrong guesses

- That the cure would be one connection for each pair of machines. It was never built, since rounds brought packets down to where bytes cost as much.
- That slower heartbeats were useless. They were, while every client packet still woke every node.

## When a node keeps rounds

| on waking, the node waits | it answers |
| --- | --- |
| about as long as on an idle machine, or not in the run queue, which only Linux tells | at once |
| longer | once a round, of 0.5 to 16 ms by how long it waits, or at most about 4 ms if it has little work |

Work that comes fast comes in batches already. So rounds shorten from about 25,000 reads a second, and stop at about 115,000; each write in the node's groups counts as eight reads.

In rounds of over 2 ms it also reports to its peers and streams to other regions less often, down to a fifth as often, so writes become visible later. Every step between nodes can take a round.

[`waypoint_round_seconds`](../../../docs/reference/metrics.md#prometheus) gives the length. If it stays above zero, add cores or machines, or move other work away. The Go client [keeps rounds of its own](../clients/client-connections.md#when-the-client-writes).

On Linux, nodes ask for transparent huge pages, which save CPU under load. They get them if `/sys/kernel/mm/transparent_hugepage/enabled` is `madvise` or `always`, and work without.
