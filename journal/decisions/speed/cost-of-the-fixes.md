# What the fixes since 4eca8de cost

- About: what durability cost
- State: open
- Commit: e3870395

## The problem

After the fixes for durability, fills and memory, nine nodes on three cores did 12% less work for each CPU-second than at 4eca8de, and a booking's p99 was half as long again. We wanted each fix's own cost, and to win it back without weakening any. **We found most of the cost and won back little of it.**

## Taking things out

One binary had a switch for each row. Three clusters ran at once on a 32-core machine with one disk, each on three cores with 300,000 keys, for 3 s a run. Cells are the median of three rounds and the range. The host took processors away in the first round, so work and counts are steady and tails are not. Syncs and held reads are totals for a cluster.

| | thousand operations per CPU-second at 400,000 a second | syncs there | booking p99 at 200,000 with a node paused, ms | reads held there |
| --- | --- | --- | --- | --- |
| 4eca8de | 160 (155–170) | | 29 (15–30) | |
| with the fixes | 139 (136–151) | 154 (93–576) | 43 (30–61) | 586 (556–725) |
| no wait for the third replica or the disk (unsafe) | 137 (136–149) | 42 (39–54) | 24 (18–32) | 0 |
| that, and entries to one peer at once (unsafe) | 150 (149–152) | 45 (43–47) | 25 (20–33) | 0 |
| no histories in settled records (unsafe) | 139 (136–142) | | 39 (31–42) | |
| **sync after 8 ms, not 2** | 138 (137–139) | 47 (41–47) | 41 (33–53) | 619 (542–649) |
| **any sync secures reads** | 138 (138–140) | | 42 (40–58) | 19 (16–114) |
| a sync that skips the manifest and `fadvise` | 138 (138–139) | | 38 (35–60) | |
| the last two, and `fdatasync` over zeros written ahead | 140 (139–141) | | 30 (27–36) | 0 (0–12) |
| no new entries to a peer until it acknowledges the last | 143 (141–152) | 1,075 (964–1,122) | 46 (41–52) | |
| no yield before a flush | 139 (137–140) | | 41 (33–43) | |

- **Sending to both peers costs about 13 thousand.** It doubles a batch's messages, and each peer journals with a system call before it answers. Waiting for the answers costs no CPU.
- **The wait for the disk is the paused tail.** A sync took 1.1 to 1.9 ms, and a write waits out the one under way before its own.
- **About 10 thousand more were not isolated.** Appending with `write` in place of shared memory is 3 to 6% of the profile, and was 1%. Journalled watermarks, admission and the reclaim on each tick had no switch. None stood out in a profile.

## What was kept

| change | its own gain |
| --- | --- |
| A reply waits a heartbeat and 4 ms before it asks for a sync. | A third of the syncs while all is well. On a starved machine they had been 8% of the profile. The first writes of a pause wait 6 ms longer. |
| Each sync notes what the logs held as it began. Reads used to count only the syncs that they had asked for. | A thirtieth of the held reads during a pause. |
| `fadvise` is called once a MiB, not in every sync. | Not timed apart from the manifest. Skipping both took a sync from 1.3 to 0.9 ms. |
| The compiler's profile was renewed. | None that four disturbed rounds could show. |

Together, with one cluster at a time on a quiet host, they moved no figure beyond its range. The figures at 7d6240d, against 160,000 and a p99 of 21, 19 and 17 ms at 4eca8de, were 141,000 and 31, 21 and 33. After the changes, in the same rounds: 141,000 (139,000 to 143,000) operations per CPU-second, and a booking p99 of 32 ms (23 to 33) direct, 27 (22 to 28) nearest and 29 (27 to 36) paused.

## What was not

- Holding entries until the last are acknowledged saved 14 to 36% of the messages, but added a round trip to writes, and the wait set off syncs.
- The manifest's count of synced batches tells damage from a torn tail, so it is still written in every sync.
- Zeros written ahead took a sync from 0.9 to 0.6 ms, and are the best lead for the paused tail. They write every byte twice, and the reader must tell unused zeros from lost writes.

## Wrong guesses

We expected histories and the stale profile to matter, and neither could be seen. We expected needless syncs to explain the healthy tail. But with the fixes the three cores are about 85 to 95% busy at these rates, so the tail follows the cost of a flush, and that needs fewer system calls for each batch.

An idle node's cost grows with its replicas. With 256 on one node, ticks are 29% of the profile, receiving reports 22% and sending them 10%, with no one function over 6%. Only one report for all of a replica set's idle shards would change that.
