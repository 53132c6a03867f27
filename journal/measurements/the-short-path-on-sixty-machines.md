# The short path on sixty machines

- About: the main job at full size, in turn with a58caa59 and the bare cluster, and where its time goes
- State: replaced
- Commit: 082dd313

At 4.4 million operations a second, the booking's p99 fell from 8 to 14 s to about 3, which is near the bare cluster's. **Most targets are still missed.** A killed machine aborts bookings all over its region, and so does a starved one when hops change hosts. No run of a real build had a wrong answer or a crash.

## The questions

One machine's stand-in has three copies of a write and steady cores, and has promised too much before. These needed all sixty.

1. Where do a typical and a starved machine spend their cores? See [below](#what-stands-in-the-way).
2. Why does loading 20 million keys take 362 s? It was [the loader](../decisions/speed/a-fixed-window-for-preloads.md).
3. Why does a starved generator spend up to 16 times as much? It made [a goroutine for each late arrival](../decisions/speed/arrivals-wait-in-line.md).
4. How near do the short paths come to the bare cluster, for 60 s on 20 million keys, and with each hop on another host?
5. What do a paused machine, a dead one and a hot key then cost bystanders?

## Method

Sixty virtual machines of four cores, in six regions with the test regions' delays, each ran ten nodes, a relay and a generator, by `bench/fleet/host.sh` with its defaults. That is TLS, nearest routing and 20 million keys. Each turn began a new cluster, in the order bare, new, old, new, bare, new, old, bare. *New* is 082dd313 and *old* is a58caa59.

This set's hosts were crowded. In the third turn of the new build, seven machines lost a core or more, and one lost 2.4. Before the turns, one machine gave no record in a run of the old build and had not loaded its keys in 154 s. We replaced it, and no other. That run did 2.5 million, at 1,376 / 22,282 ms with 18,579 aborted, and does not count.

Every build's keys were written by the new loader, and every generator had three threads. But the old build needs its own generator, since it lacks `WP.EACH`. **So its p99 and its aborts include that generator's collapse, which was the benchmark's fault.** Its p50 and its nodes' CPU are the fairer comparison. The bare cluster has rounds of 4 ms, and gave 20,000 to 31,000 wrong answers a run.

## In turn, for 60 s

| 4.4 million a second offered | a58caa59 | 082dd313 | bare | target |
| --- | --- | --- | --- | --- |
| millions done | 3.32; 3.48 | 3.80; 3.99 | 4.29; 4.16; 4.16 | the bare cluster's: **missed** |
| bookings aborted | 5,821; 6,478 | 8; 1 | 0; 0; 0 | none: **missed** |
| bookings turned away | 25%; 21% | 14%; 10% | 2.5%; 4.8%; 5.4% | under 1%: **missed** |
| µs of nodes and relay for an operation | 35.1; 33.8 | 26.3; 24.8 | 11.4; 11.6; 11.4 | 1.3 times the bare cluster's: **missed**, at 2.2 |
| booking p50, ms | 1,171; 1,130 | 856; 696 | 582; 758; 602 | the bare cluster's: **missed**, at 1.2 times |
| booking p99, ms | 13,959; 8,454 | 3,342; 3,080 | 2,703; 3,047; 2,900 | half of it: **missed**, at 1.1 times |
| the median machine's own p99, ms | 3,490; 4,194 | 1,950; 1,466 | 1,581; 2,294; 1,925 | under 1 s: **missed** |
| the longest replication lag | 23 s; 17 s | 2.0 s; 0.8 s | | |
| loading the keys, s | 106; 88 | 57; 78; 58 | 53; 49; 49 | 60: met in two of three |
| with `--roam`, for 20 s: p50 / p99 | 8,520 / 37,224† | 1,368 / 32,768; 3,113 / 32,768 | 647 / 20,709 | |
| aborted there | 76,991† | 34,147; 63,656 | 17,637 | |

† One generator gave no record, so this does not count, and is flattered.

The new build's first turn does not count either, by our mistake: the next run's generators reached one that was still finishing, and ended it. Its other 59 did 4.09 million at 750 / 2,671, and aborted none. The bare cluster's second turn had hardly any warm-up.

A calmer set ran fac2108d four times for 10 s, with no other build in turn. It did 4.28 to 4.38 million, at a p50 of 487 to 549 and a p99 of 1,671 to 3,277. The median machine's p99 was 840 to 1,040, nodes and relay took 21 µs, 0.6 to 2.9% were turned away, and none was aborted.

## The table

This is the new build's third turn, the better of the two that count.

| | start 600 nodes | load 20 million keys | bookings: 4.4 million a second offered, for 60 s |
| --- | --- | --- | --- |
| **it took** | 12.3 s | 58 s | 3.99 million done. A booking: typical **696 ms**, slowest 1% **3,080 ms**. One aborted. |
| **the limit** | about 1 s | 49 s; 19 by the links | 4.16 million; 602 ms and 2,900 ms |
| half of the machines had finished | 9.5 s | 34 s | 61.4 s. That machine's typical booking: 709 ms. |
| 90% had | 9.7 s | 45 s | 62.2 s; 1,540 ms |
| the last had | 12.3 s | 58 s | 64.2 s; 3,097 ms |
| the long tail | 2.6 s | 13 s | 2.0 s |
| one read: typical, slowest 1% | | | 33 ms, 241 ms |
| one write | | | 52 ms, 365 ms |
| **up to the 90%, of a machine's four cores:** | not metered | | |
| computing, in nodes | | 23% | 29% |
| computing, in the generator | | 6% | 14% |
| sending: nodes in the kernel, the relay, and the virtual network | | 37%, for 77 MB/s | 32%, for 70 MB/s in 4,700 packets |
| idle, waiting for the disk | | 1%, for 63 MB/s | 0%, for 44 MB/s |
| waiting for the host, which ran others | | 9% | 5% |
| idle, waiting for messages or timers | | 24% | 20% |
| our threads that were ready and had no core | | 4.6 | 6.0 |
| **why the last were last** | not traced | A slower machine: it lost 2.35 cores to its host, and nobody takes over its share. | The same machine, which lost 2.4. Eight machines had 90% of the bookings that were turned away. Six of them lost a core or more. |

The limits for keys and bookings are the bare cluster's next turn on the same machines. It does the least that this shape must, but does not avoid slow replicas, so its times are no true floor. The limits for the start and the links are [counted as before](where-the-time-goes.md#how-the-limits-were-counted). For bookings, machines are ranked by their typical booking.

## Faults and hot keys

These are single runs of the new build. A bystander never used the hot key, nor ran on the machine that was struck.

| load | bystanders' p50 / p99, ms | aborted |
| --- | --- | --- |
| 4.4 million, before any fault | 745 / 2,834 | 0 |
| the 5 s around a machine's pause of 2 s | 778 / 3,359 | 0 |
| the 5 s around its being killed, 10 s later | 786 / 6,521 | **3,024 in all, 2,750 of them bystanders** |
| 3.5 million, as a control: all bookings | 647 / 3,244 | 0 |
| one key gets half of the writes | 545 / 2,916 | 0 |
| one key gets half of the reads | 623 / 5,734 | 14, all on one machine that lost 2 cores |

The control began late and shed 1.8%. Each hot read is a session of its own, so that load costs a generator 12.5 µs an operation against 8.8. On the calmer set at 3 million, neither hot key, the pause nor the kill aborted a booking, and the p99 around the faults was 1.3 times that before.

## What stands in the way

1. **A kill at the peak.** All aborts were in the dead machine's region, 162 to 372 on each of its ten generators, and the errors behind them ended by themselves after 7 s. The sampled errors were all `BUSY`, "replicas did not answer in time". One neighbour was already the region's slowest, at a typical booking of 1.5 s, and another lost 0.9 cores. We guess that groups which they shared with the dead machine could no longer commit in time. **It is not traced.**
2. **Roaming onto a starved machine.** Only a session's first call can be turned away, and a starved machine's neighbours go on handing it bookings under way. In the second run, every abort was on five machines that lost 0.9 to 2.1 cores, whose generators fell 10 to 25 s behind. The bare cluster does the same, so cheaper nodes will not cure it. The generator still starts a goroutine for each booking that is handed to it, and may be collapsing as it did for arrivals. Look there first.
3. **The p99 is the starved machines' own clients.** One machine makes 1.7% of the bookings. With 1.6 cores it cannot run its generator, its network and its copies, whatever its nodes cost. So under 1% turned away and half of the bare cluster's p99 pull against each other on such a set.
4. **Nodes cost 2.2 times the bare cluster's, and mostly for each round, not each operation.** With main at 1f254f3d they used 1.33 cores of a machine at 2.5 million and 1.5 at 4.1. In a profile of fac2108d, ticks had 19% of the nodes' time, of which settling had 11.5. Taking in messages had 17%, clients' commands 13%, answering reads 8%, replies and their sockets 11%, and syncing the journal 2.4%. Only `memmove` and prefetching had 6% by themselves. [Other rounds and pinning](../decisions/speed/rounds-on-real-machines.md) did not help.
5. **Work that no fault explains.** A healthy minute still counts about 100,000 repairs and a million hedges between nodes, against 180,000 and 1.9 million at a58caa59.

For a58caa59, a typical machine's nodes spent 30% on taking in messages, 15% on clients' commands, 12% on replies and 11.5% on settling. On three starved ones settling had 17%, TLS handshakes 5% and probing trunks 4%, and one node sent 163 MB/s, which was 20 times the mean.

## Wrong guesses

- That the virtual network costs by the byte. It took the same fifth of a machine at 42 and at 68 MB/s, with the same 4,000 packets.
- That a cluster could start on each machine as soon as that one had stopped the last. Bare relays then linked to the old ones, it seems, and a region hung. Each step now ends everywhere first.
