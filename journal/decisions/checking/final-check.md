# Independent checks of the promises

- About: independent checks of the promises
- State: current
- Commit: 8deeef52
- Test: `TestMemoryStaysBoundedDuringACut`, `TestHalfSentCommandsShareABudget`, `TestParseCommandNamesTheFault`

The fault suite and the simulator were written with knowledge of the code, and some of their checks were changed after they failed. So the promises were checked three times from outside, and more briefly at [8210bf8](#a-short-check-at-8210bf8), [0a2adec](#a-short-check-at-0a2adec), [4960107](#a-short-check-at-4960107) and [658cfb8](#a-short-check-at-658cfb8). No failure was run again for a pass, and no limit was widened.

## The last full check

It covered **17ac1ed**, on one machine and on 24.

**No read missed its token's past, and no acknowledged write was lost. Over real TCP with a round trip of 215 ms, replicas took 1.4 to 2.3 s to converge, not 1 s.**

| promise | verdict | evidence |
| --- | --- | --- |
| 1. A write survives a crash, a wipe, a zone's loss, all processes killed | held | 716,117 acknowledged writes read back in every region; the suite; the simulator |
| 1. It survives one machine's loss of power, and all machines' with `--sync=always` | held | runs 5 and 6; the suite |
| 1. A node with an empty or old disk catches up before it counts or answers | held | wipes in runs 1 to 6; old disks in the suite and the simulator |
| 2. A read reflects its token's past; `MGET` is a snapshot; plain reads are fresh | held | 2,491,714 recorded calls; 143 million simulated reads |
| 2. A token is at most 128 bytes | held | the longest had 71 characters, with six regions |
| 2. A fill loses to a write that its miss did not see | held | the suite; the simulator; every recorded run |
| 3. Nothing aborts | held | every recorded run |
| 3. A read waits at most 100 ms | **broken, rarely** | 4 of 1,655,698 recorded reads, up to 118 ms |
| 3. A paused or dead node stalls only its own clients; a restart causes no storm | held | runs 1 to 6 for the first; the suite's crowd for the second |
| 3. A cut refuses only sessions that cross it | **broken** | [one session that stayed in its region](#a-refusal-within-one-region); 380 refusals of crossing sessions, over 1 s after healing |
| 4. Replicas converge within 1 s | **broken** on 24 machines | [all 11 healings](#slow-start-after-healing) with default TCP settings; 1 simulated schedule; held on one machine |
| 4. The same write wins everywhere | held | every recorded run |
| Clocks, expiry, eviction, full memory, spoiled, full and blocked disks, destroyed groups, bad input | held | the suite |

### Recorded runs

Each had 18 nodes, with `waypoint bench` beside the recorders. The benchmark had no wrong answer and no aborted booking in any run.

```sh
test/witness/one-machine.sh run-1                                              # SEED=15196, 22490, 21029
REGIONS=6 NODES=3 RATE=500 test/witness/one-machine.sh run-4 --sync=always     # SEED=27536
witness check --faults FILE *.record                                           # runs 5 to 9, with no slack
```

Runs 1 to 4 had 6 of an AMD EPYC virtual machine's 32 cores. During runs 1 to 3, the suite had 15 others and shared the disk, and the simulator had 10. Run 4 had the machine nearly to itself.

Runs 5 to 9 had 24 two-core virtual machines in the [six regions of a dev cluster](laboratory.md#dev-clusters), with TLS. In each region three served, and one made 500 recorded calls and 2,000 of the benchmark's operations a second. They ran Linux with BBR. Their traffic went through tunnels that used their own cores, and in runs 5 and 6 the median machine was 49 and 61% busy.

- In run 5, one machine was killed, two were paused, two wiped, two deprived of power and one cut off. Between those, `ap-southeast` was cut off for 10 s five times.
- In run 6, one machine lost power, one was wiped, and all 18 were frozen and then lost power. `/dev/shm` was emptied after each loss of power.
- Runs 6 to 9 had three such cuts each. Runs 7 to 9 were made to find why run 5 failed, and differ in the network's settings.

| run | commit | machines | settings | faults | calls | acknowledged writes | wrong or lost | reads over the limit | slowest, ms | keys differed after healing, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 17ac1ed | 1 | | 10 | 220,783 | 65,095 | 0 | **1** of 134,354 | 104 | 249 |
| 2 | 17ac1ed | 1 | | 10 | 227,511 | 66,798 | 0 | 0 of 145,642 | 96 | 239 |
| 3 | 17ac1ed | 1 | | 11 | 229,486 | 67,269 | 0 | 0 of 147,042 | 92 | 262 |
| 4 | 17ac1ed | 1 | `--sync=always` | 10 | 230,691 | 65,019 | 0 | 0 of 152,150 | 95 | 404 |
| 5 | 17ac1ed | 24 | MTU 60,000 | 13 | 633,527 | 180,061 | 0 | 0 of 432,596 | 94 | **1,833, 1,663, 1,681, 2,332, 2,080** |
| 6 | 17ac1ed | 24 | MTU 60,000, `--sync=always` | 6 | 350,253 | 98,953 | 0 | 0 of 235,120 | 93 | **2,019, 1,421, 1,935** |
| 7 | 17ac1ed | 24 | MTU 60,000, 8 MiB receive buffers | 3 | 203,025 | 58,536 | 0 | 0 of 138,292 | 92 | 765, 824, 896 |
| 8 | 17ac1ed | 24 | MTU 1,500 | 3 | 198,034 | 57,136 | 0 | **3** of 135,065 | 118 | **1,660, 1,457, 1,701** |
| 9 | 17ac1ed | 24 | MTU 1,500, 8 MiB receive buffers | 3 | 198,404 | 57,250 | 0 | 0 of 135,437 | 92 | **1,580, 1,484, 1,488** |

All four slow reads were refusals that came late, while a healed region caught up. The slowest was on a machine whose sockets were being sampled just then.

The checker can fail. One call in run 1's record was changed in each of four ways: a write lost, a stale value, a read of 101 ms and a key that did not converge. Each broke the right promise.

### Slow start after healing

A cut of over 3 s ends the links, so its backlog crosses new connections. Here that was about 770 KB on each. `ss -ti` on the links between `ap-southeast` and `us-east` showed where the time went.

| step | ends, after healing | evidence |
| --- | --- | --- |
| the next dial, and the handshakes of TCP and TLS | about 0.5 s | the backlog is queued by then |
| the backlog, with an MTU of 1,500 | about 1.8 s | The congestion window starts at 10 packets, and at most doubles in a round trip. |
| the backlog, with an MTU of 60,000 | about 1.8 s | The receive window stays at 83 KB for three round trips. |

The first guess was the receive window alone. A default of 8 MiB in `net.ipv4.tcp_rmem` did pass with huge packets (run 7), but **hardly helps with ordinary ones** (run 9). The time followed the distance: `ap-northeast`, 70 ms away, last differed within 0.75 s, and `eu-central`, 155 ms away, at 0.9 to 1.5 s.

No test on one machine shows this. The dev cluster's network has no slow start, and `PacketsDropped` has no delay. So the stated bound of 14 MB holds only there; these backlogs were about 2.3 MB from one trio to another. Sessions that crossed the cut were refused until it had converged.

### The moment of healing

Each server in `ap-southeast` exchanged a UDP probe with one in every other region, every 10 ms. The first probes to pass on those 30 paths were sent within 34 to 71 ms of each other, and once within 223 ms. The table counts from the last of them to the start of the last read that differed, so its figures are lower bounds. Clocks were aligned by the middle of the quickest round trips.

A new session read one node of each region every 50 ms. In every run, all nodes had been seen to agree within 2.7 s of the first probe, and in run 7 within 1.3 s. `witness check` gives all doubt to the cluster, and so reported 2,171, 1,743, 715, 1,646 and 1,423 ms for runs 5 to 9.

**The witness's alignment by pings works on separate hosts.** In run 5 it put the clocks up to 19 ms apart, within 0.1 ms of what the probes gave. For run 6 one recorder's clock was set back by 700 ms, and both put it 709 ms behind. Its doubt is the one-way delay, ± 107 ms at the farthest. It raised no false alarm.

### A refusal within one region

In run 5, 1.6 s after the third healing, a session that had never left `ap-southeast` got `TRYAGAIN` for a `WP.MGET` after 89 ms. Another node answered its retry. The benchmark had one refusal there in the same tenth of a second.

For about 110 ms, most of such sessions' reads of several keys waited, on all three nodes, as did a new session's. Their single reads and writes took under 8 ms, so the nodes were running. **The cause was not found.** It may be that a snapshot's view is raised to a time that another shard's seat, still taking its backlog, has not reached.

### The fault suite

`go test ./test/faults -long -timeout 25m` took 820 s, and **all 33 tests passed**, with none skipped. It checked 1,095,950 operations and timed 562,263 calls, and excused none for a stall. The slowest read took 78 ms, and the slowest convergence 475 ms.

### The simulator

```sh
go run ./internal/sim/cmd/simulate -seed 70000000 -n 600000 -failures 50
```

**4 of 600,000 schedules failed.**

| seeds | what happened | cause |
| --- | --- | --- |
| 70576303 | A new session missed an acknowledged write of another region, at the 1 s deadline. It is reported as a false miss, but is late convergence: a copy of the simulator that reads 100 ms later passes. | Logs of one byte force copies. The seat whose plane carries the backlog left its copy to a peer that was ahead, and asked that peer only 400 ms later. The peer was stale too, since its own plane stood by, so a second copy had to cross the 205 ms round trip. Promise 4 allows longer for copies. |
| 70002659, 70113091, 70163075 | A plain delete got `TRYAGAIN` after healing. | All have 4 ms links and the 50 ms write deadline that only the simulator uses, like [three earlier seeds](simulator.md#failures-that-the-checks-asked-for). They were not traced further. |

### Not checked

- Packet loss together with wide-area delay, congestion control other than BBR, and real hardware. Every machine was virtual, and every loss of power simulated, without a reboot.
- On several machines: cuts in one direction, cuts of over 10 s, a node that is out at a healing, old disks, and the backlog below which 1 s does hold.
- The promises at the load and size of [Scale](../../measurements/figures-on-sixty-machines.md). The recorded runs had 18 nodes, and about 15,000 operations a second at most.
- The backlog table of promise 4, the speed figures and the sizing.
- Changes of membership, key rotation, stock clients and the Node.js client, which have their own tests; and the suite under the race detector.

## The second check

It began on 9d99644, where the simulator showed three faults, and was repeated on **932e01e**, which fixed them. Seven recorded runs, on one machine and on 15, made 2.4 million calls, and nothing was wrong or lost. Keys differed for at most 553 ms after healing, with regions at most 120 ms apart on the 15 machines.

The 100 ms were often missed, mostly by late refusals. At 932e01e, 2 reads in 137,000 took up to 119 ms, and with `--sync=always` on one disk, 158 in 138,000 took up to 146 ms. On 15 machines, none of 573,000 took over 97 ms.

The long suite passed 31 of 32 tests on each commit. At 9d99644, one `WP.MGET` in the 120 s cut took 159 ms, for no known cause. At 932e01e, `TestMemoryStaysBoundedDuringACut` got `OOM`, since [memory that logs had borrowed](simulator.md#memory-that-logs-have-borrowed) counted against the write limit.

At 9d99644, 21 of 700,500 simulated schedules failed, so the 400 that CI runs would seldom show one.

| seeds | what happened | cause |
| --- | --- | --- |
| 10 | One node is out, and a healthy one refuses a read. | `SendBacklog` dropped a request for the lost node's last entries before `Flush` had answered it. |
| 6 | The same, or a write. | In long rounds, no second copy replaced one that went to a node which is heard from but cannot hear. |
| 2 | A new session reads an old value, 1 s after the nodes are ready. | While its plane stood by, a seat ignored the peer that said its log was too short. |
| 3 | A fill with no rival is withdrawn. | [Found later](../commands/safe-fill.md#fills-that-were-dropped-with-no-rival). |

With the first three fixed, about 460,000 more gave one failure, a read of 100.004 ms. A directed schedule for long rounds had one of 102 ms.

One test had been changed after failing: simulated shortages of processors were made to end at healing. That hid no fault that could be found in 34,000 seeds, but left recovery unchecked in rounds, and has been undone.

### A false alarm

As recorded, the three runs on 15 machines **failed** promise 2, with 134, 155 and 73 violations. Those that were examined were misses, explained only by a delete that seemed to begin over 100 ms after the read had ended.

`--skew 100ms` had been a guess. Tokens pass between recorders without the cache, and the quickest in each direction put the clocks up to 190 ms apart. With each record shifted by its offset, no violation was left, nor with `--skew 15ms`. `witness check` now [works out the offsets itself](checking-from-many-hosts.md#comparing-the-hosts-clocks).

## The first check

It covered **b5265c7**, on one machine, with the suite and a throwaway checker that made 3.9 million calls through 709 fault actions. Nothing was wrong or lost, and replicas converged within 295 ms. The 100 ms were missed by about 5 ms twice: by 2 of 1.6 million reads, and by the crowd test on two cores under the race detector.

It could cut no power and had no second machine, which led to [`test/witness`](checking-from-many-hosts.md). It also found that a blocked disk silences its node, and that `DBSIZE` counts expired keys until they are swept.

It reread eleven changes to tests that had failed. Seven were as strict or nearly so. These were not:

| change | outcome |
| --- | --- |
| TLS: a 2 MB value shrunk to 40 KB | It is 2 MB again, and passes. |
| A token 5 s ahead may get `TRYAGAIN` | It matches the protocol: only the far future gets `BADTOKEN`. |
| Simulator: no `LOST` is owed once time has turned back | The promise was narrowed, until [eras](../restarts/eras.md) removed the exemption. |
| Simulator: the other direction of a one-way cut ends within 300 ms, not 1 s | The fault became milder after three seeds failed. That was [later taken back](simulator.md#a-second-long-run). |

## A short check at 8210bf8

`test/witness/one-machine.sh` ran three times with its defaults: 18 nodes in three regions for 90 s, on 32 shared cores. In each, a node or a zone was killed, wiped, paused, cut off and given an old disk; a region was cut off twice; and every process was killed. There were no other runs.

**All four promises held in all three.** No acknowledged write was lost, no value was wrong, no call aborted, only victims and sessions that crossed a cut were refused, and all regions ended the same. No call was excused for a stall. The longest token had 115 characters.

| commit | `SEED` | faults | calls | acknowledged writes | reads over 100 ms | slowest, ms | allowed refusals | keys differed after healing, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0543466 | 14937 | 9 | 207,019 | 63,712 | 0 of 127,287 | 92 | 9,264 | 146 |
| 0543466 | 18922 | 8 | 204,150 | 63,010 | 0 of 124,844 | 94 | 10,435 | 127 |
| 8210bf8 | 20846 | 8 | 168,685 | 49,994 | 0 of 105,195 | 97 | 8,366 | 135 |

The benchmark beside them had no wrong answer and no aborted booking. Its booking p99 was about 11 s, since the script takes 12 to 13 s to kill every node and restart them one by one.

**Not checked:** real links, and so the slow convergence found above; large backlogs; one-way cuts; power loss; wrong clocks; six regions; full memory; destroyed groups; retiring a region; atomic writes; restart storms; peak load. The fault suite and the simulator were not run, and the simulator has [failures that are still open](a-million-schedules.md#open).

Changes to tests were reread, but not run:

| change | verdict |
| --- | --- |
| `TestHalfSentCommandsShareABudget` | Stricter: it checks both outcomes. |
| `TestParseCommandNamesTheFault` | As strict: its count follows the new limit. |
| `TestRecoverTwoReplicasGone`, `TestRecoverAllReplicasWiped` | They require exactly the documented misses, and allow `LOST` only from lost shards. |
| `scripts/test` | No limit changed, and the fault suite's nodes never had the race detector. Its clients now lack it too, and fewer tests run at once. |
| `TestASalvageOutlastsTheSourceOfACopy`, on real processes | **Weaker**, though its misses are documented. It no longer sees any orphan survive, so it may pass with no salvage. |
| Simulator: `BUSY` past 95% of memory | **Wider than the docs.** Once any node has passed 95%, it is excused on every node for the rest of the run, except for calls that must succeed. |
| Simulator: a full node need not settle after a retirement | **Wider than the docs.** It excuses all of that node's unsettled writes. A later check requires that nothing stays on disk, but none that they settle. |
| `flooder.send` | It retries a documented `BADID`, but takes the node's word that the TTL had ended. |
| `FuzzDamage` | **Weaker.** A schedule now ends, and passes, after 24 MiB of messages and journal. It only ever failed on panics, but the growth without end that a forged time causes was not fixed. It [since has been](a-million-schedules.md), and the cap is gone. |

## A short check at 0a2adec

It followed compression, scopes, reads on several cores, parallel replay and the repair queue. Each run had 16 cores and a network namespace of its own.

**On a quiet machine, all four promises held.** No acknowledged write was lost, no value was wrong, no call aborted, only victims and sessions that crossed a cut were refused, and all regions ended the same. No call was excused for a stall.

| run | `SEED` | seconds | faults | calls | acknowledged writes | reads over 100 ms | slowest, ms | keys differed after healing, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `one-machine.sh` | 23818 | 150 | 14 | 491,224 | 216,205 | 0 of 228,929 | 94 | 130 |
| `relays.sh` | 4022 | 150 | 27 | 363,265 | 157,881 | 0 of 182,590 | 92 | 11 |
| `one-machine.sh`, six nodes of four threads | 13622 | 45 | 2 | 295,113 | 134,725 | 0 of 137,614 | 89 | 111 |

- **Compression is reached.** The witness pads values with up to 299 dots. One node's journal had 466 runs of 60 dots, and none of 140 or 200.
- **Threads and parallel replay are not, as the scripts stand.** Their load leaves a node on one thread, and their journals earn one arena. So the third run was built with `-overlay`, which set `spareLoad` to 0, `arenaJournalBytes` to 16 KiB, `arenaLimitBytes` to 16 MiB and `stretchBytes` to 64 KiB. Every node was killed and replayed its journal, and a region was cut off.
- **The witness has no scopes.** `waypoint bench --verify --scoped --values json` ran 348,000 operations on 18 nodes through a pause, a kill, a wipe and a cut. It had no wrong answer, no aborted booking, and 0 bad keys of 14,715. All 98 refusals followed a change of region, in the cut. It does not check the two time limits.
- `relays.sh` still excuses the machine of a paused relay, which the guarantees no longer do. Its record also passes without that excuse for the four faults that touched only a relay.
- In the first run, a booking's median was 9 ms before the first cut, and 20 to 35 ms between later faults. The likely cause was [rounds that never ended](../speed/rounds-that-never-ended.md).

**On a crowded machine, promise 3's limits were missed.** The four runs were repeated, shorter, beside other work that took the load to 45 on 32 cores (`SEED` 9486, 10060 and 26329). In 506,552 calls and 27 faults nothing was wrong, lost or aborted, and keys agreed within 148 ms of healing. But 161 of 238,216 reads took over 100 ms, and up to 174, and one refusal had no excuse. The recorders stalled too. The load is the likely cause, but those reads were not traced.

The witness does not check TTLs, eviction, loss of power, overload, messages' IDs or large backlogs.

### Tests changed since efb7cf6

No time limit or seed in `test/faults` or `test/witness` changed, nor any rule in the simulator's `oracle` package.

| change | verdict |
| --- | --- |
| Fault tests write noise in place of one letter | As strict: the sizes are the same, and now do not compress. So memory limits are mostly checked on such values. |
| Plain writes may get `MASTERDOWN` | As documented. Commands with a token still may not. |
| `TestWhatDependsOnAGoneRegionIsNeverShown`; two stories with `overlookCuts` | The same assertions, on a narrower cut or with the refusal across a cut turned off. |
| `TestAWriteIsNotTakenAcrossACut` | **Looser** for a healthy hop: 29 or 72 ms, from 5. Its refusals are checked 50 ms sooner. |
| `TestHonestWritesAreNotHeld`, and a setup step beside it | **Looser.** A moved session reads first, and the step has a read's whole limit. |
| The simulator with scopes | **Looser** there alone: 2 s more for far reads, more refusals in cuts, and misses or `LOST` for a lost region's scopes. |
| The simulator's values and moves | Stricter: every byte is compared. Two moves in five are now drains, so old seeds give other schedules. |
| `TestCopiesFollowTheLoad` | **Weaker.** It reads the rate that was set, and no longer spends it. |
| The browser's story | **Looser.** A cookie may live over 5 s. |
| `TestASealBehindTheHorizonHangsNoSnapshot` | Stricter: it tolerates no violation. |
| `TestDistantServerIsNotSilent` | The same limit. Its fake no longer charges `WP.WAITS` a trip. |

## A short check at 4960107

The witness now uses scopes. Each run had 16 quiet cores, and none was repeated.

**Promises 1, 2 and 4 held, and no call aborted. Promise 3 was broken: 13 reads were refused with no fault to excuse them.** No read within its own region took over 92 ms, and no call was excused for a stall.

| run | `SEED` | faults | calls | acknowledged writes | wrong or lost | refusals with no excuse | keys differed after healing, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `one-machine.sh`, 105 s | 18524 | 9 | 487,637 | 222,519 | 0 | **9** | 143 |
| `relays.sh`, 105 s | 10643 | 17 | 503,118 | 218,187 | 0 | 0 | 70 |
| six nodes of four threads, as above, 45 s | 17807 | 3 | 245,040 | 111,375 | 0 | **2** | 96 |
| one node at a time loses power, 80 s | 26591 | 12 | 449,150 | 204,260 | 0 | **1** | no cut |
| from one node to all nine do, with `--sync=always`, 80 s | 12337 | 11 | 319,150 | 138,118 | 0 | **1** | no cut |

For the last two, each node had an ext4 image that was shut down without a flush, and `waypoint bench` used a stock client. In all five, and in a run of its own with `--scoped` and four faults, it had no wrong answer and no aborted booking.

### Snapshots across scopes that starve

Twelve of the refusals were of a `WP.MGET` with keys of a far scope, after the full 2 s. All read the witness's chain, whose keys are rewritten every few milliseconds, one time in four atomically. Six came 7 s or more after the first run's last fault:

| `WP.MGET` with scoped keys, from 86 s on | calls | p50, ms | p99, ms | refused |
| --- | --- | --- | --- | --- |
| of a chain | 552 | 72 | 1,855 | 6 |
| of other keys | 4,839 | 71 | 244 | 0 |

The slow ones mostly took whole numbers of round trips, from 7 to 28, and `relays.sh`, whose regions are no distance apart, had no such refusal. A later trace showed why. A busy key's version may be ahead of the clock, so its shard asks for a later time. The snapshot then waits a trip for its far part, and begins again at a new view, which has another such version. That has since been [fixed](../protocol/scopes.md#a-snapshot-that-never-ended).

### One plain read after another region's restart

The thirteenth was a plain `MGET` in `us-east` of unscoped keys that `eu-west` writes. It was refused after 91 ms, half a second after all of `eu-west` had come back from a loss of power. It was not traced.

**Not checked:** real links, large backlogs, one-way cuts, wrong clocks, TTLs, eviction, full memory, overload, destroyed groups, a whole region's old disks, messages' IDs and browsers.

### Tests changed since 7cab15d

These were read, and not run. No time limit, memory limit or seed in `test/faults` changed.

| change | verdict |
| --- | --- |
| The witness's scopes | As strict for calls with no far key, in sessions that have had none. A far read may take 2.1 s, however near its scope, so only its refusal showed the starving above. |
| The simulator's deadline for converging | **Looser** by up to 0.5 s, with cause, but wider than the cause: a late write moves it, and so does any late call or a node that is slow to be ready. |
| Blocks of ports | As strict. |
| The browser's stories | Stricter: they compare tokens, and bound headers. **Looser** in that a burst's cookies may take ten responses to merge, not one, and 150 overlapping writes must now end in a 400. Both follow the [design](../clients/cookies.md). |
| `rawresp` reads 4 KiB at a time, not 64 | No assertion changed, but the test of thousands of connections has a lighter client, which is part of its gain. |
| Restores, `MASTERDOWN`, a visitor's write, the fake's `WP.WAITS` | Stricter. |

## A short check at 658cfb8

Four of those runs were made once each, after the fixes for snapshots across scopes. **All four promises held:** nothing was wrong, lost or aborted, every refusal had its fault, and no call was excused for a stall.

| run | `SEED` | faults | calls | acknowledged writes | slowest read in its region, ms | slowest with far keys, ms | keys differed after healing, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `one-machine.sh`, 105 s | 23724 | 11 | 513,756 | 234,434 | 89 | 848 | 134 |
| `relays.sh`, 105 s | 10574 | 17 | 541,946 | 243,195 | 89 | 122 | 0 |
| six nodes of four threads, 45 s | 13288 | 3 | 269,665 | 127,936 | 89 | 394 | 87 |
| losses of power with `--sync=always`, 80 s | 12337 | 12 | 339,089 | 145,963 | 92 | 629 | no cut |

The benchmark had no wrong answer and no aborted booking, beside these or with `--scoped`. The last run had the seed of the [refused plain read](#one-plain-read-after-another-regions-restart). That did not recur, but its cause is still unknown. Loss of power with the default `--sync` was not checked, nor anything that the last check left out.

Changes to tests since 4960107 were read, and not run:

| change | verdict |
| --- | --- |
| `TestLargeReadsHoldUpNoSmallOne` | The same load and limit, and a fair comparison now. **Narrower:** its balancer hides the map, so no client routes directly or changes servers. That hop is also in both medians, so twice as long allows a little more. |
| The simulator's deadline for converging; the test of a stuttering replica | Stricter. Only a late write moves the deadline, and both slowdowns are checked. |
| `TestACopyKeepsToItsRate` | As strict: the same tolerance at half the rate, and a second case. It sets `Backlog` by hand, and no test asserts when a replica sets it. |

## Refusals, tried again on three cores

All processes of a run shared three cores of a busy machine, and one disk. No run had a wrong answer.

| case | run | outcome |
| --- | --- | --- |
| `--sync=always` on 18 nodes | 3,000 bookings' operations a second for 20 s; 20,000 for 12 s | No refusal, and the slowest reads took 41 and 77 ms. The witness's pipelines over atomic writes were not run. `TestSlowSyncsRefuseNoRead` and `TestANodeThatIsShortOfProcessorsAnswersReadsInTime` are still expected to fail. |
| A region grows and shrinks | twice, at 15,000 a second | 7 and 0 refusals while it grew, 0 and 16 while it shrank. They were not traced. `TestANodeWhoseMapIsLateServesWhileItsRegionShrinks` shows one way to them. |
| A compaction ends | three nodes, 30,000 a second for 40 s | Each compacted 500 to 580 MB. Nothing was refused, and the slowest read took 11 ms, so no test shows it. |
| A read after another region's restart | the simulator, then real processes | [Reproduced](../../bugs/recovery/a-region-that-returns-in-parts.md), with a cause that fits. |
