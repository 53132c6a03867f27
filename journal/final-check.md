# Independent checks of the promises

The fault suite and the simulator were written with knowledge of the code, and some of their checks were changed after they failed. So the promises were checked twice from outside. No failure was run again for a pass, and no limit was widened.

## The final check

It began on commit 9d99644, where the simulator showed three faults. They were fixed in **932e01e**, and everything but the long fault suite was then run on that commit too.

**No read missed its token's past, and no acknowledged write was lost. The 100 ms limit is not always kept.**

| promise | verdict at 932e01e | evidence |
| --- | --- | --- |
| 1. A write survives a crash, a wipe, a zone's loss, all processes killed | held | the simulator, every recorded run; the suite |
| 1. It survives one machine's loss of power, and all machines' with `--sync=always` | held | runs 6 and 7 |
| 2. A read reflects its token's past; `MGET` is a snapshot; plain reads are fresh | held | the simulator, every recorded run; on several machines, only after [their clocks were aligned](#a-false-alarm) |
| 2. A token is at most 128 bytes | held | the longest had 71 characters, with six regions |
| 2. A fill loses to a write that its miss did not see | held | but a rare seed drops a fill that had no rival |
| 3. Nothing aborts | held | every recorded run |
| 3. A read waits at most 100 ms | **broken** | 160 reads in runs 3 and 4, up to 146 ms; the simulator, in rounds; at 9d99644, the suite |
| 3. A fault refuses only its own clients, or sessions that cross a cut | held | every recorded run; broken in the simulator before the fixes |
| 4. Replicas converge within 1 s | held | at most 553 ms; broken in the simulator before the fixes |
| 4. The same write wins everywhere | held | every recorded run |
| Clocks, expiry, eviction, full memory, spoiled, full and blocked disks, destroyed groups, bad input | held at 9d99644 | the suite |

### The fault suite

`go test ./test/faults -long -timeout 25m` ran at 9d99644 on 16 of an AMD EPYC virtual machine's 32 cores, while other checks used the rest. It took 856 s, checked 1,085,934 operations and timed 555,676 calls.

**31 of 32 tests passed**, and none was skipped. In `TestCut/a_region_for_120_s`, one `WP.MGET` inside the cut region was answered rightly after 159 ms, with no stall measured. Its cause is unknown; that test's next slowest read took 18 ms.

### Recorded runs

Each had 18 nodes, with `waypoint bench` beside the recorders. Runs 1 to 4 had six cores of that machine each.

```sh
test/witness/one-machine.sh /tmp/1                                             # SEED=9159, then 29405
REGIONS=6 NODES=3 RATE=500 test/witness/one-machine.sh /tmp/2 --sync=always    # SEED=6208, then 6233
witness check --skew 100ms --slack 10ms --recovery 5s --faults FILE *.record   # runs 5 to 7
```

Runs 5 to 7 had 15 four-core virtual machines in three regions, 65 to 120 ms apart, with TLS. Nine served and six recorded.

- In runs 5 and 6, one machine after another was killed, paused, wiped, deprived of power and cut off. Then a region was cut off for 10 s, and another one way for 5 s.
- In run 7, one machine lost power, and then all nine did, twice. Their nodes were frozen together first, since power could only be cut one machine at a time.

| run | commit | machines | `sync` | faults | calls | acknowledged writes | wrong or lost | reads over the limit | slowest, ms | keys differed after healing, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 9d99644 | 1 | background | 12 | 222,814 | 65,458 | 0 | **1** of 140,711 | 100.2 | 161 |
| 2 | 9d99644 | 1 | always | 10 | 199,001 | 55,225 | 0 | **104** of 124,536 | 150 | 472 |
| 3 | 932e01e | 1 | background | 8 | 213,768 | 63,678 | 0 | **2** of 136,948 | 119 | 256 |
| 4 | 932e01e | 1 | always | 10 | 210,059 | 58,400 | 0 | **158** of 138,253 | 146 | 484 |
| 5 | 9d99644 | 15 | background | 7 | 644,051 | 187,212 | 0 | **1** of 429,779 | 116 | 433 |
| 6 | 932e01e | 15 | background | 7 | 563,002 | 164,365 | 0 | 0 of 373,806 | 96 | 553 |
| 7 | 932e01e | 15 | always | 3 | 336,516 | 95,570 | 0 | 0 of 198,750 | 36 | 0 |

Of the slow reads that were looked at, all but one were refusals that came late. A node gives up after 88 ms, which leaves 12 for the reply. The median refusal took 91 ms in run 1 and 95 in run 2, where 18 nodes synced to one disk before each answer.

The benchmark had no wrong answer in any run. In runs 5 and 6, about 815 of its visibility probes were not seen in time. They were not matched to the cuts one by one.

### A false alarm

As recorded, runs 5 to 7 **failed** promise 2, with 134, 155 and 73 violations. Those that were examined were misses, explained only by a delete that seemed to begin over 100 ms after the read had ended.

`--skew 100ms` had been a guess. Tokens pass between recorders without the cache, and some were used 174 ms before they were received. The quickest token in each direction put the clocks up to 190 ms apart.

Each record was then shifted by its offset, and checked with the same settings. No violation was left, nor with `--skew 15ms`. The table has these figures. `witness check` now [works out the offsets itself](checking-from-many-hosts.md#comparing-the-hosts-clocks).

### The simulator

```sh
go run ./internal/sim/cmd/simulate -seed 5000000 -n 700500 -failures 100
```

**At 9d99644, 21 of 700,500 seeds failed**, so the 400 that CI runs would seldom show one. Each of the first three causes was one line.

| seeds | example | what happened | cause |
| --- | --- | --- | --- |
| 10 | 5317927 | One node is out, and a healthy one refuses a read. | A seat asks its peer once for the lost node's last entries. `SendBacklog` drops that request as served before `Flush` has answered it. The simulator calls it before every flush, and a real node only while it has a backlog. |
| 6 | 5300504 | The same, or a write. | In rounds longer than a heartbeat, `overdue` never sends a second copy to replace one that went to a node which is heard from but cannot hear. |
| 2 | 5028196 | A new session reads an old value, 1 s after the nodes are ready. | While its plane stands by, a seat ignores the peer that says its log is too short (`copyFor`). |
| 3 | 5046361 | A fill with no rival is withdrawn, so the key is a miss. | Not found. In the two that were read, the fill followed a plain delete whose version was over 60 ms older than its stamp. |

With the fixes, those 18 seeds pass, and so did 300,000 fresh ones from 12,000,000, and 59,717 more of `outage` alone. Of another 100,000, seed 8022356 failed with a read of 100.004 ms. **That seed and the three fills still fail.**

The directed schedule for long rounds runs 3 timings in CI. With `-story-seeds 20`, 2 of its 40 runs failed at 9d99644: one read took 102 ms, and a healthy node refused another. At 932e01e, the slow read remains.

### A test that was changed after failing

Simulated machines that are short of processors once stayed so after healing. Seed 97 then missed a write's deadline of 50 ms, and the shortage was made to end at healing, in `chaos` and `disaster`. The first form was never committed.

**The change hides no fault that could be found, but the test is weaker than it need be.** The reason is sound: 50 ms is a tuning that only the simulator has, and `outage` and `partition` keep the shortage, with the real 88 ms. But recovery from crashes is now never checked in rounds. With the shortage kept on in a copy, seed 97 passed, and so did all but 2 of 34,000 seeds; those two fail without it too. Of 40 long-round timings, one more failed, with a read of 110 ms that began before the healing. So the exception could go. These trials were at 9d99644. The exception has since been removed.

### Not checked

- Packet loss together with wide-area delay, and real hardware: every machine was virtual, and every loss of power simulated.
- The promises at the load and size of [Scale](../docs/scale.md). The recorded runs had 18 nodes, and under 15,000 operations a second.
- What the second copies of 932e01e cost an overloaded cluster.
- The backlog bound of promise 4, the speed figures and the sizing.
- Changes of membership, key rotation, stock clients and the Node.js client, which have their own tests; and the suite under the race detector.

## The earlier check

It covered **b5265c7**, on one machine, with the suite and a throwaway checker that made 3.9 million calls through 709 fault actions. Nothing was wrong or lost, and replicas converged within 295 ms. The 100 ms were missed by about 5 ms twice: by 2 of 1.6 million reads, and by the crowd test on two cores under the race detector.

It could cut no power and had no second machine, which led to [`test/witness`](checking-from-many-hosts.md). It also found that a blocked disk silences its node, and that `DBSIZE` counts expired keys until they are swept.

It reread eleven changes to tests that had failed. Seven were as strict or nearly so. These were not:

| change | outcome |
| --- | --- |
| TLS: a 2 MB value shrunk to 40 KB | It is 2 MB again, and passes. |
| A token 5 s ahead may get `TRYAGAIN` | It matches the protocol: only the far future gets `BADTOKEN`. |
| Simulator: no `LOST` is owed once time has turned back | The promise was narrowed. |
| Simulator: the other direction of a one-way cut ends within 300 ms, not 1 s | The fault became milder after three seeds failed. If that direction lives longer, moving sessions may be refused beyond the cut's first second. |

## The long suite at 932e01e

It ran once on 32 otherwise idle cores, and 31 of 32 tests passed, the cut of 120 s among them. `TestMemoryStaysBoundedDuringACut` got `OOM` 0.4 s into its cut. By reading, logs had borrowed free memory just before the cut lowered the write limit, and counted against it until they were trimmed. Borrowed memory no longer counts. After that change only the memory tests and the simulator's quick set were run, not this whole check.
