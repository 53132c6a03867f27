# No aborts on sixty machines

- About: the main job at full size once clients leave starved machines and a write takes three messages, and where its time goes
- State: replaced
- Commit: 308e500d

[Later runs](a-shorter-tail-on-sixty-machines.md) have replaced these.

The cluster now carries 4.3 to 4.4 million operations a second, as the bare one does. **No booking was aborted in any run:** healthy, roaming, with a hot key, or with a machine paused or killed. No answer was wrong. **The targets for CPU and for the p99 are still missed.**

## The questions

1. Do the fixes for [the collapse after a kill](a-kill-at-the-peak-on-sixty-machines.md) and for roaming hold with real starved machines?
2. What have the cheaper paths gained where caches are cold?

## Method

It is that of [the short path's runs](the-short-path-on-sixty-machines.md#method), on one set of machines. The turns were new, bare, old, new, bare, new, where *new* is 308e500d and *old* is a58caa59. No machine was replaced. What hosts take drifts from turn to turn, so the table gives it.

## In turn, for 60 s

| 4.4 million a second offered | 308e500d | bare | a58caa59† | target |
| --- | --- | --- | --- | --- |
| cores that hosts took of the mean machine | 0.22; 0.33; 0.30 | 0.39; 0.62 | 0.24 | |
| millions done | 4.36; 4.30; 4.34 | 4.38; 4.21 | 2.90 | the bare cluster's: about met |
| bookings aborted | 0; 0; 0 | 0; 0 | 45,994 | none: met |
| bookings turned away | 0.8%; 2.3%; 1.4% | 0.7%; 4.0% | 32% | under 1%: **met once in three** |
| µs of nodes and relay for an operation | 22.1; 22.8; 23.0 | 11.4; 12.2 | 40.7 | 1.3 times the bare cluster's: **missed**, at 1.9 |
| µs of the generator | 7.9; 7.9; 8.0 | 9.5; 9.8 | 10.6 | half of 9.2: **missed** |
| booking p50, ms | 647; 819; 860 | 545; 745 | 1,286 | the bare cluster's: **missed**, at 1.2 times |
| booking p99, ms | 2,556; 3,424; 2,867 | 2,540; 3,670 | 8,159 | half of it: **missed**, at about the same |
| the median machine's own p99, ms | 1,376; 1,761; 2,073 | about 1,600; 2,490 | 7,864 | under 1 s: **missed** |
| the longest replication lag, s | 1.0; 1.2; 2.4 | | | |
| loading the keys, s | 41; 59; 43 | 36; 40 | 62 | 60: met |
| with `--roam`, for 20 s: p50 / p99 | 1,065 / 2,966 | 573 / 2,490 | not run | |
| aborted; turned away there | 0; 3.9% | 0; 1.4% | | |

† One generator never ended, so this run does not count. It had its own generator, whose collapse adds to its aborts.

Hosts took more during the bare cluster's turns, which flatters ours. The bare cluster ran with the new client, whose rules also ended its aborts with `--roam`.

## The table

This is the second turn, the worst for the p99.

| | start 600 nodes | load 20 million keys | bookings: 4.4 million a second offered, for 60 s |
| --- | --- | --- | --- |
| **it took** | 13.1 s | 59 s | 4.30 million done. A booking: typical **819 ms**, slowest 1% **3,424 ms**. |
| **the limit** | about 1 s | 40 s; 19 by the links | 4.21 million; 745 ms and 3,670 ms |
| half of the machines had finished | 11.6 s | 36 s | 61.8 s. The median machine's typical booking: 799 ms. |
| 90% had | 11.7 s | 55 s | 62.5 s; 1,483 ms |
| the last had | 13.1 s | 59 s | 64.4 s; 2,605 ms |
| the long tail | 1.4 s | 4 s | 1.9 s |
| one read: typical, slowest 1% | | | 40 ms, 285 ms |
| one write | | | 53 ms, 264 ms |
| **up to the 90%, of a machine's four cores:** | not metered | | |
| computing, in nodes | | 21% | 30% |
| computing, in the generator | | 6% | 14% |
| sending: nodes in the kernel, the relay, and the virtual network | | 36%, for 71 MB/s | 33%, for 79 MB/s in 4,900 packets |
| idle, waiting for the disk | | 2%, for 54 MB/s | 1%, for 46 MB/s |
| waiting for the host, which ran others | | 12% | 6% |
| idle, waiting for messages or timers | | 24% | 16% |
| our threads that were ready and had no core | | 4.6 | 6.3 |
| **why the last were last** | not traced | A slower machine, which lost 2.3 cores. The one at 90% lost none and was 40% idle, so it waited for others. | A slower machine, which lost 2.1. Five machines that lost 0.9 to 2.1 cores had 85% of the bookings that were turned away. |

The limits for keys and bookings are the bare cluster's next turn, and the others are [counted as before](where-the-time-goes.md#how-the-limits-were-counted).

## Faults and hot keys

These are single runs, of 35 s for the kill and 12 s for the rest. None aborted a booking.

| load | bystanders' p50 / p99, ms | turned away in the whole run |
| --- | --- | --- |
| 4.4 million, before a machine is killed | 1,098 / 3,998 | 4.2% |
| the 5 s around the kill | 1,114 / 4,391 | |
| 3.5 million, as a control: all bookings | 635 / 3,146 | 2.0% |
| the 5 s around a machine's pause of 2 s | 655 / 3,097 | 0.9% |
| one key gets half of the writes | 524 / 2,089 | 0.1% |
| one key gets half of the reads | 745 / 3,293 | 4.4% |

Starved machines set the control's p99, so these ratios could hide a smaller harm. With hot reads, 900,000 calls were refused, against 86,000 in the control, so not every hot call was served. A wiped machine, a cut region and 2.5 times the load were not run at this size.

## An earlier build

Commit 72e68604 ran on other machines, whose hosts took 0.47 cores. It did 3.86 million at 1,049 / 3,375 ms, and turned 13% away. It aborted none, and a kill aborted none among the 59 generators that reported. It made 411,000 repairs in 30 s, since replicas flapped between a peer and the new detours for slow links. That was mended before 308e500d.

## What stands in the way

1. **Nodes spend 30% of a machine outside the kernel, and the bare ones 9%.** The profile is flat, and [most of it is paid for each round](what-a-round-costs.md). Many small changes took nodes from 20.9 µs to 19.1 to 19.9, on different machines. One shard for each replica set, in place of four, would save 7 to 10%, and give up room to grow.
2. **The p99 is that of machines which lose half of their cores.** Their clients now use other machines' nodes, but still share the starved cores with ten nodes that apply every write. The bare cluster has the same p99.
3. **A crossing between nodes takes 10 to 15 ms,** and [every stage of it waits for a core](../decisions/speed/where-a-crossing-waits.md).
4. **We send a fifth more bytes and two fifths more packets than the bare cluster.** A healthy minute has 430,000 to 710,000 hedges between nodes and 76,000 to 88,000 repairs, and 2.5 to 2.8% of copies come twice. None of that is traced at this commit.
5. **Roaming costs us 65% more for the typical booking, and the bare cluster 5%.** That is not traced either.
