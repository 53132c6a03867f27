# Memory in the soak

- About: the soak's memory follows its rate; six needless refusals traced
- State: current
- Commit: 6df116be

[The last checks](checks-after-the-last-fix.md) had the soak fail for growth, from 76 MiB to 86. **What a node counts follows the rate of writes, and we found no leak.** The soak writes as fast as it can, so it can fail whenever the machine is faster in its last third than in its first. Neither the server nor the test was changed.

Both runs below were at 4618ea25, patched to record each node's memory every 2 s and its heap every minute. They had four cores of a busy virtual machine, and shared them from minute 10 of the first.

## The soak as it is

It passed, with 1.85 million keys and 116 faults. These are medians for the fullest node, where the test takes its levels, after minute 2. Sizes are in MiB.

| keys a second | samples | keys with a TTL | blocks in the arena | logs and unsettled entries | counted |
| --- | --- | --- | --- | --- | --- |
| 437 | 53 | 760 | 72.9 | 0.4 | 76.5 |
| 829 | 33 | 1,436 | 73.7 | 0.9 | 77.5 |
| 1,464 | 14 | 3,111 | 75.6 | 1.4 | 80.0 |
| 2,807 | 9 | 5,306 | 77.9 | 2.3 | 83.9 |

A faster load has more values that have yet to expire, and more entries on their way. That range is 7.4 MiB, and the test allows 6.4. Tombstones stayed at their cap of 1% of the limit.

The level was 85 at minute 5, 76 at minutes 10 to 16, 82 at minute 19, and 76 again just before minute 30. Less 1.5 KiB for each key with a TTL, the three thirds counted 75.7, 75.2 and 75.3.

The rate fell when the host took the cores away. In three successive minutes, the stolen time in `/proc/stat` was 3, 21 and 28%, and a node had 3,643, 1,477 and 872 keys with a TTL. So a virtual machine with no other load need not be steady.

Two levels, of 85 and 88, came at a low rate. Each was taken seconds after a region's cut had healed, with thousands of entries unsettled. Of the 15 levels of 90 or more in the earlier runs, 14 also follow a region's cut.

## A steady rate, and nodes that stay up

The soak restarts a node every few minutes, which would hide a leak in a process. So a copy of it wrote at most 250 keys a second for 23 minutes, through 92 faults, and never killed one node of each region. These are medians of those three.

| minutes | counted | live Go heap | resident | goroutines | open files |
| --- | --- | --- | --- | --- | --- |
| 4 to 6 | 76.8 | 49.6 | 176.0 | 97 | 87 |
| 10 to 12 | 75.7 | 48.1 | 173.6 | 94 | 84 |
| 16 to 18 | 75.7 | 48.0 | 173.7 | 92 | 82 |
| 20 to 22 | 76.4 | 49.6 | 174.7 | 97 | 87 |

Two minutes after the load, each had exactly the 36,009 records that it began with, in 70.9 MiB of blocks against 70.7. From minute 5 to 22, two heap profiles grew by 2 MiB. The third grew by 15, much of it buffers of connections, just after restarts and a wipe. That node's live heap ended at 51.8 MiB, and had been 52.8 at minute 5.

In the code, the lists of restarts, uptime, branches, seams and unheard spans each have a cap.

## Not measured

- The failed run recorded neither its rate over time nor stolen time. That it had this cause is inferred: its two levels are about those of the slowest and the fastest rates here.
- Why earlier runs rose at about minutes 14 to 17. The first run here rose at minutes 17 to 19, as stolen time fell from 19% to 1%, and came down again. The steady one did not rise.
- A leak that takes hours to show, or one of under a few MiB of Go heap in 20 minutes.
- Other loads, such as fills, atomic writes, scopes and eviction.

A soak at a fixed rate that every machine can keep up would compare like with like.

## The six needless refusals of the same checks

All six replay at 4618ea25, and are [the known one](../../bugs/writes/needless-stale-for-bulk-fills.md#a-fill-that-ended-before-the-row-was-read). The key's last fill had ended over 250 ms before the row was read, but `Store.replace` dated its tombstone later, within those 250 ms. No other condition for `STALE` held.

| seed | how the last fill ended | its tombstone was later by |
| --- | --- | --- |
| 210073277 | a shortened TTL | 144 ms |
| 210075941 | a shortened TTL | 139 ms |
| 210177261 | it was dead when it was logged | 28 ms |
| 210197091 | two regions' fills cancelled each other | 66 ms |
| 210202593 | the same | 52 ms |
| 210285685 | a shortened TTL | 17 ms |

The refusal comes before anything is written. A schedule stops at its first failure, so we ran each again with that refusal excused. All six then passed every other check to the end: none hides a wrong answer.
