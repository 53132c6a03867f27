# An atomic write inherited the dispute of the value that it replaced

- About: a load that replaced an atomic write
- State: replaced by [values and hints](../../../docs/design.md#rows-of-a-database)
- Commit: 6df116be

**Found by** an independent test of the core, by a model.

**How it showed.** A `Set` had raced a load. Seconds later `WP.ATOMIC` replaced that value, and its session read the key through. That missed, for 1,993 of 2,000 keys, and the fill replaced the acknowledged value. No fault was needed.

**Cause.** A client is answered before the values are applied, so its read takes them from the commit record. The replica sent one flag for the old value and all the marks above it. For the same reason, a mark that never committed made an export call a later fill disputed.

**Fix.** Each version is judged apart. A reply has a flag for the value and one for each mark. The entry server, which alone learns what has committed, takes that of the version which it shows. `WP.EXPORT` flags no key that has no value.

**Tests.** `TestAnUnappliedValueIsDisputedOnlyByAFillThatRacedIt` and `TestAMarkThatNeverCommitsDisputesNothing` failed before. On real processes, none of the 2,000 keys misses now. The simulator's random schedules judge only the hits of read-through calls, so they could not have found this.

**Cost.** A byte for each mark in a reply between peers. No stored format changes.

## What is left

A model found both of these while it checked the fix, in the simulator. They are older than the fix, and have tests that are expected to fail. The remedies were weighed by reasoning, and none was built.

**A failed atomic write disputes a value that has a revision.** A mark counts as a write with no revision, and a history keeps only the time of the last of those. So a read-through misses, and the primary's row replaces the value. If marks did not count, a committed write that was beaten before it was applied would dispute nothing, and a session could be given an older row. Counting a mark only once it has committed needs its time to be stored apart. See `TestAMarkThatNeverCommitsLeavesARevisedValueTrusted`.

**An atomic write is [backdated](../rows/leading-ids-and-disputes.md) only as it is applied,** and by what the applying node then knows. Suppose that cluster time has leapt without a cut-off region, and the write is still unapplied when that region returns. It then passes for later than a row which that region loaded after it. An inherited dispute used to hide this until the value was applied. With or without one, a session went from 399 to 480 in 3 of 3 timings, before the fix as after it. The commit record would have to store that time, for readers and finishers. See `TestAnUnappliedValueIsDisputedByALaterRowOfARegionThatMissedALeap`.
