# A load generator that shares its cores

- About: a cheap load generator
- State: current
- Commit: 45ae69d7

## The problem

On 60 four-core machines each generator makes 73,000 operations a second beside ten nodes, so its CPU is taken from them. It cost 13 to 17 µs an operation, half as much as the servers, and 300 to 600 MB.

All figures are from one generator at that rate, with direct routing and TLS, 20 million fares of which 500,000 were loaded, and 18 nodes of one region on four cores of a busy AMD EPYC. Runs are of 4 s.

## What was changed

- Sessions run on goroutines that are used again, with their stacks, keys, plans, pasts and values. Stack growth had been 4.5% of the profile and allocation 10.5%; they are now under 1% and about 3%.
- The driver imports a token only if it is not the one that the last call exported. A call whose context cannot end waits without a `select`.
- The ballast is four seconds of the garbage that remains, which is mostly the values read.
- Servers are sampled over a bare connection, with no stock client, buffers or keep-alive pings.

| on the servers' four cores | before | after |
| --- | --- | --- |
| cores, 1 thread (one run) | 0.82 | 0.76 |
| cores, 2 threads (three runs) | 1.00 to 1.13 | 0.93 to 0.98 |
| cores, 4 threads (one run) | 1.24 | 1.07 |
| peak resident, 2 threads | 307 MB | 143 MB |

With one thread booking p99 was 170 to 520 ms, against 46 to 160 with two, and one run fell 2% short of its rate. So `fleet load` gives a generator half of the cores.

## Wrong guesses

- **That saved work shows as saved CPU.** A generator with time to spare writes smaller batches. Socket calls went from 16% of the profile to 29%, and the total fell by 3%. With two threads they are 35%, the scheduler 20%, and the sessions with the checker and their part of the client 26%. The client's pacing decides the rest.
- **The meter's lock, checksums and filler.** Each was under 2%.
- **Huge pages for the heap.** 0.92 cores against 0.90, and stalls of 20 to 50 ms.
- **Starting hops on a grid of 1 or 2 ms,** to wake less often: 0.94 to 0.97 cores against 0.90 to 0.96. It would also have made the load easier to batch.

## The preload

Its writers used to follow `--rate` and the feeds, so at the default rate 24 generators of 60 wrote, 32 fares at a time. A fixed deep pipeline failed the other way. Six generators, with 12 nodes of two regions on four cores:

| writes in flight, each | fares a second, in all |
| --- | --- |
| 16 | 31,000 |
| 64 | 58,000 |
| 256 | 77,000 |
| 1,024 | 14,000 |
| steered to 30 ms a write | 79,000 |

At 1,024 single seats fell up to 2 s behind and clients retried. Waiting for the regional cut's lag alone did not prevent that. The steered run was of 1.5 million fares, and the others of 200,000.

Steering takes a write's time for queueing, but Valkey's writes cross regions. It stayed at 32 in flight, and 100,000 fares did not load in 400 s. Valkey now gets the full window. Steering by the excess over the quickest write would need no such exception, but would deepen an overloaded Waypoint's queue too, and was not tried.

## The crowd

"Move when the node answers `PING`" would move onto the old process whenever the wipe came a few milliseconds late, so the crowd waits for a new process ID. It connects anew, because an older client would have set the node aside and gone elsewhere. Its sessions keep writing until they move, since a past from before a slow restart would be easy to cover.
