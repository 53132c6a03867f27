# Checking pipelines and atomic writes

- About: checking pipelines and atomic writes
- State: open
- Commit: f5e12a8b
- Test: `TestOldCopy`

## The problem

A run of plain `SET`s had become [one atomic write](../commands/plain-pipelines.md), and a run of `MGET`s one snapshot. `test/witness` sent one command at a time, so it reached neither, nor `WP.ATOMIC`. Its reading back also owed only what a token named, and so no plain write.

Now each recorder rewrites two rows of keys that nobody else writes, one by pipelines and one by atomic writes. On contested keys, a rival's write would explain most answers that came out of order. Whoever sees a part of an atomic write is owed all of it. A pipelined command is timed from when the pipeline was sent.

| the checker was given | wrong values | wrong snapshots |
| --- | --- | --- |
| dropped tokens, for 30 s | 27,449 | 0 |
| a server that overlaps a pipeline's `SET`s, for 40 s | 10 | 21 |
| a server whose reads ignore marks, for 40 s | 6,693 | 128 |

The second of those passed the package's own test, which lasts 3 s on three nodes a region. Only a longer run finds it.

## Recorded runs

They covered commits from 8cd40b4 to 187e64f. Nodes and zones were killed, paused, wiped and cut off, regions were cut off, and every process was killed. `waypoint bench --verify` ran beside each, with nearest routing, and had no wrong answer and no aborted booking.

- **One machine:** `test/witness/one-machine.sh` on an 8-core virtual machine, which also restores old disks. Nine runs had its defaults. Two had twice its recorded calls and 10,000 or 15,000 operations a second, the former on nine nodes.
- **Twelve machines** of three virtual cores, in three regions 70, 150 and 200 ms apart, with TLS, for 165 s. Nine served and three recorded. Cuts were made with nftables, one of them in one direction. Times of faults were widened by 50 ms for the hosts' clocks, and reads had no slack.

| machines | nodes | runs | acknowledged writes | wrong or lost | reads over 100 ms | slowest, ms | refused, though no victim and across no cut | keys differed after healing, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 18 or 9 | 11 | 1,715,439 | 0 | **6** of 1,824,270 | 107 | **8** | 298 |
| 1, `--sync=always` | 18 | 1 | 52,582 | 0 | **1,004** of 56,963 | 556 | **1,109** | 254 |
| 12, at 9,000 operations a second | 18 | 1 | 184,553 | 0 | **1** of 222,331 | 143 | 0 | 240 |
| 12, at 30,000 | 18 | 1 | 170,924 | 0 | **7** of 203,902 | 108 | **1** | 488 |
| 12, at 30,000 | 27 | 1 | 165,300 | 0 | **74** of 194,724 | 349 | **47** | 368 |

**Promises 1, 2 and 4 held, and nothing aborted. Promise 3's limit and its rule of who is refused did not.** Most such refusals that were examined were of pipelined `MGET`s, on keys under constant atomic writes. When the shared snapshot was refused, the `MGET`s asked again in turn, and the replies waited for the last. Since 405f844 they do so only if some other shard is to blame; no run was recorded after that. With `--sync=always` all 18 nodes shared one disk, and in short runs 87a452d missed the limit more often.

We guessed that marks might starve readers of a hot key. They do not: with 24 connections pipelining `SET`s over 200 keys, no read was refused or took over 20 ms, though a `GET`'s median rose from 0.5 to 2 ms. Random pipelines of 338,000 commands matched a dictionary, and pipelines in a paused node undid no later write.

## A stale read in the simulator

It was found by reading [the rule for a replica that resumes late](../restarts/a-replica-that-resumes-late.md), at 8cd40b4. With `--sync=always`, one replica is cut off and misses a write. Of the two that acknowledge it, one is then cut off too, and the other returns at once on a copy of its disk from just before. The write's own token reads the older value.

| stale timings of 100, if it is down for | 1 ms | 20 ms | 60 ms | 100 to 500 ms |
| --- | --- | --- | --- | --- |
| with the rule | 100 | 82 | 21 | 0 |
| without it, or without its margin of `uptimeStep` | 21 | 21 | 21 | 0 |

The margin lets a watermark that has just stopped pass for one that is moving. Both that and the other 21 [were fixed](../restarts/a-replica-that-resumes-late.md#the-first-rule-was-too-wide) in 405f844, after which none of 2,700 timings failed.

## Changes to tests since 87a452d

These are looser. The rest are as strict or stricter.

| change | what it now lets pass |
| --- | --- |
| [Repeats](laboratory.md#the-simulator) of schedules that are late in small steps | Up to 3 s to converge, if the same schedule meets 1 s with a server's steps; at most one schedule, and one more in 10,000. Answers are still judged by their pasts. |
| `backdated` | A write with an ID from before a recovery may be acknowledged and then hidden, whichever region took it. The guarantees say that it gets `BADID`. |
| `awaitsRoom` | A full node may settle a retired region's writes late. It must once it has room. |
| `refilled` | A miss, once a fill may have found the value expired, even if that fill never landed. |
| `TestOldCopy` | A copy of a closed or always synced journal is now whole, and only marked as a copy. |

The run on one machine was repeated at 456ba9f, with 8 faults and 349,023 calls. Every promise held, and the slowest read took 94 ms.

## Not checked

Loss of power, wrong clocks, packet loss, large backlogs, full memory, eviction, TTLs under faults, destroyed groups, retired regions, changes of membership, overload and restart storms. The fault suite and the random schedules were not run.
