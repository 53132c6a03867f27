# A small backlog took over a second on full nodes

- About: logs with no room to borrow
- State: open
- Commit: 03e7742b
- Test: `TestASmallBacklogConvergesWithinASecondOnFullNodes`

This is **open**. **Found by** an independent test of the core, by a model.

**How it showed.** Three regions, with 32 MiB nodes about three quarters full, each overwrote 0.9 MB during a cut. They took 1.0 to 1.3 s to converge, and 0.2 s with four times the limit.

**Cause.** Logs have a tenth of the limit, count twice, and borrow only the room that values leave. So a full node keeps a twentieth of its limit, here 1.6 MiB. Beyond that, whole shards are copied: one node took 46 MB for each healing.

**Why it stays.** The rest of the room above the values is for writes under way, which would get `BUSY` during a cut if logs had it. Logs on disk would do, and were not built. By this arithmetic, a full node keeps 8 MB from a limit of about 160 MiB, and small values need more.

**Test.** `TestASmallBacklogConvergesWithinASecondOnFullNodes`, as an expected failure. It passes with four times the limit.
