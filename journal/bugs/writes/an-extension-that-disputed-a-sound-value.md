# A transaction that changed a TTL made a sound value disputed

- About: a load that replaced a value with a sliding TTL
- State: replaced by [values and hints](../../../docs/design.md#rows-of-a-database)
- Commit: 6df116be
- Test: `TestAnUnappliedExtensionIsJudgedAsItsValueIs`

**Found by** an independent test of the core, by a model.

**How it showed.** Two keys had been filled, and one was then set, with no race. `MULTI` slid their TTLs in a loop. Of 5,026 read-through calls 34 missed, and a fill replaced the acknowledged `Set`. `WP.EXPORT` called the row disputed 925 times.

**Cause.** The mark of a change of TTL was judged as a new write, and its verdict given to the value. Once such a mark has settled, its write seems to have begun at time 1, so that every row disputes it.

**Fix.** [Each version is judged apart](an-atomic-write-that-inherited-a-dispute.md). A change of TTL repeats a version, so it keeps that version's verdict. Only if the replica no longer has that version does the mark's verdict count, as before: a needless load is better than an older row.

**A wrong first try.** That alone showed a disputed value, if it had been freed before its extension was applied, and the racing fill was empty. The tombstone's digest was taken for the value's, and equalled the fill's. The false verdict had hidden this. No fill now confirms a value that has been freed.

**Test.** `TestAnUnappliedExtensionIsJudgedAsItsValueIs` has both directions. On real processes all 6,200 calls hit. Beside sliding TTLs of 25 ms and 9 s, in two regions, none of 66,113 read-through calls was given a disputed value.

**Cost.** None beyond that fix's.
