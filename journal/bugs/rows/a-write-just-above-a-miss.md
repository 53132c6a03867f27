# A fill stepped over a write

- About: a fill that stepped over a write
- State: open
- Commit: 84ea13f1
- Test: `TestAWriteThatAFillHasSteppedOverIsRefused`, `TestAWriteOutlivesAFillThatHasSteppedOverItsIDInAnotherRegion`, `TestAFillHidesNoWriteJustAboveItsMiss`

**Found by** reading, by a model, and shown in the store and the simulator.

**How it showed.** A delete and a set had IDs of one microsecond, 2 apart. A fill of the delete's miss hid the set. If the miss's replica had held the set without showing it, the old row stayed. Otherwise both vanished. Random IDs of one microsecond lie so close once in a million, and a client that counts its IDs does it every time.

**Cause.** A fill's version lies up to 2^44 above its miss's, and [the rule](../../decisions/commands/safe-fill.md) took it that no write lies between.

**Fix.** A write in that span is the fill's rival, whether or not the miss had its dot. And a replica that already holds such a write logs the fill as lost, so that the write stays.

**What is left.** If the fill is logged first, its version is fixed, and the write's is its client's. So a replica that has the fill now refuses the write with `BADID`, and the client takes a new ID; `TestAWriteThatAFillHasSteppedOverIsRefused` shows that. If the two cross, neither replica can know, and the key is a miss until it is next written or filled. `TestAWriteOutlivesAFillThatHasSteppedOverItsIDInAnotherRegion` is expected to fail.

**Tests.** `TestAFillHidesNoWriteJustAboveItsMiss` and `TestAFillLosesToAWriteWhoseIDAllButEqualsTheDeletes`.

**Cost.** None in format. The refusal takes a lookup for each write.
