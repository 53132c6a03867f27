# A salvage took five times the memory limit

The project's own records admitted it. A run on real processes, by a model, showed how far it goes.

**How it showed.** One of two regions filled three quarters of 64 MiB, was restored to before that, and filled up again behind a cut. After the healing, the other region's nodes counted 314 MiB, with 268 resident where the manual allows 180.

**Cause.** Each replica commits again what may have been lost. Those entries are its group's own, so they cannot wait on disk, and they do not settle while the cut waits for a copy. The search was paced by peers and links, and not by memory.

**Fix.** A search rests while unsettled entries have used up the node's headroom. Copies go on, since the cut waits for them. The same run then counted 114 MiB, with 157 resident. Without the second filling it counted 67, where it had 108. Each figure is from one run on a busy machine.

**Left.** What a copy brings is repeated at once, and all replicas take a step between two measurements. `TestANodeKeepsItsMemoryLimitAfterARestore` shows that the limit is still passed, as an expected failure.

**Test.** `TestASalvageWaitsForMemory`.

**Cost.** On full nodes, replicas agree on lost writes later.

With values of 100 B, and all six nodes on four cores, copies were still going on a minute after the healing, with the fix and without. Without it the other region's nodes had reached 217 MiB and were growing, but stayed ready. With it they counted 112, with 213 resident, and were at times not ready and refused `DBSIZE`. That was not traced.
