# Read-through pulled waiting writes into memory

- About: loads that pulled waiting writes off the disk
- State: fixed
- Commit: adcda64e
- Test: `TestWritesThatNoViewShowsStayOnDisk`, `TestStoreAgreesWithAList`

**Found by** an independent test of storage, by a model.

**How it showed.** With two replicas of one group dead, a region overwrote 100 keys of its sound shards, and another region read them with `WP.LOAD`. After 60 MiB of overwrites, writes got `BUSY` in both. A node counted up to 443 MiB against a limit of 128.

**Cause.** Each load moved *all* of its key's spilled versions to the store, even those that no view showed. They could not settle under the stalled cut, and nothing spilled them again. Fills did the same, and so did plain writes and deletes of a key that had marks on disk.

**Fix.** `spill.Store.Recall` takes only the entries that a view admits, and leaves the rest of the key's list in place. To the store, those have yet to arrive. A writer's view hides nothing, but it asks only what is on top, so it recalls just the marks above the highest version.

**Not done.** Asking only whether the view may show *any* spilled entry mends that run, but one old entry that waits for room would bring every version back. Spilling the hidden ones again would rewrite a hot key's whole list for each read.

**Tests.** `TestWritesThatNoViewShowsStayOnDisk` had 200 of 200 entries in memory after each of three calls. `TestStoreAgreesWithAList` recalls by random views.

**Cost.** 32 bytes for each entry that is recalled out of the middle of a list, until the queue passes it.
