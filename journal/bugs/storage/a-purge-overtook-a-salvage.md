# A purge overtook a salvage

- About: lost deletes that were never repeated
- State: fixed
- Commit: 2632c9f2
- Test: `TestNoPurgeOvertakesASalvage`

**Found by** a model, in reading what [a slower search](a-salvage-and-memory.md) could break. A story in the simulator then showed it with no shortage of memory. It was not shown on real processes.

**How it showed.** One replica alone had deletes that a restored region had lost, and was out of touch for longer than tombstones are kept. Afterwards it gave misses for those keys, and its peers the old values, for good.

**Cause.** Its return let the purge go on, which dropped the tombstones before its search had come to them.

**Fix.** A replica that owes a salvage does not advance its stable time, so nobody purges past it.

**Test.** `TestNoPurgeOvertakesASalvage`.

**Cost.** After a loss, tombstones stay until the searches have ended.
