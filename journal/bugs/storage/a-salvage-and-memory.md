# A salvage took five times the memory limit

- About: five times the limit after a restore
- State: open
- Commit: 2632c9f2
- Test: `TestASalvageWaitsForMemoryAndStillEnds`, `TestANodeKeepsItsMemoryLimitAfterARestore`

This is **open**. The project's own records admitted it. A run on real processes, by a model, showed how far it goes.

**How it showed.** One of two regions filled three quarters of 64 MiB, was restored to before that, and filled up again behind a cut. After the healing, the other region's nodes counted 314 MiB, with 268 resident where the manual allows 180.

**Cause.** Each replica commits again what may have been lost. Those entries are its group's own, so they cannot wait on disk, and they do not settle while the cut waits for a copy. The search was paced by peers and links, and not by memory.

**Tried.** A search rested while unsettled entries had used up the node's headroom. With values of 10 KB, the same run then counted 114 MiB, with 157 resident.

**Taken back.** With values of 100 B, the region that had not been restored was then not ready for much of a minute or more, in both of two runs. In two runs of an earlier build it stayed ready, at 158 and 217 MiB. That was not traced. With either build, copies were still going on when the runs ended, one to two minutes after the healing. All six nodes shared four cores.

**Mended in part.** That rule rested only once the node was at its brim, where writes wait and copiers are dropped sooner. The search now rests once unsettled entries take as much as the headroom that is left. It still takes a step whenever its last one has settled, so no load of clients can stop it.

| the most that a sound node counted | before | after |
| --- | --- | --- |
| the simulator, with 2 MiB, in three timings | 513 to 572% | 160 to 189% |
| real processes, with 64 MiB and values of 100 B, on starved cores | 524 MiB, with 621 resident | 157, with 215 resident |
| the same, on less busy cores, without the step after a settling | 238, with 312 resident | 80, with 179 resident |

The real runs were one each. On starved cores a sound node was not ready in 7% of the looks before, and in 13% after. In the other pair of runs it always was. So the earlier rule may have been blamed wrongly. No run was watched until its copies had ended.

**Cost.** On a node that is short of memory, replicas take longer to agree on the writes that were lost.

**What is left.** The limit is still passed. What a copy brings is repeated without a rest, and each peer adds its own repeats.

**Tests.** `TestASalvageWaitsForMemoryAndStillEnds`, and `TestANodeKeepsItsMemoryLimitAfterARestore` as an expected failure.
