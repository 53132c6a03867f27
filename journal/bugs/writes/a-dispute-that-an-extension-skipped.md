# A transaction that extended a TTL showed a disputed row

- About: an old row from a commit record
- State: replaced by [values and hints](../../../docs/design.md#rows-of-a-database)
- Commit: 6df116be

**Found by** the simulator, with seed 163005619 at 60699963, and traced by a model. Its schedule was a disaster, but no fault had come yet.

**How it showed.** A read-through call was given a value whose revision was below a known one, or that followed a row with none. A transaction had extended that value's TTL. The first TTL ended before the change was applied, so reads took the value from the commit record. That lasts for milliseconds, or until a finisher acts if the entry server is cut off.

**Cause.** A replica judged only a value that was live, and a mark as if it stood for a new write. An extension's mark stands for the old value, which nobody judged.

**Fix.** A value that has ended is judged too, while its key has the mark of a change of TTL.

**Test.** `TestAnUnfinishedExtensionLeavesADisputeAsItWas` failed in 3 of 3 timings for each kind of dispute. The seed passes at its commit with the fix. On real processes, with no fault, `MULTI` extended TTLs of 30 ms in their last 5 ms. `WP.ROWS` gave the outdated row for 131 keys, of 371 that were extended, and now for none of 375. A sound value beside each was still a hit afterwards.

**Cost.** One more lookup for a read-through that finds no value and meets a mark. If a fill has confirmed a disputed value, and that has since been freed, it is a miss until the extension is applied. No format changes.
