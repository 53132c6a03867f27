# Reading while a restored region rejoins

- About: a stale read and needless refusals as a restored region rejoins
- State: current; its [early `recover`](../../bugs/recovery/recovering-under-a-restored-map.md) is fixed
- Commit: 7867f3e1
- Test: `TestRegionRestoredFromBackup`, `TestARestoreThatDestroysNothingLosesNoSession`

## The problem

On crowded cores, `TestRegionRestoredFromBackup` once gave a session a needless `LOST`, and a few times waited for the operator in vain. The simulator's story of the same restore had always passed. But it waited three seconds after healing before it read, it had one shard, and it started all nodes together.

`TestARestoreThatDestroysNothingLosesNoSession` reads every millisecond instead, with two shards and a late third node. It showed three faults. One was a stale read that no test had seen.

| seen as | timings | cause | fix |
| --- | --- | --- | --- |
| a stale read, milliseconds after healing | 42 of 60 | The restored group had used its log positions again, as far as the other region held them. A subscription named no branches, so it seemed to hold nothing more, and its watermark vouched for the lost times. | Subscriptions name their branches, as runs and acknowledgements do. |
| `LOST` in the other region, for 100 ms | 120 of 120, once the first was fixed | The founder's first report still listed the times that it had just gathered as refused. Its inquest had called the roll, so that refusal was final. | It works out the list before it reports. |
| "awaits operator" | 4 of 40 | A shard had lost no write, and was found out only by a purge past its disks. One replica had already passed the other region, and given it a watermark of the later history. The founder could then not tell how far the earlier one was held. | A replica remembers the highest watermark that it has passed, and tells the founder. |

The third needs a lost history that is long enough for a purge, which is why only slow machines showed it.

## What real processes added

With those fixes the story passed 160 timings, and we took the test for steady. With seven clusters to a core, it still hung in 7 of 127 runs.

| seen as | cause | fix |
| --- | --- | --- |
| "awaits operator" | The replica that remembered the watermark had ended its audit. A founder copied a peer from before the last purge only during its audit, so it passed over that one. | It copies any peer that has served since the purge. The story now heals the third node first. |
| the same, in 1 of the next 153 runs | The founder was that replica, and forgot the watermark as it dropped its data from before the purge. | It keeps it. We traced this in a failing run; the story did not reach it in 110 timings with the founder starting last. |
| every group waits after healing | `recover` was run when only two of twelve groups had gathered, and gave the rest new grants. The restored map then [gave way](asking-before-hiding.md#a-restore-that-no-replica-can-show) to the lost history's, which lacked them. | A group that has data needs no grants from the moment that it sets out to refound, a second before it has gathered. |

A `recover` that comes before the three replicas have heard each other still gives new grants.

## Other options

These were weighed by reasoning.

| for | option | why not |
| --- | --- | --- |
| the first | Serve no subscriber until the audit has passed it | A round trip more after healing, and a peer that rejoins must subscribe before it can be passed. |
| the third | Judge a purge by one ceiling for the whole group | The other region's three replicas purge at different moments, so one can still pass before another is found out. |
| the third | The other region remembers its watermark from before the leap | It would have to tell that leap from any other, wherever watermarks rise. |

What a replica has passed is not journalled. If it restarts before the refounding, the group waits for the operator as before.
