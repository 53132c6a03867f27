# A write that was acknowledged as its ID lapsed

- About: an acknowledged write that a decision beat
- State: fixed
- Commit: 0a3f45a6
- Test: `TestDecisionsBeatNoWriteThatIsAcknowledgedAsItsIDLapses`

**Found by** reading. The simulator confirmed it, with a node that waits a second for its write, as a busy one does.

**How it showed.** A `SET` or `DEL` was logged in the last 30 ms of its ID's life, and committed 300 ms later. An `INCR` in between missed it. The write was acknowledged, and never showed.

**Cause.** A result's version lies [one ID's life below](../decisions/a-results-date.md#fix) what its home has settled. A write is checked against that life when it is logged, but may commit later.

**Fix.** A write whose commit is stamped after its ID has lapsed gets `TRYAGAIN`, which says that it may have been made. For an atomic write the marks count, since those keep later results below it.

**Cost.** None for an ID that is under 59 s old.

**Test.** `TestDecisionsBeatNoWriteThatIsAcknowledgedAsItsIDLapses`. Its atomic write also catches the mutant `liftOverMarks`. The oracle had excused such writes, and no longer does.
