# An atomic write that was finished late erased a fill

- About: an atomic write that was finished late
- State: fixed, up to a limit
- Commit: 6b1d7c36
- Test: `TestAnAtomicWriteThatIsFinishedLateErasesNoLaterFill`, `TestACopyOfAnAtomicWriteErasesNoLaterFill`, `TestCopiesOfAnAtomicSetEraseNoFillWhileClocksAreParted`

**Found by** the simulator, and kept as a story by a model.

**How it showed.** An atomic write's entry server was cut off before it had applied the values. One key was deleted, missed and filled. When a finisher applied the old value, the fill was gone.

**Cause.** The value got a new dot, which the miss had not seen, and so passed for [a rival](../../decisions/commands/safe-fill.md).

**Fix.** A value that its replica finds already replaced is logged with no dot. Its mark has one, and is the rival of every fill whose miss came before the write. Not logging the value at all would need the retirement to depend on whatever replaced it.

**What is left.** A finisher in a region that the delete has yet to reach still gives the value a dot. That costs a miss.

**Test.** `TestAnAtomicWriteThatIsFinishedLateErasesNoLaterFill`, which was expected to fail.

**Cost.** One more lookup for each value that is applied.

## A resend did the same

An independent test of the core, by a model, sent an atomic delete again after one of its keys had been filled, and the fill was gone. The copy's mark had a new dot. A mark now repeats the dot of its own write's value, if the replica has had that. `TestACopyOfAnAtomicWriteErasesNoLaterFill` shows it. That costs one more lookup for each mark.

## So did a third copy

Another such test found that. A history keeps only each log's last dot. If the second copy's value went to the first one's log, the third copy's mark repeated a dot that the miss had not seen.

If a fill has followed the original, a copy's value now repeats its dots too. The same test sends six copies. On real processes, the third and fourth had erased 93 fills of 300, and now erase none. That costs one more lookup for each value.

A set that is backdated still takes a new dot, so its later copies erase a fill. `TestCopiesOfAnAtomicSetEraseNoFillWhileClocksAreParted` shows that as an expected failure, with a region that is cut off while cluster time leaps. The copies go through three nodes in turn, and the fifth erased the fill in 20 of 20 timings. A cut of 5 s with no leap erased none.

## One rule for all copies

A further test by a model resent a finished atomic delete in another region, and erased 19 of 30 fills. With one more delete between, it erased 29. Repeating dots needs a replica that has the original as its key's highest write, and these had not.

**Fix.** A mark counts as a copy of its write. When it leaves a history, its dot goes under its version, where it used to join the nameless beaten ones. A fill already [excuses the last two writes by version](a-copy-of-a-replaced-write.md), and now excuses their marks too. A miss that finds a write only in its commit record names the one before it as well. The code that repeated dots is deleted, with its two lookups.

A mark less than a fill's step above the miss is now a rival even if it was seen, as such a write is. Otherwise the verdict would depend on whether the mark had settled.

**Tests.** `TestAFinishedAtomicWriteThatIsSentAgainAnywhereLeavesALaterFill` failed in seven of its nine stories before. `TestAnAtomicWriteThatIsFinishedBehindACutErasesNoFill` was an expected failure, and passes now, as the test with parted clocks does. What remains is the limit of every write: a copy that two later writes have replaced.
