# An atomic write that was finished late erased a fill

**Found by** the simulator, and kept as a story by a model.

**How it showed.** An atomic write's entry server was cut off before it had applied the values. One key was deleted, missed and filled. When a finisher applied the old value, the fill was gone.

**Cause.** The value got a new dot, which the miss had not seen, and so passed for [a rival](safe-fill.md).

**Fix.** A value that its replica finds already replaced is logged with no dot. Its mark has one, and is the rival of every fill whose miss came before the write. Not logging the value at all would need the retirement to depend on whatever replaced it.

**What is left.** A finisher in a region that the delete has yet to reach still gives the value a dot. That costs a miss.

**Test.** `TestAnAtomicWriteThatIsFinishedLateErasesNoLaterFill`, which was expected to fail.

**Cost.** One more lookup for each value that is applied.
