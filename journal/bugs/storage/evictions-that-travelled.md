# One replica's evictions erased another's values

- About: one replica's evictions that erased another's values
- State: fixed
- Commit: ef97af00
- Test: `TestAnEvictionTakesNoValueFromAnotherReplica`

**Found by** an independent test of storage, by a model.

**How it showed.** A region with room wrote 2,000 keys, and was down for ten seconds. A small region with `--evict` dropped its copies meanwhile. The first came back with whole disks, copied what it had missed, and lost all 2,000.

**Cause.** An eviction left a tombstone with the value's own version, which nothing told from that of an expiry. A copy brings every tombstone, and at equal versions the tombstone won.

**Fix.** An eviction's tombstone records its time in its history. In a join it loses to the value of its own version, and to any other tombstone of it, so the order of arrival does not matter. It still beats lower versions. Eviction replaces the record directly, since a join would now undo it. A read that finds such a tombstone looks for the value among the unsettled and spilled entries too.

A replica that never got a write, and whose source has evicted it, still has a miss: the value is then nowhere on its way. It gets the value if any later copy or log brings it.

**Not done.** Skipping such tombstones as a copy arrives leaves the other order open: a rebuilt replica may copy the tombstone from one peer before the value from the other. A record's flags have no spare bit. Taking "no expiry time" for the sign would miss evicted fills.

**Test.** `TestAnEvictionTakesNoValueFromAnotherReplica`, for sets and fills, with the value settled, unsettled, on disk or still to come.

**Cost.** A new item in stored histories; old data opens unchanged. An evicting replica may get a value back from a copy, and evict it again. An eviction's tombstone now stays for a minute, mostly on disk, even if its value was older than that. [Imports](../rows/bulk-fills-and-their-window.md) need that.
