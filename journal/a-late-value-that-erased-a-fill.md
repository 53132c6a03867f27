# An atomic write that was finished late erased a fill

**Found by** the simulator, and kept as a story by a model.

**How it showed.** An atomic write's entry server was cut off before it had applied the values. One key was deleted, missed and filled. When a finisher applied the old value, the fill was gone.

**Cause.** The value got a new dot, which the miss had not seen, and so passed for [a rival](safe-fill.md).

**Fix.** A value that its replica finds already replaced is logged with no dot. Its mark has one, and is the rival of every fill whose miss came before the write. Not logging the value at all would need the retirement to depend on whatever replaced it.

**What is left.** A finisher in a region that the delete has yet to reach still gives the value a dot. That costs a miss.

**Test.** `TestAnAtomicWriteThatIsFinishedLateErasesNoLaterFill`, which was expected to fail.

**Cost.** One more lookup for each value that is applied.

## A resend did the same

An independent test of the core, by a model, sent an atomic delete again after one of its keys had been filled, and the fill was gone. The copy's mark had a new dot. A mark now repeats the dot of its own write's value, if the replica has had that. `TestACopyOfAnAtomicWriteErasesNoLaterFill` shows it. That costs one more lookup for each mark.

From reading, a third copy can still cost a miss if the second went to the first one's log, since a history keeps only each log's last dot.
