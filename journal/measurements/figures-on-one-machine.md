# Figures on one machine

- About: every run beside Valkey, with its commit
- State: current
- Commit: af17ddad

Waypoint beside Valkey Cluster, on the booking workload of [the benchmark](../decisions/checking/laboratory.md#the-benchmark). Around a paused or killed node Waypoint's tail is about a tenth of a second, where Valkey's takes seconds, and six regions cost it little. In one healthy region the two are about level, as they are with stock clients on three nodes. [Scale](figures-on-sixty-machines.md) has figures from many machines.

## Setup

Nine server processes share three cores: three replica sets against three Valkey 9.1.0 primaries with six replicas and `WAIT 1`. Both sync a journal in the background. There are a million keys, and Waypoint's client routes directly. The sides take turns. A figure is the median of three rounds, with the lowest and highest in brackets, unless it says otherwise. No run of `waypoint bench` reported a wrong answer with tokens kept.

| machine | what it is |
| --- | --- |
| A | A 32-core AMD EPYC (family 25) virtual machine, Linux 6.18, on a host with other tenants. At commit b5265c7 a second benchmark ran on 16 other cores; otherwise nothing did. |
| B | A 32-core AMD EPYC (family 26) virtual machine that was doing other work. The generator had 8 cores. |

Each table names its commit. Like runs differ by up to half, so read a ratio within 20% of 1 as a tie. "Stolen" is the time that A's 32 processors, added up, waited for the host's.

## At commit ada0e5a9

**This commit is slower than the release, 6069996, and the cause is not known.** They took three turns with the first version and Valkey 9.1.0, on a quiet machine like A. Every run is shown, in order. The commands are in [the manual](../../docs/performance.md#repeating-these-runs).

Each build was driven by its own generator and Go client, so a difference includes theirs. Valkey was driven by 6069996's. The order was always Valkey, 6069996, 1232811, ada0e5a9, so an effect of that order is not ruled out. The first version's curve was stopped at 400,000, and it ran no `tail`.

| seconds that the 32 cores, added up, waited for the host | turn 1 | turn 2 | turn 3 |
| --- | --- | --- | --- |
| ada0e5a9, in about 160 s, by the host's count | 0.42 | 0.55 | 0.74 |
| the other three, in about 440 s, likewise | 3.78 | 1.87 | 1.95 |
| of that, by `/proc/stat`: 6069996 | 0.97 | 0.25 | 0.44 |
| 1232811 | 2.14 | 0.99 | 0.73 |
| Valkey | 0.66 | 0.63 | 0.78 |

With a fault, the p99 covers the 5 s around it.

| booking p99, ms | ada0e5a9 | 6069996 | 1232811 | Valkey |
| --- | --- | --- | --- | --- |
| `curve`, 100,000 | 16.9; 15.5; 14.7 | 13.4; 13.5; 17.4 | 79.9; 65.0; 86.0 | 19.5; 13.4; 32.4 |
| `curve`, 200,000 | 28.3; 22.0; 20.4 | 22.4; 18.4; 23.2 | 268.3; 156.7; 346.1 | 26.2; 18.9; 20.9 |
| `curve`, 300,000 | 41.7; 41.7; 29.4 | 24.8; 23.2; 25.1 | 2,801.7; 419.8; 1,794.0 | 33.0; 23.6; 25.5 |
| `curve`, 400,000 | 48.6; 55.0; 38.7 | 31.1; 28.7; 39.9 | 7,045.1; 1,237.0; 6,193.2 | 46.6; 28.0; 59.9 |
| `curve`, 500,000 | 58.4; 74.2; 68.1 | 57.3; 44.8; 59.9 | | 107.0; 42.8; 45.1 |
| `curve`, 600,000 | 96.8; 91.1; 104.4 | 77.8; 87.6; 92.2 | | 1,949.7; 98.3; 125.4 |
| `tail`, 400,000: healthy | 48.1; 48.1; 77.8 | 47.6; 32.6; 42.2 | | 56.6; 46.6; 31.4 |
| paused | 103.4; 74.2; 95.2 | 58.4; 52.5; 68.6 | | 2,244.6; 1,998.8; 1,810.4 |
| killed | 85.5; 127.0; 141.3 | 76.3; 81.9; 110.6 | | 1,941.5; 1,531.9; 2,506.8 |
| `tail`, nearest routing, 150,000: healthy | 63.5; 104.4; 189.4 | | | |
| paused | 126.5; 203.8; 143.4 | | | |
| killed | 157.7; 149.5; 202.8 | | | |
| `stock`, three nodes | 17.3; 17.5; 16.8 | 19.5; 16.9; 18.6 | 26.4; 24.2; 23.8 | |
| `stock`, nine nodes | 26.9; 28.7; 28.5 | 28.2; 25.9; 26.4 | 44.3; 39.9; 41.2 | 23.3; 18.6; 19.8 |

| operations per server CPU-second, thousands | ada0e5a9 | 6069996 | 1232811 | Valkey |
| --- | --- | --- | --- | --- |
| `curve`, 100,000 | 44.8; 43.4; 44.9 | 45.4; 47.4; 44.9 | 35.8; 36.2; 35.5 | 44.7; 46.2; 43.9 |
| `curve`, 200,000 | 75.4; 76.4; 79.1 | 78.2; 80.9; 75.9 | 71.1; 71.0; 69.9 | 73.3; 75.9; 73.6 |
| `curve`, 300,000 | 105.9; 106.7; 110.1 | 111.9; 112.2; 111.2 | 96.5; 105.4; 103.3 | 103.6; 106.1; 105.0 |
| `curve`, 400,000 | 140.4; 140.0; 141.5 | 143.3; 142.3; 138.8 | 87.0; 141.5; 96.8 | 138.0; 139.4; 138.7 |
| `curve`, 500,000 | 169.4; 168.7; 169.9 | 171.4; 170.8; 169.3 | | 169.6; 172.4; 171.2 |
| `curve`, 600,000 | 202.2; 202.3; 202.2 | 202.4; 202.4; 201.3 | | 202.9; 205.2; 205.1 |
| `tail`, 400,000: healthy | 142.1; 141.6; 139.1 | 141.5; 143.2; 139.1 | | 138.9; 138.4; 137.7 |
| paused | 145.1; 142.8; 143.2 | 143.8; 145.2; 140.0 | | 169.1; 162.1; 159.1 |
| killed | 146.2; 145.1; 143.3 | 144.4; 147.6; 146.6 | | 158.8; 152.1; 161.6 |
| `tail`, nearest routing, 150,000: healthy | 50.9; 53.0; 52.7 | | | |
| paused | 53.1; 54.1; 53.5 | | | |
| killed | 53.6; 52.8; 55.8 | | | |
| `stock`, three nodes | 20.0; 19.3; 19.5 | 20.4; 20.7; 20.9 | 7.8; 8.7; 8.4 | |
| `stock`, nine nodes | 8.2; 7.8; 8.0 | 8.3; 8.4; 8.3 | 3.6; 3.7; 3.7 | 20.8; 22.7; 20.9 |

| `pipelines`, commands a second | ada0e5a9 | 6069996 | 1232811 | Valkey |
| --- | --- | --- | --- | --- |
| `SET`, 16 at a time | 12,908; 14,023; 12,294 | 14,612; 15,459; 12,724 | 2,872; 3,158; 3,143 | 41,131; 41,290; 40,558 |
| `SET`, 128 at a time | 42,860; 47,726; 40,328 | 49,747; 51,561; 48,421 | 3,130; 3,207; 3,133 | 111,839; 115,108; 113,024 |
| `DEL`, 128 at a time | 45,366; 48,558; 38,033 | 48,743; 52,117; 51,530 | 2,807; 2,991; 3,215 | 217,317; 220,310; 224,759 |

No booking run had a wrong answer or an abort, and no build of Waypoint had a refusal or an error. Each run came within about 4,000 a second of its offered load, but for some in these rows:

| run | done a second, thousands | bookings that the generator shed |
| --- | --- | --- |
| 1232811 at 300,000 | 275; 298; 296 | none |
| 1232811 at 400,000 | 247; 404; 278 | 666; 0; 0 |
| Valkey at 600,000 | 525; 604; 603 | none |
| Valkey at 400,000, with a node killed | 397; 399; 382 | 0; 0; 414 |

With a pause, Valkey had 948, 31,057 and 11,339 refusals, and 49,710, 49,181 and 34,401 other errors. With a kill it had 278,657, 204,481 and 304,577 errors.

- **The tail is longer than 6069996's.** The median p99 is higher in eight of the nine rows with direct routing. It is 1.6 to 1.7 times as high at 300,000 and 400,000 on the curve, and around both faults. The ranges do not overlap at 300,000, around a pause or, narrowly, in the healthy `tail`. The size is uncertain: the healthy `tail` has the same load as the curve's 400,000, and gives 1.14 times.
- **Pipelines are 12 to 14% slower**, and stock clients get 4 to 6% less from a CPU-second. Of those five rows, only the ranges for 16 `SET`s overlap.
- **Work for each core with direct routing is level, but says little.** From 400,000 on, every side uses 2.8 to 3.0 of its three cores when healthy, but for Valkey's one overloaded run. The figure is then little more than the load divided by three.
- **Nearest routing's healthy p99 was 64 to 189 ms**, against 43 to 54 [at 7b35bfb](#at-commit-7b35bfb). Those were not in turn, and 6069996 was not run so.

### An earlier set, and the compiler's profile

An earlier set at 9a75ea3c, before `default.pgo` was renewed, had only one calm turn. In it, that commit did 139,500 operations per CPU-second at 400,000, against 6069996's 147,300. At 600,000 its p99 was 668 ms, against 49.

Commit 21689d66 then renewed `default.pgo`, on a busy, overloaded machine, so the profile may not match a calm one. The gap at 600,000 did not return in the set above. Other code changed too, and no run compared the two profiles on one commit, so that is not shown to be the profile's doing.

## Stock clients at commit a812fc7

Three turns on a machine like A, as operations per server CPU-second in thousands, and booking p99 in ms:

| three nodes | nine nodes | Valkey |
| --- | --- | --- |
| 21.5, 19.6, 19.6 | 8.7, 8.4, 8.2 | 21.0, 22.1, 20.9 |
| 17, 20, 17 | 28, 26, 29 | 20, 20, 19 |

Nothing was changed for these. In a profile of three nodes, system calls and their wake-ups are 61%: the reply's write alone is 27%. A read's own work is 10%, and ticks are 3%. Reaching 1.2 times Valkey would take half of all that is not the kernel's.

We later counted system calls for each operation, at 20,000 a second on two shared cores, in one run each:

| | reads | writes | polls | all calls | context switches |
| --- | --- | --- | --- | --- | --- |
| three nodes | 1.20 | 1.23 | 1.27 | 3.75 | 0.58 |
| nine nodes | 2.00 | 2.18 | 1.93 | 6.27 | 1.11 |
| Valkey | 1.42 | 1.72 | 0.98 | 4.20 | 0.75 |

So three nodes already make fewer of both than Valkey, and nine pay one more read, write and half a wake-up for forwarding. Timers and the runtime's monitor are 1 to 2% of the calls. Only waiting for more input cuts wake-ups, so we forced rounds of 0.25 ms. Three turns on a quiet machine, as above but with 300,000 keys:

| | three nodes | nine nodes | Valkey |
| --- | --- | --- | --- |
| as it is | 20.5, 19.8, 21.7; p99 17, 17, 16 | 11.8, 12.0, 12.1; p99 47, 35, 37 | 23.0, 21.9, 22.6; p99 19, 19, 17 |
| with rounds | 23.8, 22.7, 24.2; p99 36, 38, 38 | 16.3, 14.8, 15.9; p99 236, 122, 152 | |

That buys 14% and 30% for twice and four times the p99, so it was left out.

A survey on three shared cores covered values of 10 B to 1 MB, with and without TLS, through the Go, Node.js, Python and a stock client. Its worst gap was [pipelines of plain commands](../decisions/commands/plain-pipelines.md#every-plain-command-and-one-round-fewer). Two remained, of which the first has since been [traced](../decisions/membership/a-crowd-of-handshakes.md):

- With TLS and 10,000 connections, one node on the idle machine answered 14,000, 18,800 and 8,700 `WP.GET`s a second, with a p99 of 1.6 to 2.8 s. In the last run 2,187 calls timed out, counting those that made their connections. Without TLS, on the shared cores, it was 31,000 and 0.5 s.
- Values of 10 KB were read at 17,000 to 24,000 a second in three surveys, and at 45,000 to 49,000 in four shorter runs.

## At commit 7b35bfb

Had the work for many machines slowed the booking on one? The suspects were steering requests away from a slow replica, the longer wait for the third replica, the Go client's watcher, and headroom that counts other regions. It had not: no median p99 of 7b35bfb is above the range of the release, cd69611, so none of them was tried alone.

The two commits and Valkey took turns three times on a quiet machine like A. Every run is shown, in order. Each commit was driven by its own generator and Go client, so a difference includes theirs; Valkey was driven by 7b35bfb's. Under 2 s were stolen from any turn. Cells are the booking's p50/p99 in ms, and with a fault they cover the 5 s around it.

| booking | 7b35bfb | cd69611 | Valkey |
| --- | --- | --- | --- |
| direct routing at 400,000 a second | 14/27, 16/30, 15/26 | 22/41, 18/40, 19/35 | 19/40, 19/40, 14/26 |
| a node paused for 2 s | 20/45, 20/52, 17/62 | 22/53, 22/54, 22/86 | 444/2,310, 204/2,440, 799/3,060 |
| a node killed | 23/50, 21/47, 22/49 | 27/64, 27/63, 35/78 | 17/1,240, 20/1,560, 152/2,420 |
| healthy, with `--sync=always` | 98/198, 109/228, 81/170 | | |
| nearest routing at 150,000 | 24/43, 27/51, 29/54 | 28/50, 27/47, 31/57 | |
| a node paused for 2 s | 53/112, 72/148, 49/110 | 59/128, 72/152, 55/112 | |
| a node killed | 60/136, 74/157, 95/192 | 84/170, 84/160, 58/116 | |
| six regions at 20,000 | 6.3/13, 6.3/17, 6.1/18 | 7.3/15, 7.6/19, 6.4/15 | 2,690/4,720, 2,720/4,750, 2,690/4,690 |
| stock clients, three nodes | 10/17, 9.1/16, 9.0/16 | 10/18, 9.9/18, 9.2/17 | |
| stock clients, nine nodes | 16/29, 16/27, 15/26 | 17/28, 17/28, 15/28 | 11/20, 12/22, 12/19 |

| operations per server CPU-second, thousands | 7b35bfb | cd69611 | Valkey |
| --- | --- | --- | --- |
| direct routing, healthy | 148, 145, 145 | 140, 141, 139 | 138, 138, 138 |
| nearest routing, healthy | 50.5, 50.6, 50.7 | 50.3, 50.8, 51.0 | |
| six regions | 8.5, 8.8, 9.3 | 7.8, 7.7, 8.5 | 19.8, 20.2, 21.6 |
| stock clients, three nodes | 20.1, 21.7, 21.5 | 19.2, 19.6, 21.1 | |
| stock clients, nine nodes | 8.3, 8.6, 8.7 | 8.3, 8.1, 8.7 | 21.5, 21.1, 20.8 |

A little earlier, 0ff6cdd and the release took turns in the same way on another such machine:

| booking | 0ff6cdd | cd69611 |
| --- | --- | --- |
| direct routing at 400,000 a second | 15/28, 18/33, 17/32 | 28/66, 22/42, 19/34 |
| a node paused for 2 s | 17/42, 18/45, 18/40 | 22/65, 21/49, 22/71 |
| a node killed | 20/46, 27/58, 23/53 | 27/61, 20/44, 22/44 |
| nearest routing at 150,000 | 25/45, 27/51, 24/49 | 30/56, 27/56, 22/42 |
| a node paused for 2 s | 60/136, 47/106, 49/105 | 68/149, 76/164, 48/94 |
| a node killed | 49/118, 73/159, 49/94 | 64/121, 80/159, 52/97 |

- **The healthy tail with direct routing is a quarter to a third shorter** than the release's on both machines, and the ranges do not overlap. The tail around a pause is shorter on one machine and level on the other. The order of the two commits around a kill differs between the machines, so that is a tie, as are nearest routing and stock clients.
- **Twice the healthy p99 around a fault** is met with direct routing in five runs of 7b35bfb's six: 1.7, 1.7 and 2.4 times around a pause, and 1.8, 1.6 and 1.9 around a kill. Nearest routing **misses** it at both commits, by medians of 2.2 and 3.1 times at 7b35bfb. At that rate the nodes use 2.96 of their three cores before the fault, and in the runs of 0ff6cdd and the release the p99 stayed high after the paused node resumed. That suggests a queue with no processor to drain it; a lower rate was not tried.
- No run of Waypoint had a refusal, an error, a wrong answer, or an aborted or shed booking. Around each fault Valkey had 45,000 to 330,000 errors, and in its third turn the generator shed 516 and 400 bookings.

The commands are in [the manual](../../docs/performance.md#one-machine), each run with `--rounds 1`. For `--sync=always`, run this as a bash script from the repository's root:

```sh
source bench/clusters.sh
read_options --keys 300000 --client-cores 20-31
fresh waypoint 1 9 --sync=always
load waypoint run --preload 0 --quiet --rate 400000 --duration 8s
```

## At commit 405f844

Commits 405f844 and 4eca8de and Valkey took turns three times on a quiet machine like A, with 300,000 keys, for 3 s a run. Cells are the median and the range.

| measure | 405f844 | 4eca8de | Valkey | target |
| --- | --- | --- | --- | --- |
| 400,000 a second: operations per server CPU-second, thousands | 141 (140 to 142) | 163 (162 to 166) | 139 (138 to 140) | 2x: **missed** |
| booking p99 there, ms | 34 (31 to 35) | 27 (23 to 32) | 32 (29 to 38) | half: **missed** |
| the same with a node paused for 1.5 s | 61 (47 to 68) | 34 (25 to 47) | 2,160 (1,930 to 3,030) | twice healthy: 1.5 to 2.0 times |
| nearest routing at 100,000 a second: booking p99, ms | 32 (32 to 33) | 28 (23 to 28) | | |
| stock clients, three nodes: operations per CPU-second, thousands | 20.9 (20.3 to 22.9) | 15.4 (14.7 to 15.5) | 22.0 (21.5 to 22.3) | 1.2x: **missed** |
| booking p99 there, ms | 16 (14 to 19) | 19 (18 to 19) | 39 (38 to 44) | half |
| stock clients, nine nodes: operations per CPU-second, thousands | 9.0 (8.3 to 9.2) | 7.8 (7.5 to 7.8) | the same | 0.7x: **missed** |
| booking p99 there, ms | 26 (25 to 27) | 31 (26 to 32) | the same | Valkey's |

Stock clients have one call in flight on a connection, and make 30,000 a second through any node; the servers have 20 cores. Valkey's p99 there was 18 to 20 ms on another day, with 100,000 keys, so those two targets are **not shown** to be met.

```sh
bench/compare.sh --keys 300000 --server-cores 0-19 --client-cores 20-31 stock
bench/compare.sh --keys 300000 --client-cores 20-31 --rate 400000 tail    # longer runs than the table's
```

## What durability costs

A write is acknowledged once all three replicas have it, or a disk does. At 4eca8de, and in every later section, two replicas sufficed. That is most of the loss above, and [the journal](../decisions/speed/cost-of-the-fixes.md) has each fix's share.

`--sync=always` costs far more, with all nine nodes on one disk. At commit 7d6240d, in three turns:

| booking p99, ms | default | `--sync=always` |
| --- | --- | --- |
| at 400,000 a second | 31 (29 to 34) | 210 (161 to 240) |
| nearest routing at 60,000 | 21 (20 to 26) | 240 (205 to 309) |
| at 200,000, with a node paused for 1.5 s | 33 (27 to 34) | 126 (119 to 137) |

An idle node with 256 shards took 3.2% of a core (2.9 to 3.5), which **misses** the target of 2%.

```sh
taskset -c 0-2 waypoint dev --regions 1 --nodes 9 &     # add -- --sync=always, or --shards 256
B="taskset -c 3-9 waypoint bench run --keys 300000 --seed 3"
$B --routing direct --duration 0s --rate 300000
GOGC=400 $B --routing direct --preload 0 --warmup 1s --duration 3s --rate 400000
```

## Against the targets

One region, commit 17ac1ed, on A. At most 0.7 s was stolen from any round.

| measure | Waypoint | Valkey | target | |
| --- | --- | --- | --- | --- |
| operations per server CPU-second at peak | 301,000 (288,000 to 317,000) | 210,000 (200,000 to 213,000) | 2x | **missed**: 1.4x |
| peak, operations a second | 881,000 (840,000 to 931,000) | 620,000 (585,000 to 622,000) | | 1.4x |
| operations per server CPU-second at 420,000 a second, 68% of Valkey's peak | 169,000 (169,000 to 174,000) | 144,000 (144,000 to 145,000) | | 1.2x |
| booking p50 there | 14 ms (12 to 15) | 17 ms (17 to 22) | | |
| booking p99 there | 25 ms (22 to 31) | 42 ms (33 to 66) | half | **missed**: 0.6x |
| the same, 5 s around a 2 s pause | 31 ms (30 to 36) | 2,230 ms (2,020 to 2,930) | 2x healthy | met: 1.0 to 1.4x |
| the same, 5 s around a kill | 30 ms (27 to 31) | 1,640 ms (1,380 to 1,720) | 2x healthy | met: 1.0 to 1.2x |
| reads that wait over 1 ms for their token | none | | 1% | met |
| write visible in its region, p99 | 9 ms (8 to 9) | 2 ms (2 to 2) | 20 ms | met |

```sh
bench/compare.sh --rate 420000 tail
bench/compare.sh --rate 560000 peak
```

The peak is the highest rate at which the median second's booking p99 is within 100 ms. Near it, one rate can give Waypoint a p99 of 80 ms in one run and 120 ms in the next, and the search keeps a rate that held once. Offered about 980,000 a second, Waypoint still does it, at about 330,000 per CPU-second and a p99 of 150 to 350 ms. In two of Valkey's pauses the generator shed bookings, 1 and 186.

The tail at 420,000 a second depends on the host. Valkey's p99 there was 30 ms (29 to 86) on another day, and an earlier commit's was 1,550 ms in a round from which 54 s were stolen.

Commit 982222e, on A. From one of Valkey's rounds 10 s were stolen, and from the others at most 1.3 s.

| measure | Waypoint | Valkey | target | |
| --- | --- | --- | --- | --- |
| six regions of three nodes at 20,000 a second: booking p99 | 14 ms (13 to 15) | 4,620 ms (4,460 to 4,750) | a twentieth | met |
| reads there that wait over 1 ms for their token | 0.04% (0.03 to 0.04) | | 1% | met |
| first read after a change of region, p99 of the whole call | 13 ms (12 to 14) | 227 ms (226 to 227) | 10 ms | **missed** |
| write visible in other regions, beyond the one-way delay, p99 | 37 ms (36 to 38) | | 50 ms | met |
| one region, unpipelined: operations per server CPU-second at peak | 35,000 (29,000 to 40,000) | 41,000 (37,000 to 49,000) | Valkey's | **missed**: 0.8x |
| an idle node, one region | 1.2% of a core (1.2 to 1.4) | | 2% | met |
| an idle node, six regions of three | 3.4% of a core (3.2 to 3.5) | | 2% | **missed** |

```sh
bench/compare.sh --server-cores 0-5 --client-cores 6-15 regions
bench/compare.sh --keys 100000 --rate 90000 unpipelined
bench/wide.sh idle
```

The rest were taken at commit b5265c7, unless they name another.

| measure | Waypoint | target | | command |
| --- | --- | --- | --- | --- |
| operations per CPU-second at 420,000 a second, tokens kept and dropped | 166,000 and 168,000; 164,000 to 176,000 | within 5% | met | `compare.sh --rate 420000 causality` (A) |
| peak, likewise | 491,000 and 693,000; 543,000 to 735,000 | within 5% | not resolved | the same |
| booking p99, likewise | 48 and 60 ms; 44 to 52 ms | within 5% | not shown: about 10% higher, inside the noise | the same |
| memory a key beyond key and value, 10 million of 100 B | 43.5 B resident, of which the node counts 38 B | 40 B | **missed** | `wide.sh --keys 10000000 footprint` (a busy machine, 6611fa3) |
| the same after as many overwrites of 10 to 240 B | 46.2 B | 48 B | met | the same |
| the same with one million keys | 98 B, and 105 B after overwrites | | **missed**: the Go heap takes about 60 MB at any size | `wide.sh footprint` (B, 982222e) |
| other keys' read p99: no hot key, one with half the reads, one with half the writes | 1.1, 2.0 and 1.4 ms | 2x | met, narrowly | `wide.sh hot` (A) |
| other keys' write p99, likewise | 1.2, 1.5 and 1.6 ms | 2x | met | the same |
| memory of all nine nodes when offered twice the peak | 2.3 GiB, rising to 2.5 and falling to 2.4 | levels off | met | `wide.sh --rate 500000 overload` (A) |

The `wide.sh` rows are single runs.

## Overload

Nine nodes on two cores of an 8-core AMD EPYC virtual machine, with `waypoint bench --keys 200000` on the other six. The peak is the highest rate that it could keep up. Each side ran three times in turn, for 15 s after 2 s of warm-up, at about commit b01357a and at 02fd721, which did not [turn sessions away](../../docs/operate/runbook.md#overload). The gate then allowed queues half as long as now, [for less throughput and a shorter tail](../decisions/speed/turning-sessions-away.md#a-queue-that-is-normal).

| offered twice the peak | nearest, peak 150,000 | without | direct, peak 420,000 | without |
| --- | --- | --- | --- | --- |
| operations a second, thousands | 164, 186, 184 | 157, 180, 156 | 383, 495, 438 | 463, 508, 388 |
| bookings aborted | 0 | 1,430, 2,011, 3,981 | 0 | 0 |
| booking p99, s | 0.68, 0.83, 1.28 | 21, 19, 20 | 0.20, 0.83, 0.57 | 10, 7.5, 13 |
| the same at the peak itself | 1.25, 0.37, 0.50 | 1.48, 1.86, 0.25 | 1.01, 0.77, 0.34 | 1.56, 0.60, 1.20 |

The target of 90% of the peak is met. That of twice the peak's p99 is met with direct routing, and **missed** in two runs of three with nearest.

When a second generator took the load from 70% of the peak to twice it for 8 s, bookings took up to 2.8 s at first. Their p99 was normal in the first second after, and nobody was turned away after 2 s. With direct routing that surge was served at only 70 to 85% of the peak.

On three four-core hosts, each with three nodes and a generator, 900,000 a second were offered through the nearest server. They did 309,000 to 420,000 with no abort, against 375,000 to 408,000 with 94 to 2,645 aborts. The worst generator's p99 was 0.8, 1.0 and 8.2 s, against 15 to 21 s.

## What the profile blames

Shares of all nine servers' CPU at 400,000 to 480,000 operations a second, from `perf record -g` on B at commit b5265c7:

| share | where |
| --- | --- |
| about 30% | the kernel: sockets, and waking nine processes on three cores |
| about 25% | answering reads; half of that is waiting for the table's memory |
| about 13% | settling entries into the table, on all three replicas |
| about 10% | decoding and storing a peer's entries |
| about 6% | the journal |

- **Work a core.** Writes are one operation in eleven, but take more CPU than reads, since three replicas each log, index, journal and settle them. No one function is over an eighth of the total.
- **The healthy tail.** At 70% of Valkey's peak the three cores are about three quarters busy, and a booking's 20 or so calls each queue for one. Both sides pay that alike.
- **Unpipelined clients.** The kernel takes 62%. Stock clients spread over all nine nodes, so few writes share a message, and a `WP.MGET` across groups is forwarded.
- **Changes of region** and **idle regions** were not profiled.

## Against the first version

The first version (1232811, tagged `first-version`) and commit 17ac1ed took turns on A, and every round is shown. Each was driven by its own generator and Go client with direct routing, so the gain includes theirs. The workload's mix is the same. No answer was wrong, no booking was aborted or shed, and under 0.6 s was stolen from any round.

| measure | `first-version` | 17ac1ed |
| --- | --- | --- |
| one region at 100,000 a second: booking p50, ms | 37, 35, 27 | 5.4, 7.3, 5.9 |
| booking p99, ms | 72, 73, 51 | 9.1, 12, 10 |
| the same, 5 s around a 2 s pause | 403, 62, 58 | 10, 14, 13 |
| operations per server CPU-second | 36,000, 36,000, 36,000 | 61,000, 53,000, 59,000 |
| one region: peak, operations a second | 91,000, 135,000, 158,000 | 777,000, 857,000, 857,000 |
| operations per server CPU-second there | 32,000, 48,000, 56,000 | 284,000, 293,000, 293,000 |
| six regions at 20,000 a second: booking p50, ms | 15, 14, 11 | 5.1, 4.8, 5.4 |
| booking p99, ms | 32, 30, 27 | 12, 15, 12 |
| the same, 5 s around a 2 s pause | 29, 27, 23 | 10, 9.3, 11 |
| operations per server CPU-second | 4,200, 4,300, 4,700 | 11,200, 11,700, 10,200 |

One region is nine nodes on three cores with 100,000 keys. Six regions are three nodes each, on six cores with 20,000 keys. The generator has the rest of 16 cores.

```sh
waypoint dev --regions 1 --nodes 9 &      # or --regions 6 --nodes 3; each side under taskset
B="--routing direct --keys 100000 --seed 7"
waypoint bench $B --duration 0s --rate 100000
B="$B --preload 0 --warmup 1s"            # 2s for six regions
GOGC=400 waypoint bench $B --rate 100000 --duration 5s
GOGC=400 waypoint bench $B --rate 100000 --duration 6s --fault 'at=2s pause us-east-1 for 2s'
waypoint bench peak $B --rate 600000 --duration 3s --timeout 2s   # first-version starts at 150000
```

## Commands

`bench/wide.sh commands` on B at commit b5265c7, one run. All calls enter through one node. Each cell is calls a second, and the p99 in ms. The stock client is valkey-go on one connection.

| read | Go client | stock, `WP.*` | stock, plain |
| --- | --- | --- | --- |
| 100 B, 1 caller | 5,900; 0.4 | 6,400; 0.3 | 5,000; 0.4 |
| 100 B, 64 callers | 131,000; 1.0 | 150,000; 1.1 | 59,000; 2.4 |
| 10 KB, 64 callers | 87,000; 1.9 | 97,000; 1.9 | 13,000; 38 |
| 1 MB, 4 callers | 990; 14 | 630; 21 | 710; 17 |
| snapshot of 10 keys, 64 callers | 39,000; 2.8 | 57,000; 2.0 | 2,800; 27 |
| snapshot of 100 | 10,000; 12 | 15,000; 8.9 | 1,600; 55 |
| snapshot of 1,000 | 680; 100 | 790; 92 | 500; 180 |

| write | Go client | stock, `WP.*` | stock, plain |
| --- | --- | --- | --- |
| 100 B, 1 caller | 3,400; 0.5 | 3,800; 0.5 | 2,500; 0.7 |
| 100 B, 64 callers | 73,000; 2.2 | 71,000; 2.2 | 5,700; 15 |
| 10 KB, 64 callers | 35,000; 5.8 | 35,000; 5.3 | 3,800; 95 |
| 1 MB, 4 callers | 230; 54 | 420; 22 | 270; 25 |
| delete, 64 callers | 89,000; 2.0 | 96,000; 2.1 | 3,100; 27 |

The command also prints values of 10 B, 1 KB and 100 KB. Plain writes and snapshots then ran one after another; [pipelines of them](../decisions/commands/plain-pipelines.md) are now several times faster.

| connections, one call in flight on each | `WP.GET` | `WP.SET` |
| --- | --- | --- |
| 10 | 36,000; 0.9 | 17,000; 1.7 |
| 100 | 55,000; 4.4 | 34,000; 6.9 |
| 1,000 | 29,000; 61 | 24,000; 69 |
| 10,000 | 16,000; 1,400 | 17,000; 1,500 |

When 10,000 connections all start at once on a node with one thread, calls wait their turn, and none was refused in four runs each of reads and writes.

`bench/wide.sh stock` runs `valkey-benchmark` with 50 connections to one node (B, commit b5265c7, requests a second):

| pipeline depth | `GET` | `SET` | `WP.GET` | `WP.SET` |
| --- | --- | --- | --- | --- |
| 1 | 37,000 | 21,000 | 55,000 | 37,000 |
| 16 | 228,000 | 43,000 | 203,000 | 118,000 |

## Atomic writes, TTLs and fills

`bench/compare.sh commands` at commit fde622c, on an idle machine like A. Three nodes share three cores, against a Valkey primary with two replicas and `WAIT 1` after each write. Values are 100 B. Each cell is the p50 of one caller in ms, and calls a second from 64 connections.

| operation | Waypoint | Valkey |
| --- | --- | --- |
| one write: `WP.SET`, against `SET` | 0.32; 37,000 | 0.30; 33,000 |
| `WP.ATOMIC` of 2 keys in one slot, against `MSET` | 0.52; 19,000 | 0.30; 31,000 |
| the same on any shards | 0.66; 15,000 | not possible |
| 10 keys in one slot | 0.61; 7,100 | 0.37; 21,000 |
| the same on any shards | 0.88; 5,600 | not possible |
| `MSET` of 2 keys in one slot | 0.88; 14,000 | 0.31; 30,000 |
| `MULTI` with two such `SET`s, each with `EXPIRE` | 0.87; 13,000 | 0.35; 24,000 |
| `EXPIRE` | 0.46; 31,000 | 0.32; 36,000 |
| `GETEX` | 0.49; 33,000 | 0.27; 34,000 |
| a miss and its fill: `WP.LOAD` and `WP.FILL` with `REV`, against `GET` and `SET` | 0.72; 16,000 | 0.41; 21,000 |
| rows a second: `waypoint fill`, against `valkey-cli --pipe` with no `WAIT` | 220,000 (161,000 to 246,000) | 183,000 (172,000 to 193,000) |

Invalidating a group is one delete.

An atomic write should take at most 2.5 times as long as one write. These are ratios of one caller's p50. The last four rows are from `waypoint bench wide --only '^go (Set|Atomic) '`, without and with `--direct`. There the nodes were on three four-core virtual machines and the client on a fourth, with TLS.

| setup | one write, ms | 2 keys | 10 keys |
| --- | --- | --- | --- |
| one machine, as above | 0.32 | 2.1 | 2.8: **missed** |
| three nodes, nearest routing | 4.8 | 2.0 | 2.1 |
| three nodes, direct | 5.1 | 2.2 | 2.2 |
| nine nodes, nearest | 8.3 | 2.2 | 2.4 |
| nine nodes, direct | 6.9 | 2.4 | 2.5 |

It takes three rounds between replicas, so expect 3 from a client on a node's own machine if the other replicas are far. Each key is written twice, so the ratio also grows with the keys when processors are the limit.

Other traffic should pay under 2% for the feature. Bookings did 1.2% less for each server CPU-second after the commit that added it, give or take 2, which [does not settle that](../decisions/commands/atomic-writes.md#what-it-costs).

## Bulk fills and export

`bench/fill.sh`: a million rows of 100 B and three nodes, on an idle machine like A unless it says otherwise. Figures are rows a second.

| measure | | commit | runs |
| --- | --- | --- | --- |
| `waypoint fill` (target 200,000: **missed**) | 165,000 (155,000 to 182,000) | fde622c | 7 |
| the same, with the nodes held to three cores | 193,000 (170,000 to 214,000) | fde622c | 7 |
| the same on the four virtual machines above, by `waypoint fleet` | 114,000 (112,000 to 115,000) | fde622c | 3 |
| `waypoint export` | 466,000 (419,000 to 531,000) | fca2da9 | 3 |
| the same on the four virtual machines | 172,000 (149,000 to 195,000) | fde622c | 3 |
| `waypoint import` of that file | 171,000 (169,000 to 179,000) | fca2da9 | 3 |

## Restart and catch-up

`bench/wide.sh footprint` on four cores of B, otherwise idle, at commit 982222e: the time until a node serves again, with one core and values of 100 B, each written twice on average. Its two peers serve meanwhile.

| keys | restart from its journal | catch-up from an empty disk |
| --- | --- | --- |
| 1 million | 3.2 s | 1.4 s |
| 10 million | 31 s | 13 s |

A restart replays every write since the journal was last compacted, at 1 to 2 µs each, whereas a peer sends only the latest values.

## What changing a cluster costs

Two regions 65 ms apart, 24 shards, 100,000 keys and 15,000 operations a second, with every answer checked. Nodes that join during a run have no added delay. Up to 18 nodes and the load shared 16 cores of an AMD EPYC virtual machine at commit 0b98a52, or five cores beside other work at de2fec2. Each figure is one run, and the worst p99 of its windows of 400 to 1,100 bookings, so it is rough.

```sh
taskset -c 0-15 go test ./test/membership -v -args -rate 15000 -keys 100000 -calm 10s
```

| change | on 16 cores: took | booking p99, before and during | on 5 cores: took | booking p99 |
| --- | --- | --- | --- | --- |
| 6 nodes grow to 12, and shrink back | 12 s and 5.9 s | 17 and 29 ms | 12 s and 15 s | 22 and 239 ms |
| a node is destroyed and rebuilt (`--dead-after 10s`), and its partner killed | 20 s | 19 and 21 ms | 17 s | 20 and 67 ms |
| 12 nodes restart in turn | 12 s | 17 and 19 ms | 12 s | 30 and 103 ms |
| the leader is killed during a move | 16 s | 15 and 21 ms | 16 s | 19 and 61 ms |
| a third region joins | 11 s | 15 and 15 ms | 13 s | 14 and 29 ms |
| it is retired | 2.6 s | 13 and 15 ms | 2.6 s | 18 and 17 ms |

No run had a wrong answer or an aborted booking. The aim is at most a doubling of the p99. On 16 cores every row meets it, with no refusal, but growth only just: two more runs rose 1.45 and 2.03 times. On five cores most rows **miss** it, and growing and shrinking had 0 to 19 refusals a run, whose cause is not known.

The rise on five cores comes from sharing them. Six more processes and their copies keep the machine 55 to 85% busy, where it was about 40%. Nodes then wait for a processor at each step of a booking, in the region that does not change too. So leave processors to spare before you grow, and watch [`waypoint_round_seconds`](../../docs/design.md#load). The [journal](../decisions/membership/placement.md#growth-on-few-cores) has the experiments.

## Stock clients around a paused node

| client | a call fails by default after | set | in cluster mode, all keys work again after |
| --- | --- | --- | --- |
| go-redis 9.24 | 10 s, or 20 s in cluster mode | `ReadTimeout`, and `ClusterStateReloadInterval: time.Second` | 2.1 s; by default, 56 s |
| rueidis 1.0 | 10 s | a deadline on the context | 1.2 s; by default, 15 s |
| ioredis 6.2 | **it hangs** | `commandTimeout`, and `slotsRefreshInterval: 1000` | 1.0 s |
| node-redis 6.4 | **it hangs** | `socket.socketTimeout`, and a shorter `pingInterval`; `commandOptions.timeout` does not help | it did not recover: make a new client |
| redis-py 7.4 | **it hangs** | `socket_timeout`; outside cluster mode also `retry`, whose default stretches 250 ms to 9 s | 0.7 s, with no error |
| Django's `RedisCache`, django-redis | **it hangs** | `socket_timeout`, or `SOCKET_TIMEOUT`, in `OPTIONS` | |

Outside cluster mode, none of them moves to another node. Waypoint's own clients do, and need no settings.

These times are from one run of `waypoint dev --regions 1 --nodes 3` on a busy 32-core machine. Each client was connected to the first node and set 30 keys in a loop, with timeouts of 250 ms, while `waypoint fault pause` held that node for 75 s.

## Stock clients on a node that is cut off

When a node has been cut off for 1.25 s, clients in cluster mode move their plain commands to other nodes. `WP.` commands get `TRYAGAIN` there, which moves no stock client.

| client | what the node tells it | moved, after the cut |
| --- | --- | --- |
| ioredis, redis-py | `CLUSTERDOWN` | 1.5 s, 1.7 s |
| go-redis | `READONLY` | 1.4 s |
| node-redis | `CLUSTERDOWN`, and it hangs up until the cut ends | 7.0 s |

The times are from `go test -tags node ./test/compat -v -run CutOff`, with six nodes on one machine.

## 658cfb8 in turn with cd69611

`bench/compare.sh --keys 300000 --client-cores 20-31 --rate 400000 --sides waypoint tail`, three turns on a quiet 32-core machine. Cells are the booking's p99 in ms.

| | healthy | a node paused | a node killed |
| --- | --- | --- | --- |
| cd69611 | 56, 36, 42 | 92, 69, 67 | 69, 60, 65 |
| 658cfb8 | 33, 34, 33 | 45, 66, 91 | 54, 71, 53 |
