# Writes of new keys were refused once tombstones were on disk

- About: refusals once tombstones were on disk
- State: fixed
- Commit: f148ec90
- Test: `TestATombstoneOnDiskPassesForNoWriteOfAnotherKey`

**Found by** an independent test of the core, by a model. No release had it.

**How it showed.** While one client wrote short-lived keys, another pipelined `GET` and `SET` for keys that nobody else used. 21,074 of 36,000 got `TIMEOUT`.

**Cause.** For a key that is not in memory, a replica gave the time of its latest tombstone on disk as the version to beat. [The guard](a-plain-write-behind-slow-reads.md) took that bound for a write of the key. Each refusal then counted as a timeout, and enough of those failed the rest of the pipeline.

**Fix.** The first round says from when versions must be exact. The replica looks on disk only for tombstones from then on, and gives no later bound. Such a refusal counts as a wait behind a read does.

**Test.** `TestATombstoneOnDiskPassesForNoWriteOfAnotherKey`. The finder's script then had no refusal.

**Cost.** A write that has waited may read the disk.
