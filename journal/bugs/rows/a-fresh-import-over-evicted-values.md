# A fresh import over evicted values

- About: the same, by an import with no flag
- State: fixed
- Commit: 6df116be
- Test: `TestAnImportReplacesNoValueThatOneReplicaHasKept`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Three nodes had each evicted some values, over a minute before. A fresh file with other values was imported with no flag. It replaced 330 and 406 of 4,500 that some replica still had.

**The cause.** [Every replica was asked](an-import-in-a-region-that-evicts.md) only with `--undo-deletes`. We had reasoned that a region remembers each eviction since a fresh export. But another cache's export can differ from a value that was evicted earlier.

**The fix.** Every import asks them, in a cluster that has ever had `evict`. `TestAnImportReplacesNoValueThatOneReplicaHasKept` now imports both ways. `TestAnImportAsksEvenTheWritingRegionIfAnotherEvicts` counts three more questions.

**The cost.** The [costs of asking](../../decisions/checking/checks-after-the-last-fix.md#two-costs-of-asking-about-evictions) now fall on every import into such a cluster.
