# Figures on sixty machines

- About: 600 nodes under load and faults
- State: open
- Commit: af17ddad

## With the relay

The machines are those of the [setup](#setup) below, with a generator on every one and default settings. The load had `--seed 7 --preload 0 --feed-rate 10`, and 2 million keys unless a row says otherwise. Cells are the booking's p50 / p99 in ms. Each table is of its own set of machines.

### At 4960107

One set of machines, in this order. The older builds had longer to preload than below, and all but the last cd69611 finished. No run had a wrong answer or an aborted booking.

| build, runs of 6 s | nearest, 500,000 | refusals | direct, 2 million | refusals | nodes' cores there |
| --- | --- | --- | --- | --- | --- |
| 4960107 | 204 / 440; 217 / 565; 215 / 483 | 0 | 373 / 856; 401 / 1,032; 387 / 893 | 0 to 8 | 1.08, and 0.14 for the relay |
| 4eca8de | 489 / 1,065; 586 / 1,384; 537 / 1,327 | 2,200 to 5,400 | 369 / 922; 397 / 901; 356 / 831 | 0 to 2 | 0.97 |
| cd69611 | 578 / 1,589; 561 / 1,491; 518 / 1,540 | 2,100 to 3,200 | 647 / 1,974; 643 / 1,835; 573 / 2,195 | 41,000 to 50,000 | 1.27 |

With as many keys on both sides, direct routing takes 1 to 9% longer than at 4eca8de in the median, and from 7% less to 15% more in the p99.

| nodes a machine, load, with nearest routing | booking | refusals |
| --- | --- | --- |
| 1, 1.5 million | 152 / 410 | 0 |
| 3, 1.5 million | 215 / 477 | 0 |
| 3, 3 million | 461 / 1,139 | 171 |
| 10, 1.75 million for 40 s, and a machine destroyed | 457 / 1,221 | 2,185; all 40 replicas moved in 10 s |
| 10, 2.5 million for 60 s, 20 million keys, with the preload's last seconds cut off | 518 / 1,221 | 127 |
| 10, offered 5 million for 10 s | 3.67 million done, 1,294 / 9,437 | 1.3 million sessions turned away; 15 shoppers failed on `TRYAGAIN` |

The changes since 7cab15d, to trials of slow servers, trunks and repair, cost nothing that two turns on other machines could show:

| nearest routing | 500,000 | 2.5 million |
| --- | --- | --- |
| f003cb9 | 200 / 424; 205 / 477 | 487 / 1,065; 479 / 1,245 |
| 7cab15d | 212 / 473; 195 / 418 | 467 / 1,163; 461 / 1,270 |

### In turn with the releases, at 0a2adec

Runs of 6 s. The older builds often had not ended their preload by the start, so they held fewer keys. No run had a wrong answer or an aborted booking.

| build | nearest, 500,000 | refusals | direct, 2 million | refusals | nodes' cores there |
| --- | --- | --- | --- | --- | --- |
| 0a2adec | 225 / 489; 228 / 457; 244 / 643 | 0 to 8 | 356 / 877; 375 / 836; 389 / 1,016 | 0 to 1 | 1.05, and 0.14 for the relay |
| efb7cf6, once | 202 / 442 | 0 | 373 / 885 | 0 | 1.08, and 0.13 |
| cd69611 | 471 / 1,409; 467 / 1,450; 496 / 1,540 | 1,600 to 2,300 | 516 / 1,188; 541 / 1,688; 561 / 1,516 | 13,000 to 20,000 | 1.21 |
| 4eca8de | 455 / 1,155; 457 / 2,212; 500 / 1,573 | 7,000 to 26,000 | 338 / 700; 350 / 782; 360 / 987 | 0 to 3 | 0.93 |

Direct routing is still slower than at 4eca8de, in each turn: by 5 to 8% in the median, and 3 to 25% in the p99. Its writes wait for the third replica, and its machines do a quarter more work in nodes and relay.

0a2adec was slower than efb7cf6 at 500,000. The Go client's [trials of a slow server](../decisions/speed/a-sick-node.md) began about fifteen times a second, and nearly doubled its writes. A trial whose witness queues too now doubles the wait that starts the next. On one cluster, the old client gave 211 / 442, and the new 189 / 399, 183 / 399 and 179 / 389.

### The load held

| build, load, with nearest routing | booking | refusals | aborted |
| --- | --- | --- | --- |
| 0e79848, 2 million, 20 million keys | 360 / 758 | 10 | 0 |
| 0e79848, 2.5 million for 60 s, 20 million keys | 446 / 983 | 184 | 0 |
| 4c98a1f, the same, on other machines | 457 / 1,049 | 73 | 0 |
| 2.4 million, where the hosts took a third of two machines | 475 / 1,696 | 25,409 | 0 |
| before 0e79848, offered 5 million | 3.6 million done, p99 7 s | | 22 |
| 4c98a1f, 1 million with 1.5 KB of JSON, 500,000 keys | 315 / 741 | 0 | 0 |
| the same with `--scoped`; 50 of 60 generators ended in time | 537 / 4,588 | 16 | 0 |

With scopes, a node sent 8% fewer bytes and used 12% more CPU. Most of this load's bytes are fares, which stay everywhere. Bookings that changed region took 2,769 / 9,306, since each later call on their cart crosses back. [Fewer nodes on a machine](../decisions/speed/one-link-for-a-machine.md#fewer-nodes-on-a-machine) were last measured before the node used several cores.

### Faults with the relay

At 0e79848 and 2 million, the p99 of each second rose by nothing for a paused or stuttering node, 1.4 times for a slow machine, and 1.7 for a killed one. A paused machine took it to 1.2 times in one run and 2.8 in another. No booking aborted.

These are of 636dee9 with `--timeout 30s`, and the last of 4c98a1f with the default of 5 s. `--dead-after` was 10 s. Lag is sampled once a second.

| fault, load | result |
| --- | --- |
| a region cut for 10 s, 500,000 | The median node had caught up within 1 s of healing, and the last in about 2. Of 2,016 refusals, 1,263 were of sessions that had not moved. |
| the same, 1.75 million | The median in 4 s, and the last in about 9. 79,499 refusals, 51,000 of them of sessions that had not moved. No abort. |
| a machine wiped, 1.75 million | p99 from 1.3 s to 1.2 to 2.9 s, for 25 s. 6,132 refusals, and no abort. |
| a machine destroyed, 1.75 million | 34 of 38 replicas were rebuilt in 41 s, and four never. 2.8 million refusals, and **1,503 aborted bookings**. |
| the same, on other machines | All 28 in 17 s. 112,000 refusals, and **52 aborted bookings**, within 8 s of the plan. |

The aborts were [traced later](../decisions/repair/spreading-a-rebuild.md), to the placement, and so were [the cut's refusals](../decisions/repair/healing-on-sixty-machines.md). The kill itself cost nothing either time: they began 2 to 4 s after the new placement. In the first run, one of the stricken group's two replicas was on the slowest machine, whose own generator was already shedding. It stood still a third of the time, its streams fell up to 33 s behind, and the retries of stuck sessions then kept both replicas full. We suspected the many handovers at once, and not the copies' rate, which on such a machine is under half of its ordinary traffic. Before [repair had a share](../decisions/repair/a-share-for-repair.md), a rebuild did not advance under load, and cost next to nothing.

### The floor

A bare echo program on such machines sent Larkspur's bytes in timed batches, with 3 µs of CPU for an operation. Its booking was 20 steps, each the slowest of three calls. It took 100 / 206 when nearly idle, 179 / 331 at full load with nine links a machine, and 263 / 432 with 33. `waypoint bench --store echo` has not been run there.

## Before the relay

The rest of this page is of 17ac1ed, with direct routing. It acknowledged writes sooner, and had no relay. Six hundred nodes held Larkspur's 4.4 million operations a second for two minutes, with every answer checked and a booking p99 of 541 ms. That is at the edge of what these machines can do: the slowest have no room for a load generator beside their nodes, and nearly a third of the processors' work is the network's.

## Setup

Ten virtual machines in each of six regions (AMD EPYC, family 26), with [the test regions' delays](../decisions/checking/laboratory.md#dev-clusters), TLS on every connection, and the machine as the failure domain. Each runs ten nodes, and all but the two slowest run a load generator too. Their network runs in user space on the same four cores, and they share hosts, so their speeds differ by half and drift. An idle round trip inside a region takes about 2 ms.

The commit is 17ac1ed unless another is named, and each figure is one run. The commands are those of [Many hosts](../decisions/checking/laboratory.md#many-hosts), with `--dead-after 10s` for the nodes, `--on` for the 58 generators, and these flags for the load:

```sh
--seed 7 --keys 20000000 --routing direct --feed-rate 10 --preload 0 --rate RATE --duration TIME
```

`--timeout` was 3 s in short runs, 5 s in those of 120 s, and 30 s under faults. Machines this busy work in [rounds](../../docs/design.md#load), so calls take 10 to 20 ms. [Performance](figures-on-one-machine.md) has the latency of machines with room.

## Load

| machines, nodes | keys × mean value | offered | for | done | booking p50 / p99, ms | refusals | aborted bookings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60, 600 | 20M × 300 B | 3,080,000 | 7 s, three times | 3,082,000 | 204–223 / 408–494 | 77, 0, 0 | 0 |
| | | the same, tokens dropped | | 3,081,000 | 204–222 / 397–453 | 0 | 0 |
| | | **4,400,000** | 120 s | 4,403,000 | 220 / 541 | 0 | 0 |
| | | the same with a generator on every machine (c773c27) | 120 s | 4,378,000 | 162 / 14,800 | 893 | 6,782 (0.3%) |
| | | 5,000,000 | 8 s | 4,985,000 | 434 / 7,180 | 670 | 1,220 |
| | 3M × 1.5 KB | **2,000,000** | 120 s | 2,002,000 | 385 / 1,210 | 34,866 | 0 |
| 18, 180 | 6M × 300 B | 1,500,000 | 8 s | 1,504,000 | 200 / 455 | 0 | 0 |
| | | **2,100,000** | 8 s | 2,100,000 | 270 / 1,220 | 0 | 0 |

- With a generator on every machine, the slowest one's fell behind and had all the refusals. The other 59 had a p99 of at most 881 ms.
- At 4.4 million the worst node's replication lag was 223 ms in the first third and 222 in the last. With 1.5 KB it was 287 and 278 ms.
- With 1.5 KB, nearly all refusals came in four seconds, in one region. No higher rate was tried there, or on 18 machines.
- With tokens dropped, each run had about 90,000 wrong answers.
- An earlier set of machines held 4.0 million at commit 0b98a52, with a generator on each and a p99 of 1,820 ms. Machines and code both differ, so the gain belongs to neither for certain.

At 4.4 million, a machine's four cores went to its nodes (1.0), the network (about 1.1) and its generator (0.6). The rest was idle or taken by the host.

| measure | result | target | |
| --- | --- | --- | --- |
| sustained load | 4.4 million a second | 4.4 million | met, with no margin |
| throughput per machine, from 18 to 60 | 117,000 or more, to 73,000: at most 63% kept. The 18 ran for 8 s, beside idle machines. | 90% | **missed** |
| booking p99 at 70% of the peak, against tokens dropped | 1.03 to 1.09 times; 79 to 92 round trips of 5 ms, against 79 to 82 | 1.25 times | met |
| largest token | 58 bytes | 128 | met |
| bytes for a stored key and its value (0b98a52) | 387 at 60 nodes, 392 at 600 | the same | met |
| messages a node sends a second, at 4,700 operations each (0b98a52) | 1,730 at 60 nodes; 550 at 600, in rounds | the same | no growth, but for aggregators |
| from launch until all 600 serve | 6.3 s | 60 s | met |

The three aggregators of a region hear from all its nodes. At 4.4 million the busiest sent 5,700 messages a second, and the mean node 1,060. The run with 60 nodes was on 18 machines, and the end of its preload overlapped it, so it gives only those two figures.

## The nearest server

With ten nodes on each machine, nearest routing holds a third of the load that direct routing does, and **misses** Larkspur's 733,000 a second for a region. These runs are of one region: 100 nodes on ten four-core machines, with TLS, a million keys, a generator on each machine and `--timeout 1s`. The current code and 4eca8de took turns three times, for 5 s each.

| | 4eca8de | current |
| --- | --- | --- |
| direct, 600,000 a second: booking p99, s | 0.91, 0.74, 1.10 | 1.20, 1.25, 1.34 |
| nearest, 200,000: booking p99, s | 1.62, 1.54, 2.52 | 1.40, 1.37, 1.84 |
| refusals there | 7,282, 13,099, 28,653 | 1,189, 278, 2,256 |
| aborted bookings there | 0, 21, 5 | 0 |
| nearest, 400,000: done, thousands | 342, 293, 330 | 338, 348, 306 |
| aborted bookings there | 1,903, 3,507, 1,889 | 246, 133, 570, and 1,791 to 2,796 turned away |

Direct routing is slower than it was; see [what durability costs](figures-on-one-machine.md#what-durability-costs). [The journal](../decisions/speed/nearest-on-shared-hosts.md) has what else was tried.

## Faults

No run had a wrong answer or an aborted booking. "Elsewhere" in the pictures is beyond the one-way delay, and only as exact as the machines' clocks, which can differ by 0.2 s.

### Pauses and wipes, at 3.08 million a second

![Booking cache time and visibility through pauses and wipes](../images/pauses-and-wipes.svg)

| fault | result | target | |
| --- | --- | --- | --- |
| a node, then a machine, paused 2 s; then a random node every second | visibility p99 was at most 24 ms above a healthy run's, in any region; booking p99 was 475 ms | under 50 ms | met |
| | no refusal | none | met |
| a machine wiped | its region's p99 went from 444 to 664 ms for 5 s; its peers' traffic rose at most 1.95 times over 28 s, and 2.4 times in one second | double | p99 met; traffic at the limit |
| a machine wiped, and 10,000 sessions moved onto it as it starts | their reads took 38 ms at the median, 153 at p99 and up to 305, with 851 refusals | 100 ms | **missed** |
| | the region's p99 went from 430 to 770 ms for 5 s, with no refusal | double | met |
| | its peers' traffic rose at most 2.3 times over 28 s, and 5.3 times in one second | double | **missed** |

The crowd misses the 100 ms at 500,000 operations a second too: its slowest read then took 212 ms. The 97 refusals of other sessions in this run came before the first fault and 20 s after the last.

### A machine lost, at 4.4 million a second

![Booking cache time and visibility while a machine is lost](../images/machine-lost.svg)

One machine's disk was smaller than [the journal needs](../../docs/operate/deploying.md#disk), and its ten nodes stopped (c773c27). The load held, with a booking p99 of 455 ms over the two minutes, and the loss itself does not show. There were 10,330 refusals in that region, nearly all in two seconds that came 20 s later. Their cause is unknown; while a group has a replica out, a stall of either other replica is enough.

### Power loss and a destroyed machine, at 4.4 million a second

![Booking cache time and visibility through a power loss and a destroyed machine](../images/power-loss.svg)

Those two machines had no generator either. All 19,646,556 keys that the other 56 had written were right in every region, and no command was given. The targets are met, but the machines had slowed by then, and **this run was overloaded before its first fault**:

- Booking p99 was 8.5 s over the run. Two generators fell far behind, and 10,042 bookings (0.5%) were shed without being started. There were 33,287 refusals, all cured by a retry.
- In the region that lost power, p99 stayed at 0.6 to 1.6 s. Its nodes replayed their journals in 2 to 6 s, but had not all caught up when the load ended, 100 s later. They had by the end of the check.
- The destroyed machine's shards had three copies again after 112 s, which was 32 s after the load ended.

### A region cut off for 10 s

![Booking cache time and visibility through a cut, at 3.08 million a second](../images/region-cut.svg)

| operations a second | after healing, the median node had caught up within | and the last | refusals of sessions that stayed in their region |
| --- | --- | --- | --- |
| 50,000 | 1 s | 0.7 to 2 s | 0 |
| 200,000 | 2 s | 2 s | 0 |
| 3,080,000 | 5 s | 13 s | 6,555 |

Lag is sampled once a second and healing took 0.3 s, so the first row is in doubt, and the others **miss** the 1 s. A finer measurement on 24 machines [missed it at 12,000 a second](../decisions/checking/final-check.md). All written keys were compared in the first two, and agreed. The tall part of the picture is the bookings and probes that waited to cross the cut.

## Limits

- **Run one node on a machine.** Ten send ten times the reports and streams, and a direct client's batches shrink as replica sets multiply.
- **Leave room for repair.** A backlog or a crowd gets only the processor time that the load leaves over, and a busy node's copies [speed up only every two minutes](../decisions/repair/pacing-copies.md).
- **Reads can pass 100 ms on saturated machines.** At 4.4 million, one read call in a hundred took over 43 ms, and over 470 ms in the overloaded run.

[Operations](../../docs/operate/deploying.md#sizing) has the arithmetic from here to 600 real servers and 3 TB: memory, bandwidth between regions, and the time to rebuild a node.
