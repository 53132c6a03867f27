# Where the time goes

- About: each phase of the main job beside its limit, and the loads that it handles worst
- State: open
- Commit: 829e9ddf

This is the main job at full size, at 92192ddb, beside the least time that its machines could need. Nothing was changed for speed. The table is for choosing what to change.

## Method

Sixty virtual machines of four cores, in six regions with [the test regions' delays](../decisions/checking/laboratory.md#dev-clusters), each ran ten nodes, a relay and a generator. That is the brief's stand-in for 600 servers, with its full load but 20 million keys of about 300 B, not 2 billion. The commands are those of [`waypoint fleet`](../../CONTRIBUTING.md#the-laboratory), with TLS, `--memory-limit 1300MiB` and `--seed 7 --keys 20000000 --feed-rate 10`, and nearest routing. No machine was replaced. **Each figure is one run, all on one cluster in the order below.** The machines share hosts, their speeds differ by two times and drift, and their network runs on their own cores.

Each machine read `/proc/stat`, its counters of network and disk, and the CPU time and `schedstat` of its nodes, relay and generator once a second. "Sending" is the nodes' and the relay's time in the kernel together with the relay's own, and all busy time outside our processes, which is the virtual network. It includes the journal's system calls, and the sampler.

## The table

| | start 600 nodes | load 20 million keys | bookings: 4.4 million operations a second offered, for 60 s |
| --- | --- | --- | --- |
| **it took** | 13.1 s | 362 s | 3.45 million a second done. A booking's cache time: typical **1,114 ms**, slowest 1% **6,750 ms**. 2,268 bookings aborted. |
| **the limit** | about 1 s | about 19 s | 13.6 million a second by the processors, and 6 by the links. Typical about 80 ms, slowest 1% at least 500 ms. |
| times the limit | 13 | 19 | for the rate 3.9, or 1.7 by the links; 14 for both times |
| half of the machines had finished | 12.1 s | 109 s | 61.9 s. That machine's typical booking: 1,188 ms. |
| 90% had | 12.3 s | 196 s | 62.3 s; 1,638 ms |
| the last had | 13.1 s | 362 s | 69.1 s; 20,185 ms |
| the long tail | 0.8 s | **167 s** | 6.8 s |
| one read: typical, slowest 1% | | | 54 ms, 410 ms |
| one write | | | 80 ms, 422 ms |
| **up to the 90%, of a machine's four cores:** | | | |
| computing, in nodes | 14% | 18% | 38% |
| computing, in the generator | | 6% | 15% |
| sending | 34% | 29%, for 20 MB/s | 27%, for 57 MB/s |
| idle, waiting for the disk | 0.3% | 0.8%, for 16 MB/s | 0.3%, for 36 MB/s |
| waiting for the host, which ran others | 12% | 13% | 4% |
| idle, waiting for messages or timers | 42% | 32% | 15% |
| our threads that were ready and had no core, on average | 3.1 | 4.0 | 6.2 |
| **why the last were last** | All waited for each other. The starting of programs counts as sending here. | Slower machines. The last six lost 0.7 to 2.2 cores to their hosts, against a mean of 0.5. Four were in one region, whose median machine took 184 s; the others' took 54 to 110. Every machine has the same share, and none takes over another's. | Slower machines. Four of the last six lost 0.7 to 1.3 cores, against 0.2 for the rest. The very last lost only 0.3, but its generator fell 5.7 s behind and took 38 µs an operation, against 10. It had half of the aborts. Whether its processor was slow or its backlog fed itself is not known. |

The shares of the load of keys cover each machine while it was loading. Those of the bookings cover the 54 machines with the quickest typical booking.

### How the limits were counted

- **Start.** Four round trips of the longest link, 225 ms: to connect, for TLS, to greet and to found the groups. This is an estimate.
- **Keys.** Each has 17 copies beyond the first, of about 330 B, so a machine must send 1.9 GB. On a second set of sixty, each machine sent one TCP stream to a neighbour, all at once and with nothing else running. They carried 96 MB/s on average, from 38 to 240, which gives 19 s. Several streams might carry more. The processors would need only 3.4 s, at 29 µs a write on the 171 cores that hosts and network left.
- **The rate of bookings.** Hosts and network leave a machine 3.2 cores. An operation needs the generator's measured 10 µs, and [about 4](the-main-job-on-sixty-machines.md) for a bare server and its copies. At today's 950 B of traffic for an operation, links of 96 MB/s carry 6 million a second.
- **A booking's time.** `--store echo` runs the same load against servers that only answer, on the caller's own machine. At 4.4 million a second a booking took 22 ms, and the slowest 1% took 498. A real booking also crosses between machines 35.5 times in sequence, as counted at 6069996. Each takes half of that run's `PING` of 3.2 ms, which adds 57 ms.

## Pushed further

These runs took 15 s, and the last 20. No run had a wrong answer, and no node crashed.

| load, millions a second | done | booking: typical, slowest 1%, in ms | aborted | what showed |
| --- | --- | --- | --- | --- |
| 0.5 | 0.50 | 248, 1,130 | 0 | The echo took 6 and 188. Machines were a third idle, and nodes already used 1.0 core of each. |
| 2.5 | 2.41 | 664, 3,015 | 0 | The echo took 11 and 307. |
| 4.4, direct routing | 3.58 | 913, 6,160 | 1,647 | All aborts were in one region, on machines that lost little to their hosts. This is untraced. |
| 2.5, each hop on another host | 2.36 | 1,008, 17,564 | 4,143 | One machine had every abort, and slowed its whole region. |
| 2.5, one key gets half of the writes | 1.24 | 840, 8,847 | 7,762 | Replication fell 17 s behind, so bookings that changed region failed, whatever their keys. 22 shards were copied. |
| 8.8 | 3.20 | 1,827, 36,176 | 1,411 | One machine's generator fell 27 s behind, and had 1,209 of the aborts. |
| 2.5, one key gets half of the reads | 1.80 | 844, 21,889 | 10,381 | A key has three replicas in a region. One node sent 16 times the mean. Nodes hedged 25 times as often. |
| 2.5, one machine's nodes are killed | 2.26 | 950, 6,062 | 2,993 | Three quarters of the aborts were in its region, where a neighbour was losing two cores to its host. The groups that the two shared probably had one sound replica left. All 2.9 million written keys were right in every region afterwards. |

## Against the release

2ca5181a and 8780055e took two turns each on that second set, with a new cluster of 2 million keys for each turn, and runs of 8 s. One starved machine's generator was too late for the last turn, so 8780055e's second figures lack it, and are flattered. No answer was wrong.

| offered | | 2ca5181a | 8780055e |
| --- | --- | --- | --- |
| 2.5 million | booking: typical, slowest 1%, in ms | 508, 3,195; 473, 1,843 | 553, 2,621; 635, 2,523 |
| 4.4 million | the same | 987, 5,538; 909, 4,014 | 958, 4,555; 1,024, 3,178 |
| | millions done a second | 4.06; 4.11 | 3.97; 3.91 |
| | bookings aborted | 668; 4 | 0; 13 |

So the fixes since the release cost 3 to 10% more CPU for an operation at this size, and the tails cannot be told apart.

## What it says

1. **Machines mostly wait or send, until the load is full.** At a ninth of the load a booking already takes three times the limit of the full one. A read takes 11 ms where a `PING` takes 4.6. Three threads are ready and have no core, while a third of the machine is idle. So twelve processes wake together, in [rounds](../../docs/design.md#load), and then sleep together. That calls for a change in how they coordinate: fewer processes and wake-ups on a machine.
2. **At the full load they are busy.** Nodes and relay take 34 µs an operation, against about 4. That sets the rate, and calls for less work. The network is next: a machine sends 57 MB/s, which is over half of what those streams carried.
3. **The tail is the slowest machines.** The rank of a machine's typical booking follows the rank of what its host took, with a correlation of 0.7 to 0.8 at each of the three plain loads, and 0.9 for the echo. Nothing moves a slow machine's clients, or its share of a load of keys; [one attempt](../decisions/speed/what-sets-the-tail.md#moving-a-slow-machines-clients-worse) made it worse.
4. **The disk is no limit.** It was busy for 5 to 10% of the time.
5. **The hardest cases are a hot key, and a crash beside a starved machine.** Each aborts bookings that have nothing to do with it, at a load that is otherwise carried. They are in [the known issues](../../docs/reference/known-issues.md#time-limits-and-costs).

Only the rate is within twice a limit, and that one rests on today's traffic and on single streams. These machines' hosts alone give the echo a slowest 1% of half a second, so a shorter tail can be shown only on steadier ones.
