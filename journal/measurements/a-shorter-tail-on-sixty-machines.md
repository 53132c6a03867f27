# A shorter tail on sixty machines

- About: the main job at full size once healthy repairs have ended and starved replicas yield, and where its time goes
- State: open
- Commit: feaeda35

The cluster carries the whole load, turns under 1% of bookings away, and aborts none, even as a machine is killed. No answer was wrong. **The targets for CPU, the median and the p99 are still missed.** Hosts took less than in [the last runs](no-aborts-on-sixty-machines.md), so the bare cluster got quicker too, and our ratios to it did not improve.

## The question

What do these changes gain together, with real slow machines: the end of BBR's pauses, rounds that go on after an overrun, replicas that yield, and leaner reads?

## Method

It is that of [the short path's runs](the-short-path-on-sixty-machines.md#method), on one set of machines. The turns were new, bare, new, bare, new. Release a58caa59 was not run again. Every generator reported in every run.

## In turn, for 60 s

| 4.4 million a second offered | feaeda35 | bare | target |
| --- | --- | --- | --- |
| cores that hosts took of the mean machine | 0.15; 0.20; 0.18 | 0.22; 0.29 | |
| millions done | 4.40; 4.37; 4.39 | 4.40; 4.40 | the bare cluster's: within 1% |
| bookings aborted | 0; 0; 0 | 0; 0 | none: met |
| bookings turned away | 0.0%; 0.6%; 0.3% | 0.0%; 0.1% | under 1%: met |
| µs of nodes and relay for an operation | 22.3; 22.6; 22.5 | 11.1; 11.2 | 1.3 times the bare cluster's: **missed**, at 2.0 |
| µs of the generator | 7.9; 7.8; 7.8 | 9.1; 9.1 | half of 9.2: **missed** |
| booking p50, ms | 537; 565; 553 | 426; 469 | the bare cluster's: **missed**, at 1.2 times |
| booking p99, ms | 1,647; 2,294; 2,228 | 1,020; 1,843 | half of it: **missed**, at 1.4 times |
| the median machine's own p99, ms | 991; 1,036; 999 | 705; 885 | under 1 s: on the line |
| loading the keys, s | 35; 39; 37 | 33; 36 | 60: met |
| with `--roam`, for 20 s: p50 / p99 | 659 / 1,622; 676 / 1,810 | 481 / 1,458 | |
| a machine is killed: bystanders' p99 before, and in the 5 s around it | 1,597; 1,630, with no abort | | 1.5 times: met |

A roaming hop's next host now [rotates by the clock](../decisions/checking/cheaper-handoffs.md), where it was drawn at random. That makes the generators' own handoffs cheaper, so the roaming figures cannot be compared with earlier ones.

On two other sets of machines, builds with most of these changes had a p50 of 350 to 460 ms, at 20.4 to 21.5 µs. The bare cluster did not run beside them. So the machines move a figure by more than these changes did.

## The table

This is the third turn.

| | start 600 nodes | load 20 million keys | bookings: 4.4 million a second offered, for 60 s |
| --- | --- | --- | --- |
| **it took** | 11.9 s | 37 s | 4.39 million done. A booking: typical **553 ms**, slowest 1% **2,228 ms**. |
| **the limit** | about 1 s | 36 s; 19 by the links | 4.40 million; 469 ms and 1,843 ms |
| half of the machines had finished | 7.5 s | 31 s | 61.3 s. The median machine's typical booking: 537 ms. |
| 90% had | 7.8 s | 34 s | 61.6 s; 1,036 ms |
| the last had | 11.9 s | 37 s | 61.7 s; 2,261 ms |
| the long tail | 4.1 s | 3 s | 0.1 s |
| one read: typical, slowest 1% | | | 27 ms, 168 ms |
| one write | | | 37 ms, 156 ms |
| **up to the 90%, of a machine's four cores:** | not metered | | |
| computing, in nodes | | 25% | 29% |
| computing, in the generator | | 7% | 14% |
| sending: nodes in the kernel, the relay, and the virtual network | | 40%, for 86 MB/s | 35%, for 77 MB/s in 5,400 packets |
| idle, waiting for the disk | | 0%, for 75 MB/s | 0%, for 47 MB/s |
| waiting for the host, which ran others | | 5% | 3% |
| idle, waiting for messages or timers | | 22% | 19% |
| our threads that were ready and had no core | | 4.8 | 5.7 |
| **why the last were last** | not traced | Slower machines, which lost 1.1 and 1.2 cores. | A slower machine. It lost only 0.5 cores, but its generator took half as long again for each operation, and it was 6% idle. In the second turn the last had lost 2.0. |

The limits for keys and bookings are the bare cluster's turn before, and the others are [counted as before](where-the-time-goes.md#how-the-limits-were-counted). [Faults at four fifths of this load](faults-at-the-peak-on-sixty-machines.md) have their own page.

## What stands in the way

1. **Nodes spend 29% of a machine outside the kernel, and the bare ones 8%.** So a bare machine is 37% idle and ours 19%, and [every stage of a call waits for a core](../decisions/speed/where-a-crossing-waits.md). With a fifth less load, our typical booking is 403 ms. The structural changes that were left are now bounded by experiment: about 3% for ticks and frames that shards share, and 2% for a smaller type of call. We know of no single change that would close the gap.
2. **The p99 is that of the slowest machines,** whose generators share their cores with ten nodes that apply every write.
3. **We send a sixth more bytes and two fifths more packets.** Rounds shorten whenever cores are free.
4. **A healthy minute still has 330,000 to 560,000 hedges between nodes.** Repairs fell from about 80,000 to between 3,000 and 10,000, and copies that come twice from 2.5% to at most 0.25%.
