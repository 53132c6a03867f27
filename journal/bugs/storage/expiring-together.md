# Values that expired together were freed late

- About: values that are freed late
- State: open
- Commit: 71de4146
- Test: `TestAnIdleNodeFreesExpiredValuesBetweenItsTicks`

**Found by** an independent test of storage, by a model.

**How it showed.** A million values with one deadline took an idle node 5 to 6 s to free, where a second was promised.

**Cause.** Each tick took one step of about 900 values.

**Fix, in part.** A node with no call under way takes further steps between its ticks, and lets go of its lock after each. On a busy machine the same million took 3.5 and 4.3 s.

**What is left.** Freeing a million values took 1.27 s of one core with nothing else to do, much of it in packing the arena. The work is for each value, so no fixed time can hold for any number of them. Reads miss them from their deadline on, as before.

**Test.** `TestAnIdleNodeFreesExpiredValuesBetweenItsTicks`.

**Cost.** An idle node uses a whole core while it catches up, and a read may wait a millisecond for a step.
