# A salvage took five times the memory limit

This is **open**. The project's own records admitted it. A run on real processes, by a model, showed how far it goes.

**How it showed.** One of two regions filled three quarters of 64 MiB, was restored to before that, and filled up again behind a cut. After the healing, the other region's nodes counted 314 MiB, with 268 resident where the manual allows 180.

**Cause.** Each replica commits again what may have been lost. Those entries are its group's own, so they cannot wait on disk, and they do not settle while the cut waits for a copy. The search was paced by peers and links, and not by memory.

**Tried.** A search rested while unsettled entries had used up the node's headroom. With values of 10 KB, the same run then counted 114 MiB, with 157 resident.

**Taken back.** With values of 100 B, the region that had not been restored was then not ready for much of a minute or more, in both of two runs. In two runs of an earlier build it stayed ready, at 158 and 217 MiB. That was not traced. With either build, copies were still going on when the runs ended, one to two minutes after the healing. All six nodes shared four cores.

**Test.** `TestANodeKeepsItsMemoryLimitAfterARestore`, as an expected failure.
