# Rounds that end when they are full, and a profile for the compiler

- About: rounds that end when they are full
- State: open
- Commit: 57d7eab3

## The problem

[Rounds](rounds.md) were made for many nodes that each have little work. On nine busy nodes they fed on themselves: a node that slept made its neighbours wake late, which lengthened their rounds and so their bursts. At 800,000 operations a second on three cores, a socket write carried 700 commands and a booking took 300 ms, with a fifth of the cores idle. At 420,000 one disturbance could start rounds of 4 ms that never ended.

## What was kept

- A node's round is no longer than 512 reads take to come, less 4 ms. A busy node so keeps none, and one of 600 nodes keeps its 16 ms.
- A client writes a connection once 48 commands wait, and its least gap is 150 µs in place of 300.
- Entries settle in the lull after output, and no longer at a tick that all nine nodes share.
- A read's whole value and newest entry are fetched ahead.

They were timed together, 4fe9c32 against 249e4dd, in turn on three cores of a quiet machine with a million keys. Every round is shown.

| offered | booking p99 before, ms | after | thousands of operations per CPU-second before | after |
| --- | --- | --- | --- | --- |
| 100,000 | 37, 16, 13 | 14, 13, 12 | 53, 53, 57 | 52, 52, 53 |
| 420,000 | 344, 49, 41 | 49, 35, 35 | 195, 178, 176 | 163, 164, 163 |
| 600,000 | 512, 82, 164 | 147, 60, 50 | 270, 249, 261 | 218, 212, 217 |
| 800,000 | 3,932, 561, 420 | 1,106, 1,139, 358 | 242, 303, 310 | 263, 263, 271 |

It is a trade: smaller batches cost 8 to 17% of the work a core at a given rate, and past the peak the old code often did better. We took the shorter tail, since that is the main job, and since the peak is defined by it.

## Looking for a better point

Six rounds each at 27bc820, two variants at a time on separate cores. Medians of booking p99, in ms.

| offered | as it is | a gap of 300 µs, and 128 commands | 128 commands | built with a profile |
| --- | --- | --- | --- | --- |
| 420,000 | 32 | 33 | 32 | 28 |
| 600,000 | 51 | 58 | 57 | 50 |
| 750,000 | 99 | 94 | 88 | 93 |
| 850,000 | 190 | 217 | 150 | 149 |

The longer gap won back 5 to 9% of the work a core, and was no quicker. Only the profile beat its neighbour steadily, and only below the peak: by about a tenth at 420,000, in five rounds of six. That is near the noise, but it costs no code, so `cmd/waypoint/default.pgo` stays. It makes the first build of the command longer.

On 60 machines at 4.4 million a second we guessed that both ends' rounds were too long, since a call took twice a ping. Runs of 6 s, in this order, on hosts that were slowing:

| the node's gain, and longest round | the client's round, as a share of its queueing | booking p50 / p99, ms |
| --- | --- | --- |
| **40, 16 ms** | **all** | 285 / 618 |
| 40, 16 ms | half | 297 / 971 |
| 40, 16 ms | none | 315 / 823 |
| 20, 16 ms | all | 315 / 3,916 |
| 20, 16 ms | half | 326 / 1,466 |
| 80, 16 ms | half | 354 / 1,901 |
| 40, 4 ms | all, up to 4 ms | 322 / 4,653 |
| 80 from a wait of 60 µs, 4 ms | half | 336 / 4,489 |
| 40, 16 ms | one and a half times | 311 / 729 |
| **40, 16 ms** | **all** | 317 / 721 |

The guess was wrong. Time that is not spent in a round is spent waiting for a processor, and the slowest machines then fall behind.

## What is left

At 800,000 a second on a faster machine, system calls are 43% of the nodes' time, and socket writes alone 27%. Each batch from a client causes about four: the reads' replies, the entries to a peer, its acknowledgement, and the writes' replies.
