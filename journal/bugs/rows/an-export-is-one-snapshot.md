# An export is one snapshot, while there is room

- About: a file with a write but not its dependency, or without a region's writes
- State: fixed; it fails if there is no room
- Commit: 5cd007a5
- Test: `TestAFreezeOutlastsMoreWritesThanItsBudget`, `TestATornExportLeavesTheLastBackup`, `TestAFreezeLendsABusyShardTheRoomOfTheOthers`

**Found by** reading, by a model. These were stated limits.

**How it showed.** A client rewrote 20,000 keys in order while an export waited for its reader. The file had new values of late keys beside old values of early ones. And with a region cut off, an export warned, left out that region's latest writes, and exited 0.

**Cause.** Each page was read at its own moment. A replica keeps old versions for only about 50 ms.

## Options

All but the last were weighed on paper.

| option | verdict |
| --- | --- |
| Read everything twice, and fail if anything changed | No export beside clients could succeed. |
| Leave out the keys that changed | A value that was set cannot be loaded again, so that is a loss. |
| Replay the logs from the start to the end of the scan | The command would need all of the store's rules for merging. |
| Save a key's record before it is first replaced | A second store, which atomic writes, crossings and changes of TTL would all have to know of. |
| **Hold the horizon back, and read every page at one view** | Chosen. Every rule of a read already holds at any view above the horizon, and a slow disk already stops it. |

`WP.RETAIN VERSIONS` freezes the horizon of each replica in the region for 5 s, and returns the view. It is no write, so it works on a full cluster. No answer rests on it: a replica that has passed the view refuses the read. So a replica gives a freeze up once the later writes fill their budget, and clients never pay for an export with `OOM`.

A silent region or node now fails the export. `--partial` does what the command used to, and also passes over a silent node in a cluster that evicts.

**An atomic write that straddles the view.** Replicas stamp an entry apart, so a commit record may be inside the view at one and outside it at another. Two pages could then disagree on it. Every node therefore asks the same replica first, each reply lists its verdicts, and the command fails if two differ.

**A wrong first try.** A second freeze began at the horizon, which the first had stopped. So overlapping exports never let it move. Each now begins at the floor that was next.

## When the writes do not fit

At first the export then failed. We measured when, on four busy cores, with values of 100 bytes:

| cluster | writes during the export | outcome |
| --- | --- | --- |
| 1,000,000 keys in 1 GiB | up to 60,000 in 8 to 12 s, which was all that the cores gave | a snapshot |
| 20,000 keys in 128 MiB | 20,000 of 300 bytes | lost |
| 300,000 keys offered to 64 MiB, with `evict` | 2,500, at 2,000 a second | lost |

So a full cache that takes ordinary writes would never have had a backup again, though exports are promised to run beside clients. No budget cures that: a snapshot must keep the old value of every key that is written before it is read, and a full node has no room for them. They could wait on disk, but every read of those keys would then look there. So an export now warns and goes on as it used to, and fails only with `--snapshot`. `TestAFreezeOutlastsMoreWritesThanItsBudget` is an expected failure.

### A warning was no fix

Such a file restores a write without its dependency, and the command exited 0. Three things changed.

- **A busy shard borrows.** A frozen replica may pass its even share while its node is within the sum of the shares. On 256 MiB and 200,000 keys, about 120 changes of one sorted set of 2,000 members lost the snapshot before, and do not now.
- **An export to a file begins again,** twice, once the old freeze has lapsed. Beside a burst of 3 s, its second try was a snapshot.
- **It then fails,** but only after it has saved its rows as `FILE.torn`. So a full cache still has a backup, and its operator knows what kind. At first the torn file replaced the old one. An independent model testing the change saw a failed command destroy the last sound backup, against the manual; `TestATornExportLeavesTheLastBackup` shows that. `--allow-torn` accepts it.

**Cost.** A script that exports a full, busy cache must add that flag, and takes 11 s and two broken tries longer. Beyond the room, the failure is a needless refusal.

**Tests.** `TestAFreezeLendsABusyShardTheRoomOfTheOthers`, `TestAnExportToAFileBeginsAgainForItsSnapshot` and `TestAnExportSaysWhenReplicasHaveNoRoomForItsVersions`.

**An idle cluster that was full** then failed every export if any key had a TTL. An independent model testing this change found that. A full replica gave its freeze up for any value that could expire, which had only caused a false warning. It now does so once one may have expired (`TestAFullNodeKeepsAFreezeUntilAValueExpires`). That model also saw a full cache of 64 MiB with `evict` fail at 2,000 writes a second, and pass at 100.

**Not built: rolling freezes.** The command could take a new view every 100 ms, first read at the old view each key that has changed since, and remember those keys. Replicas would then keep only 200 ms of writes. But the list of changed keys must be complete at every replica that may serve a page, with open atomic writes and crossings, though replicas stamp entries apart. A miss there is a torn file that passes for a snapshot. This was only weighed on paper.

## A hot TTL

An independent model testing this change renewed one key's TTL 10,000 times during an export. A `DBSIZE` then held the node for 2.5 s. A lookup walks through every unsettled change of its key's TTL, and the count made one lookup for each. A freeze now gives way at 2,048 such changes, and a shard with many unsettled entries is [counted in pages](../recovery/what-a-delete-counts.md#dbsize). `TestAFreezeGivesWayToManyChangesOfOneTTL` shows the first.

## More from the same model

| how it showed | cause | fix |
| --- | --- | --- |
| An export lacked 135 of 200 keys whose TTLs were renewed while it ran. | A value was freed 2 s after its old deadline, on the assumption that a horizon which stands still serves no read. | Under a freeze it stays. A full node that has anything to free gives the freeze up. |
| The restart of one node lost the snapshot. | That replica had passed the view, and its refusal ended the read. | The next replica is asked. |
| So did 200 changes of one sorted set of 2,000 members. | Each result holds the whole collection, and a shard has only its even share. | It now [borrows](#a-warning-was-no-fix) the others' shares. |

`TestAFrozenViewOutlastsItsValuesDeadlines` and `TestAFrozenViewIsReadAtThePeersOfAReplicaThatRestarted` show the first two.

## Cost

- Writes wait unsettled during an export, and for 5 s after it. They take up to the memory that a partition's would. Deletes free nothing meanwhile, and a retirement waits.
- Scripts that export during an outage need `--partial`.
- Requests between nodes have two new flags.

## Tests

Those of `cmd/waypoint/exportsnapshot_test.go`, and `TestAFreezeKeepsItsViewAtEveryReplicaUntilItLapses`. We also played 1,200 random schedules, with scopes or decisions in two thirds, while every node froze its region. None gave a wrong answer or a needless error. Fifteen missed the oracle's limits for freeing memory or sealing a region, which are shorter than a freeze.

## Crossed counters during an export

An independent model testing these fixes gave 16 busy counters one far `DEL` each, and ran an export. After 20 s the node made 370 to 490 decisions a second, against 8,300 without the deletes. By reading, the delete cannot settle while the view is frozen, and each tick copies all of the key's unsettled entries to see whether its crossing has ended. No answer was wrong, and no read took over 23 ms.

Each new result also walked through all of the crossing's results, to journal its own.

**Fix.** The check takes the key's lanes side by side, copies nothing, and stops at the first write that is no result. A new result is found by bisection. With 10,000 unsettled results, a decision and a tick took 412 µs, and now 1.7 µs. On real processes, one connection's decisions a second in the last 5 s of 20 were 2,745 before and 6,243 after, against 5,532 without the deletes. Each is one run.

**Cost.** None. A write from the home's own region that lies behind many results is still found by a walk.

**Test.** `TestTendingACrossingCopiesNoneOfItsKeysResults`. Only `BenchmarkACrossedCounterInAnExport` shows the second cause.
